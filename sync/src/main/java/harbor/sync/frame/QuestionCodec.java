package harbor.sync.frame;

import harbor.room.window.PageQuery;
import harbor.room.wire.WireReader;
import harbor.sync.frame.Question.Compare;
import harbor.sync.frame.Question.Introduction;
import harbor.sync.frame.Question.Invitations;
import harbor.sync.frame.Question.Mail;
import harbor.sync.frame.Question.Mine;
import harbor.sync.frame.Question.PageOf;
import harbor.sync.frame.Question.Search;
import harbor.sync.frame.Question.Surplus;
import harbor.sync.frame.Question.Wanted;

/** The layout of each {@link Question}. */
final class QuestionCodec {
  static final TaggedUnion<Question> ALL = new TaggedUnion<>(Question.class);

  static {
    ALL.add(0x00, Compare.class, QuestionCodec::compare);
    ALL.add(
        0x10,
        PageOf.class,
        w -> new PageOf(w.field(PageOf::page, PageQuery::read, PageQuery::write)));
    ALL.add(0x20, Mine.class, w -> new Mine(w.device(Mine::device), w.hint(Mine::sum)));
    ALL.add(0x30, Search.class, QuestionCodec::search);
    ALL.add(0x40, Surplus.class, w -> new Surplus(w.hint(Surplus::topic), w.hints(Surplus::hints)));
    ALL.add(
        0x50,
        Introduction.class,
        w -> new Introduction(w.hint(Introduction::topic), w.hints(Introduction::hints)));
    ALL.add(
        0x60,
        Wanted.class,
        w -> new Wanted(w.device(Wanted::ferry), w.varint(Wanted::secondsCutOff)));
    ALL.add(0x70, Mail.class, QuestionCodec::mail);
    ALL.add(0x80, Invitations.class, QuestionCodec::invitations);
  }

  private QuestionCodec() {}

  private static Compare compare(Wire<Compare> w) {
    int topic = w.hint(Compare::topic);
    return new Compare(
        topic,
        w.range(0, Compare::range),
        w.varint(Compare::count),
        w.hints(Compare::sums),
        w.varint(Compare::listed),
        w.flag(Compare::withNeeds),
        topic == Question.STORE ? w.wide(Compare.CHECK_BYTES, Compare::check) : 0);
  }

  private static Search search(Wire<Search> w) {
    return new Search(
        w.option(Search.Subject.values(), Search::subject),
        w.field(Search::term, in -> in.text(in.varint()), (term, out) -> out.sizedText(term)),
        w.field(Search::afterRank, WireReader::varlong, (rank, out) -> out.varlong(rank)),
        w.hint(Search::afterKey));
  }

  private static Invitations invitations(Wire<Invitations> w) {
    return new Invitations(
        w.device(Invitations::device),
        w.field(Invitations::from, WireReader::varlong, (clock, out) -> out.varlong(clock)),
        w.hints(Invitations::held));
  }

  private static Mail mail(Wire<Mail> w) {
    return new Mail(
        w.device(Mail::ferry),
        w.range(0, it -> new Range(it.from(), Long.MAX_VALUE)).from(),
        w.hints(Mail::rooms));
  }
}
