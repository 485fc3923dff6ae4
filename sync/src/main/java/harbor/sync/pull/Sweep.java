package harbor.sync.pull;

import harbor.sync.frame.Answer;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.RoomHints;
import harbor.sync.lane.Neighbour;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of a topic with one source. Power sums show a small difference at once. A range in
 * which much is missing is listed, and any other is divided. A room goes from its newest events to
 * its oldest, and the whole store the other way.
 */
abstract class Sweep extends Round {

  private static final int OPENING_SUMS = 4;
  private static final int SPARE_SUMS = 6;

  /** A name takes a fiftieth of an event, so a listing pays if one in so many is news. */
  private static final int LISTED_PER_NEWS = 8;

  private static final int LISTED_MIN = 48;

  /** What a part is cut to hold. By chance some get twice as many, which their sums still show. */
  private static final int DIFFERENCES_PER_PART = 20;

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
  private final Range whole;
  private final boolean isOldestFirst;
  private final Queue<Stretch> stretches;
  private final ArrayDeque<Integer> surplus = new ArrayDeque<>();
  private final Set<Integer> offeredSigners = new HashSet<>();

  /** Whether the last listing had authors that were new here. */
  private boolean lacksNeeds = true;

  private boolean opened;
  private int countAtStart;
  private int offered;

  /** The most names that the open questions may bring. */
  private int namesAsked;

  Sweep(Means means, Neighbour source, int reach, int topic, Stretch all) {
    super(means, source, reach);
    this.topic = topic;
    this.whole = all.range;
    this.isOldestFirst = topic == Question.STORE;
    Comparator<Stretch> byAge = Comparator.comparingLong(each -> each.range.from());
    this.stretches = new PriorityQueue<>(isOldestFirst ? byAge : byAge.reversed());
    stretches.add(all);
  }

  /** Whether something else must come before this stretch. It may begin that. */
  abstract boolean putsOff(Stretch next, @Nullable RoomHints mine);

  /** How many names are asked for at a time. */
  abstract int listedMax();

  int listedMin() {
    return LISTED_MIN;
  }

  int questionsAtOnce() {
    return 1;
  }

  /** See {@link Question.Compare}. */
  long checkOf(Range range) {
    return 0;
  }

  abstract boolean isUrgent(Stretch stretch);

  /** Whether to ask what the missing events rest on, where so many are held. */
  abstract boolean wantsNeeds(Stretch stretch, int count);

  /** Whether what the answer names is news to this node's other neighbours too. */
  abstract boolean spreads(Stretch stretch, Answer answer);

  @Override
  boolean advance() {
    int awaited = fetchJob.review();
    if (unansweredCount() >= (hasFailed() ? 1 : questionsAtOnce())) return false;
    if (hasFailed()) {
      fetchJob.cancel();
      return true;
    }
    int free = questionsAtOnce() - unansweredCount();
    for (int i = 0; i < OFFERS_AT_ONCE && !surplus.isEmpty(); i++) offer(topic, surplus);
    if (stretches.isEmpty()) return awaited == 0 && !isAsking();
    RoomHints mine = context.rooms.of(topic);
    if ((mine == null && context.rooms.knows(topic)) || putsOff(stretches.element(), mine))
      return false;
    int ahead = RequestWindow.isRoomy(source.lane) ? 2 * listedMax() : listedMax() / 2;
    if (mine == null) fail();
    else
      for (;
          free > 0 && !stretches.isEmpty() && awaited < ahead && namesAsked < listedMax();
          free--) compare(stretches.remove(), mine);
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
    RoomHints mine = context.rooms.of(topic);
    if (mine == null
        || sourceCount() <= mine.size()
        || stretches.size() != 1
        || !stretches.element().range.equals(Range.ALL)) return;
    stretches.clear();
    stretches.add(new Stretch(Range.ALL, sourceCount() - mine.size(), sourceCount() - mine.size()));
  }

  /** It does so only if it has passed the whole range, and has more to compare. */
  final void compareAgain(Range range) {
    if (!stretches.isEmpty() && stretches.stream().allMatch(it -> it.range.to() < range.from()))
      stretches.add(new Stretch(range, 0, 0));
  }

  /** Makes what is older than the position a stretch of its own. */
  final void splitAt(long position) {
    Stretch next = stretches.element();
    if (next.range.from() >= position || next.range.to() < position) return;
    stretches.remove();
    stretches.add(new Stretch(new Range(next.range.from(), position - 1), 0, 0));
    stretches.add(new Stretch(new Range(position, next.range.to()), 0, 0));
  }

  /** Older talk may be by others than those whom the listings have shown so far. */
  final void askForNeedsAgain() {
    lacksNeeds = true;
  }

  private void compare(Stretch stretch, RoomHints mine) {
    int count = mine.count(stretch.range);
    long needed =
        stretch.differences == 0
            ? OPENING_SUMS
            : stretch.differences * 5L / 4 + (stretch.lead == 0 ? OPENING_SUMS : SPARE_SUMS);
    boolean fitsSums = stretch.differences < Question.Compare.SUMS_MAX;
    boolean lists = isWorthListing(stretch, count) && (!fitsSums || count < needed);
    if (!fitsSums && !lists && divide(stretch, mine)) compare(stretches.remove(), mine);
    else if (fitsSums && !lists)
      ask(stretch, mine, (int) Math.min(needed, Question.Compare.SUMS_MAX), 0);
    // Once the lane's reserve is spent, only a long question pays for its answer.
    else
      ask(
          stretch,
          mine,
          isOldestFirst && source.lane.isBroadcast() ? Question.Compare.SUMS_MAX : 1,
          namesToList(stretch, count));
  }

  /** A listing from the start would begin with just what one who is half way through holds. */
  private boolean isWorthListing(Stretch stretch, int count) {
    long shared = (long) count + Math.min(0, stretch.lead);
    int sharedMax = stretch.range.equals(whole) ? listedMax() / 4 : listedMax();
    return shared <= (long) LISTED_PER_NEWS * stretch.differences
        && (!isOldestFirst || shared <= sharedMax);
  }

  private int namesToList(Stretch stretch, int count) {
    // A digest leaves out the newest events, and a second listing for those would end up last.
    long wanted =
        isOldestFirst
            ? 2L * ((long) stretch.differences + count)
            : (long) stretch.differences + SPARE_SUMS;
    return (int) Math.min(listedMax(), Math.max(listedMin(), wanted));
  }

  private void ask(Stretch stretch, RoomHints mine, int sums, int listed) {
    Range range = stretch.range;
    int count = mine.count(range);
    boolean opens = !opened;
    boolean urgent = isUrgent(stretch);
    if (opens) countAtStart = count;
    namesAsked += listed;
    ask(
        new Question.Compare(
            topic,
            range,
            count,
            mine.sums(range, sums).first(sums),
            listed,
            lacksNeeds && wantsNeeds(stretch, count),
            checkOf(range)),
        urgent,
        answer -> {
          namesAsked -= listed;
          opened = true;
          if (opens) noteCount(answer.count());
          RoomHints now = context.rooms.of(topic);
          if (now == null || !heeds(stretch, answer)) fail();
          else if (answer.form() == Answer.Form.DIFFERENCE) settle(stretch, answer, now, urgent);
          else if (answer.form() == Answer.Form.LISTING) read(stretch, answer, now, urgent);
          else if (answer.form() == Answer.Form.NO_ROOM && !isOldestFirst) offerRoom();
          else if (answer.form() == Answer.Form.TWINS) seekTwins(stretch, answer, now);
          else if (answer.form() == Answer.Form.UNKNOWN && listed == 0)
            narrow(stretch, answer, count, sums);
          else if (answer.form() != Answer.Form.SAME) fail();
        });
  }

  /** Sees every answer first. Returns whether the sweep is to go on. */
  boolean heeds(Stretch stretch, Answer answer) {
    return answer.form() != Answer.Form.TWINS;
  }

  /** Each side holds another event under one hint. Once few are left, all of them are fetched. */
  private void seekTwins(Stretch stretch, Answer answer, RoomHints mine) {
    int count = mine.count(stretch.range);
    if (count <= questionsAtOnce() || !cut(stretch.range, questionsAtOnce(), 0, mine))
      order(answer, mine.in(stretch.range), false, true);
  }

  private void narrow(Stretch stretch, Answer answer, int count, int sums) {
    int lead = answer.count() - count;
    // A stranger that holds far less has only a cache, and wants none of the rest.
    if (!answer.whole() && lead < -Question.Compare.SUMS_MAX) return;
    int beyondSums =
        sums > OPENING_SUMS ? Math.min(3 * sums, sums + Question.Compare.SUMS_MAX / 2) : sums;
    stretches.add(new Stretch(stretch.range, lead, Math.max(Math.abs(lead), beyondSums)));
  }

  /** What is missing is most likely the newest, so the first cut is near the end. */
  private boolean divide(Stretch stretch, RoomHints mine) {
    Range range = stretch.range;
    if (!range.equals(whole) || !(isOldestFirst || stretch.lead == stretch.differences)) {
      int parts =
          Math.max(
              2, Math.min(questionsAtOnce(), 1 + (stretch.differences - 1) / DIFFERENCES_PER_PART));
      int each = stretch.differences / parts;
      if (each <= DIFFERENCES_PER_PART) return cut(range, parts, each * 3 / 2, mine);
      // Where the counts hide them, the differences are most likely spread evenly.
      return cut(range, parts, Math.abs(stretch.lead) < stretch.differences ? each : 0, mine);
    }
    int newest =
        isOldestFirst
            ? (int) Math.min(2L * stretch.differences, listedMax() / 2)
            : stretch.differences;
    Range newer = mine.tail(range, Math.max(1, Math.min(mine.count(range) / 2, newest)));
    if (newer.from() == range.from()) return false;
    stretches.add(new Stretch(new Range(range.from(), newer.from() - 1), 0, 0));
    stretches.add(new Stretch(newer, stretch.lead, stretch.differences));
    return true;
  }

  /** Into equal parts, each with so many differences. Returns false if it cannot be cut. */
  private boolean cut(Range range, int parts, int differences, RoomHints mine) {
    int share = Math.max(1, mine.count(range) / parts);
    List<Range> cuts = new ArrayList<>();
    for (Range rest = range; ; ) {
      Range newest = cuts.size() == parts - 1 ? rest : mine.tail(rest, share);
      cuts.add(newest);
      if (newest.from() == rest.from()) break;
      rest = new Range(rest.from(), newest.from() - 1);
    }
    if (cuts.size() == 1) return false;
    for (Range part : cuts) stretches.add(new Stretch(part, 0, differences));
    return true;
  }

  private void settle(Stretch stretch, Answer answer, RoomHints mine, boolean urgent) {
    List<Integer> lacking = new ArrayList<>(answer.names());
    // Either they have come meanwhile, or the source holds a second event under one of these hints.
    int expected = answer.count() + answer.lacks().size() - answer.names().size();
    if (mine.count(stretch.range) > expected) lacking.removeAll(mine.among(stretch.range, lacking));
    order(answer, lacking, urgent, spreads(stretch, answer));
    List<Integer> onlyHere = mine.among(stretch.range, answer.lacks());
    noteSurplus(onlyHere.size(), onlyHere);
  }

  private void read(Stretch stretch, Answer listing, RoomHints mine, boolean urgent) {
    Range range = stretch.range;
    List<Integer> names = listing.names();
    boolean isAll = listing.from() == (isOldestFirst ? range.to() : range.from());
    if (!range.contains(listing.from()) || (!isAll && names.size() < LISTED_MIN / 2)) {
      fail();
      return;
    }
    Range listed =
        isOldestFirst
            ? new Range(range.from(), listing.from())
            : new Range(listing.from(), range.to());
    // One who lacks so much is offered nothing, and has to ask.
    boolean isFarAhead = mine.count(listed) > names.size() + OFFERED_MAX && isOldestFirst;
    List<Integer> here = isFarAhead ? mine.among(listed, names) : mine.in(listed);
    List<Integer> lacking = without(names, here);
    List<Integer> onlyHere = without(here, names);
    if (isOldestFirst) {
      Collections.reverse(lacking);
      Collections.reverse(onlyHere);
    }
    // Older listings have other authors, and in a crowd it is dear to ask who they are.
    lacksNeeds &=
        (!isOldestFirst && source.lane.mayBeInACrowd())
            || listing.needs().size() < LISTED_MIN
            || !listing.needs().stream().allMatch(context.held::hasHint);
    noteSurplus(mine.count(listed) - names.size() + lacking.size(), onlyHere);
    order(listing, lacking, urgent, spreads(stretch, listing));
    if (isAll) return;
    Range rest = range.without(listed).get(0);
    int lead = Math.max(0, listing.count() - names.size()) - mine.count(rest);
    // Where each lacks some of the other's, the counts hide it. The rest is most likely alike.
    long hidden = 2L * Math.min(lacking.size(), onlyHere.size()) * mine.count(rest) / names.size();
    stretches.add(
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

  void order(Answer answer, List<Integer> lacking, boolean urgent, boolean spreads) {
    if (lacking.isEmpty()) return;
    fetchJob.addLacking(answer.needs(), source, urgent);
    fetchJob.check(answer, source, urgent);
    for (int hint : lacking) fetchJob.add(hint, source, urgent, spreads);
  }

  /** The source lacks so many. Those that have only just come here are most likely on their way. */
  private void noteSurplus(int count, List<Integer> hints) {
    if (count == 0) return;
    List<Integer> old = new ArrayList<>(hints);
    Set<Integer> news = new HashSet<>(context.held.newsWithin(newsMillis()));
    old.removeAll(news);
    // If an own event is not on its way after all, nobody else may know that it is missing.
    if (topic != Question.STORE && hints.stream().filter(news::contains).anyMatch(this::isOwn))
      awaitArrival();
    offerLater(count - hints.size() + old.size(), old);
  }

  private boolean isOwn(int hint) {
    return context.withHint(hint).stream()
        .anyMatch(it -> context.self().user().equals(it.author()));
  }

  long newsMillis() {
    return 3_000 + 2L * source.lane.roundTripMillis();
  }

  /**
   * @param count how many the source lacks. The hints may be fewer
   */
  void offerLater(int count, List<Integer> hints) {
    for (int hint : hints) {
      if (offered++ >= OFFERED_MAX) return;
      if (followsOffer)
        for (int signer : signersOf(hint)) if (offeredSigners.add(signer)) surplus.add(signer);
      surplus.add(hint);
      if (context.held.isShared(hint)) surplus.add(hint);
    }
  }

  /** A creation is in no topic, so no comparison finds it. The next sweep offers the rest. */
  private void offerRoom() {
    if (!context.held.hasHint(topic)) return;
    surplus.add(topic);
    surplus.addAll(signersOf(topic));
    offer(topic, surplus);
    fail();
  }
}
