package harbor.sync.frame;

import harbor.room.identity.DeviceId;
import harbor.room.window.PageQuery;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The layout of the {@link Item.Pulling} items, which travel as extensions. */
final class PullCodec {
  private static final int QUERY = 1;
  private static final int REPLY = 2;
  private static final int GET = 5;
  private static final int LACK = 6;

  private static final int COMPARE = 0;
  private static final int PAGE = 1;
  private static final int MINE = 2;
  private static final int SEARCH = 3;
  private static final int SURPLUS = 4;
  private static final int BARE_COMPARE = 5;
  private static final int INTRODUCTION = 9;
  private static final int WANTED = 12;
  private static final int MAIL = 13;

  private static final int NAMES_DEVICE = 0x80;
  private static final int URGENT = 0x40;
  private static final int LONG = 0x20;

  private PullCodec() {}

  static boolean knows(int kind) {
    return kind == QUERY || kind == REPLY || kind == GET || kind == LACK;
  }

  static Item unwrap(Item.Extension extension) {
    WireReader in = new WireReader(extension.body());
    int flags = in.u8();
    DeviceId to = (flags & NAMES_DEVICE) != 0 ? DeviceId.read(in) : null;
    boolean urgent = (flags & URGENT) != 0;
    int allowed = NAMES_DEVICE | (extension.kind() == GET ? URGENT : 0);
    Malformed.unless(extension.kind() == QUERY || (flags & ~allowed) == 0, Flaw.BAD_SHAPE);
    Item item =
        switch (extension.kind()) {
          case QUERY -> query(to, flags, in);
          case REPLY ->
              new Item.Reply(
                  to,
                  (int) in.fixed(Item.Query.TAG_BYTES),
                  in.u8(),
                  in.u8(),
                  in.bytes(in.remaining()));
          case GET -> new Item.Get(to, urgent, FieldCodec.hints(in));
          default -> new Item.Lack(to, FieldCodec.hints(in));
        };
    in.expectEnd();
    return item;
  }

  static Item.Extension wrap(Item.Pulling item) {
    if (item instanceof Item.Query query) {
      boolean isLong = query.reach() > 0 || query.partsHeld() > 0;
      int flags = (query.urgent() ? URGENT : 0) | (isLong ? LONG : 0);
      WireWriter out = head(item, flags | query.hops()).fixed(Item.Query.TAG_BYTES, query.tag());
      if (isLong) out.u8(query.reach()).u8(query.partsHeld());
      question(query.question(), out);
      return new Item.Extension(QUERY, out.toBytes());
    }
    if (item instanceof Item.Reply reply) {
      WireWriter out = head(item, 0).fixed(Item.Query.TAG_BYTES, reply.tag());
      return new Item.Extension(
          REPLY, out.u8(reply.index()).u8(reply.parts()).bytes(reply.bytes()).toBytes());
    }
    if (item instanceof Item.Get get) {
      WireWriter out = head(item, get.urgent() ? URGENT : 0);
      FieldCodec.hints(get.hints(), out);
      return new Item.Extension(GET, out.toBytes());
    }
    WireWriter out = head(item, 0);
    FieldCodec.hints(((Item.Lack) item).hints(), out);
    return new Item.Extension(LACK, out.toBytes());
  }

  private static Item query(@Nullable DeviceId to, int flags, WireReader in) {
    int tag = (int) in.fixed(Item.Query.TAG_BYTES);
    boolean isLong = (flags & LONG) != 0;
    int reach = isLong ? in.u8() : 0;
    int partsHeld = isLong ? in.u8() : 0;
    Malformed.unless(reach <= Item.Query.REACH_MAX, Flaw.OUT_OF_RANGE);
    Malformed.unless(isLong == (reach > 0 || partsHeld > 0), Flaw.NOT_CANONICAL);
    return new Item.Query(
        to,
        tag,
        flags & Item.Query.HOPS_MAX,
        (flags & URGENT) != 0,
        reach,
        partsHeld,
        question(in));
  }

  private static Question question(WireReader in) {
    int kind = in.u8();
    return switch (kind) {
      case COMPARE, BARE_COMPARE -> compare(FieldCodec.hint(in), kind == COMPARE, in);
      case PAGE -> new Question.PageOf(PageQuery.read(in));
      case MINE -> new Question.Mine(DeviceId.read(in), FieldCodec.hint(in));
      case SEARCH ->
          new Question.Search(
              in.choice(Question.Search.Subject.values()),
              in.text(in.varint()),
              in.varlong(),
              FieldCodec.hint(in));
      case INTRODUCTION -> new Question.Introduction(FieldCodec.hint(in), FieldCodec.hints(in));
      case SURPLUS -> new Question.Surplus(FieldCodec.hint(in), FieldCodec.hints(in));
      case WANTED -> new Question.Wanted(DeviceId.read(in), in.varint());
      case MAIL ->
          new Question.Mail(
              DeviceId.read(in), FieldCodec.range(0, in).from(), FieldCodec.hints(in));
      default -> throw new Malformed(Flaw.UNKNOWN_KIND);
    };
  }

  private static Question compare(int topic, boolean withNeeds, WireReader in) {
    return new Question.Compare(
        topic,
        FieldCodec.range(0, in),
        in.varint(),
        FieldCodec.hints(in),
        in.varint(),
        withNeeds,
        topic == Question.STORE ? in.fixed(Question.Compare.CHECK_BYTES) : 0);
  }

  private static void question(Question question, WireWriter out) {
    if (question instanceof Question.Compare compare) {
      FieldCodec.range(
          0,
          compare.range(),
          out.u8(compare.withNeeds() ? COMPARE : BARE_COMPARE).fixed(4, compare.topic()));
      FieldCodec.hints(compare.sums(), out.varint(compare.count()));
      out.varint(compare.listed());
      if (compare.topic() == Question.STORE)
        out.fixed(Question.Compare.CHECK_BYTES, compare.check());
    } else if (question instanceof Question.PageOf page) {
      page.page().write(out.u8(PAGE));
    } else if (question instanceof Question.Mine mine) {
      mine.device().write(out.u8(MINE));
      out.fixed(4, mine.sum());
    } else if (question instanceof Question.Search search) {
      out.u8(SEARCH).u8(search.subject().ordinal()).sizedText(search.term());
      out.varlong(search.afterRank()).fixed(4, search.afterKey());
    } else if (question instanceof Question.Introduction news) {
      FieldCodec.hints(news.hints(), out.u8(INTRODUCTION).fixed(4, news.topic()));
    } else if (question instanceof Question.Surplus surplus) {
      FieldCodec.hints(surplus.hints(), out.u8(SURPLUS).fixed(4, surplus.topic()));
    } else if (question instanceof Question.Wanted wanted) {
      wanted.ferry().write(out.u8(WANTED));
      out.varint(wanted.secondsCutOff());
    } else if (question instanceof Question.Mail mail) {
      mail.ferry().write(out.u8(MAIL));
      FieldCodec.range(0, new Range(mail.from(), Long.MAX_VALUE), out);
      FieldCodec.hints(mail.rooms(), out);
    }
  }

  private static WireWriter head(Item.Pulling item, int flags) {
    DeviceId to = item.to();
    WireWriter out = new WireWriter().u8((to != null ? NAMES_DEVICE : 0) | flags);
    if (to != null) to.write(out);
    return out;
  }
}
