package harbor.sync.pull;

import harbor.sync.frame.Answer;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.RoomHints;
import harbor.sync.lane.Neighbour;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of a topic with one source, from its newest events to its oldest. Power sums show
 * a small difference at once. A range in which much is missing is listed, and any other is halved.
 */
abstract class Sweep extends Round {

  private static final int OPENING_SUMS = 4;
  private static final int SPARE_SUMS = 6;

  /** A name takes a fiftieth of an event, so a listing pays if one in so many is news. */
  private static final int LISTED_PER_NEWS = 8;

  private static final int LISTED_MIN = 48;
  private static final int OFFERS_AT_ONCE = 4;
  private static final int OFFERED_MAX = 4_096;

  /**
   * A range that has yet to be compared.
   *
   * @param lead how many more events the source holds there, as far as is known
   * @param differences how many the two are known to differ by, at least
   */
  record Stretch(Range range, int lead, int differences) {}

  final int topic;
  private final ArrayDeque<Stretch> stretches = new ArrayDeque<>();
  private final ArrayDeque<Integer> surplus = new ArrayDeque<>();

  /** Whether the last listing had authors that were new here. */
  private boolean lacksNeeds = true;

  private boolean opened;
  private int countAtStart;
  private int offered;

  Sweep(Means means, Neighbour source, int reach, int topic) {
    super(means, source, reach);
    this.topic = topic;
    stretches.add(new Stretch(Range.ALL, 0, 0));
  }

  /** Whether something else must come before this stretch. It may begin that. */
  abstract boolean putsOff(Stretch next, @Nullable RoomHints mine);

  /** How many names are asked for at a time. */
  abstract int listedMax();

  int listedMin() {
    return LISTED_MIN;
  }

  abstract boolean isUrgent(Stretch stretch);

  /** Whether to ask what the missing events rest on, where so many are held. */
  abstract boolean wantsNeeds(Stretch stretch, int count);

  /** Whether what the answer names is news to this node's other neighbours too. */
  abstract boolean spreads(Stretch stretch, Answer answer);

  @Override
  boolean advance() {
    int awaited = fetch.review();
    if (isAsking()) return false;
    for (int i = 0; i < OFFERS_AT_ONCE && !hasFailed() && !surplus.isEmpty(); i++) offer();
    if (hasFailed()) {
      fetch.cancel();
      return true;
    }
    if (stretches.isEmpty()) return awaited == 0 && !isAsking();
    RoomHints mine = local.rooms.of(topic);
    boolean isKnown = local.rooms.knows(topic);
    if (mine == null && isKnown) return false;
    if (putsOff(stretches.element(), mine)) return false;
    if (mine == null) fail();
    else if (awaited < (Window.isRoomy(source.lane) ? 2 * listedMax() : listedMax() / 2))
      compare(stretches.element(), mine);
    return false;
  }

  final boolean hasOpened() {
    return opened;
  }

  /** How many events of the topic this node held when it first asked. */
  final int countAtStart() {
    return countAtStart;
  }

  /** A page tells its source's count, which saves the comparison its first round trip. */
  final void expectAsCounted() {
    RoomHints mine = local.rooms.of(topic);
    if (mine == null
        || sourceCount() <= mine.size()
        || stretches.size() != 1
        || !stretches.element().range.equals(Range.ALL)) return;
    stretches.clear();
    stretches.add(new Stretch(Range.ALL, sourceCount() - mine.size(), sourceCount() - mine.size()));
  }

  private void compare(Stretch stretch, RoomHints mine) {
    int count = mine.count(stretch.range);
    boolean opens = !opened;
    long needed =
        stretch.differences == 0
            ? OPENING_SUMS
            : stretch.differences * 5L / 4 + (stretch.lead == 0 ? OPENING_SUMS : SPARE_SUMS);
    boolean fitsSums = stretch.differences < Question.Compare.SUMS_MAX;
    boolean lists =
        count <= (long) LISTED_PER_NEWS * stretch.differences && (!fitsSums || count < needed);
    if (!fitsSums && !lists && halve(stretch, mine)) return;
    int sums = fitsSums && !lists ? (int) Math.min(needed, Question.Compare.SUMS_MAX) : 1;
    int listed =
        fitsSums && !lists
            ? 0
            : (int)
                Math.min(
                    listedMax(), Math.max(listedMin(), stretch.differences + (long) SPARE_SUMS));
    boolean urgent = isUrgent(stretch);
    if (opens) countAtStart = count;
    List<Integer> said = mine.sums(stretch.range, sums).first(sums);
    ask(
        new Question.Compare(
            topic, stretch.range, count, said, listed, lacksNeeds && wantsNeeds(stretch, count)),
        urgent,
        answer -> {
          stretches.remove();
          opened = true;
          if (opens) noteCount(answer.count());
          RoomHints now = local.rooms.of(topic);
          if (now == null) fail();
          else if (answer.form() == Answer.Form.DIFFERENCE) settle(stretch, answer, now, urgent);
          else if (answer.form() == Answer.Form.LISTING) read(stretch, answer, now, urgent);
          else if (answer.form() == Answer.Form.UNKNOWN && listed == 0)
            narrow(stretch, answer, count, sums);
          else if (answer.form() != Answer.Form.SAME) fail();
        });
  }

  private void narrow(Stretch stretch, Answer answer, int count, int sums) {
    int lead = answer.count() - count;
    // A stranger that holds far less has only a cache, and wants none of the rest.
    if (!answer.whole() && lead < -Question.Compare.SUMS_MAX) return;
    int beyondSums =
        sums > OPENING_SUMS ? Math.min(3 * sums, sums + Question.Compare.SUMS_MAX / 2) : sums;
    stretches.push(new Stretch(stretch.range, lead, Math.max(Math.abs(lead), beyondSums)));
  }

  /** What is missing is most likely the newest, so the first cut is near the end. */
  private boolean halve(Stretch stretch, RoomHints mine) {
    Range range = stretch.range;
    boolean isFirst = range.equals(Range.ALL) && stretch.lead == stretch.differences;
    // Where the counts hide them, the differences are most likely spread evenly.
    int each = Math.abs(stretch.lead) < stretch.differences ? stretch.differences / 2 : 0;
    int count = mine.count(range);
    Range newer =
        mine.tail(
            range, Math.max(1, isFirst ? Math.min(count / 2, stretch.differences) : count / 2));
    if (newer.from() == range.from()) return false;
    stretches.remove();
    stretches.push(new Stretch(new Range(range.from(), newer.from() - 1), 0, each));
    stretches.push(new Stretch(newer, stretch.lead, isFirst ? stretch.differences : each));
    compare(stretches.element(), mine);
    return true;
  }

  private void settle(Stretch stretch, Answer answer, RoomHints mine, boolean urgent) {
    List<Integer> lacking = new ArrayList<>(answer.names());
    // Either they have come meanwhile, or the source holds a second event under one of these hints.
    int expected = answer.count() + answer.lacks().size() - answer.names().size();
    if (mine.count(stretch.range) > expected) lacking.removeAll(mine.among(stretch.range, lacking));
    order(answer.needs(), lacking, urgent, spreads(stretch, answer));
    noteSurplus(mine.among(stretch.range, answer.lacks()));
  }

  private void read(Stretch stretch, Answer listing, RoomHints mine, boolean urgent) {
    Range range = stretch.range;
    if (!range.contains(listing.from())
        || (listing.from() > range.from() && listing.names().size() < LISTED_MIN)) {
      fail();
      return;
    }
    List<Integer> here = mine.in(new Range(listing.from(), range.to()));
    List<Integer> lacking = without(listing.names(), here);
    List<Integer> onlyHere = without(here, listing.names());
    lacksNeeds &=
        listing.needs().size() < LISTED_MIN
            || !listing.needs().stream().allMatch(local.held::hasHint);
    order(listing.needs(), lacking, urgent, spreads(stretch, listing));
    noteSurplus(onlyHere);
    if (listing.from() == range.from()) return;
    Range rest = new Range(range.from(), listing.from() - 1);
    int lead = Math.max(0, listing.count() - listing.names().size()) - mine.count(rest);
    // Where each lacks some of the other's, the counts hide it. The rest is most likely alike.
    long hidden =
        2L * Math.min(lacking.size(), onlyHere.size()) * mine.count(rest) / listing.names().size();
    stretches.push(
        new Stretch(rest, lead, (int) Math.min(Integer.MAX_VALUE, Math.abs(lead) + hidden)));
  }

  /** A hint counts as often as it is given, since two events may share it. */
  private static List<Integer> without(List<Integer> hints, List<Integer> others) {
    Map<Integer, Integer> counts = new HashMap<>();
    for (int hint : others) counts.merge(hint, 1, Integer::sum);
    List<Integer> rest = new ArrayList<>();
    for (int hint : hints) if (counts.merge(hint, -1, Integer::sum) < 0) rest.add(hint);
    return rest;
  }

  private void order(List<Integer> needs, List<Integer> lacking, boolean urgent, boolean spreads) {
    if (lacking.isEmpty()) return;
    fetch.addLacking(needs, source, urgent, false);
    for (int hint : lacking) fetch.add(hint, source, urgent, spreads);
  }

  /** What has only just come here is most likely on its way there too. */
  private void noteSurplus(Collection<Integer> hints) {
    if (hints.isEmpty()) return;
    Set<Integer> news =
        new HashSet<>(local.held.newsWithin(3_000 + 2L * source.lane.roundTripMillis()));
    for (int hint : hints) {
      if (news.contains(hint) || offered++ >= OFFERED_MAX) continue;
      surplus.add(hint);
      if (local.held.isShared(hint)) surplus.add(hint);
    }
  }

  private void offer() {
    List<Integer> some = new ArrayList<>();
    while (!surplus.isEmpty() && some.size() < Question.Surplus.HINTS_MAX)
      some.add(surplus.remove());
    ask(new Question.Surplus(topic, some), false, answer -> {});
  }
}
