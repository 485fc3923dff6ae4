package harbor.sync.reconcile;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldSet;
import harbor.sync.held.Local;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.link.Link;
import harbor.sync.sketch.Drawers;
import harbor.sync.sketch.PowerSums;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * This node's side of reconciliation as a speaker: it says what it holds, as finely as is asked.
 */
public final class Describer {
  private static final int LISTINGS_MAX = 48;

  /** Their names fit in the room that an asker has when it asks. */
  private static final int LISTINGS_PER_PAGE = 10;

  private static final int PAGED_FROM_EVENTS = 10_000;
  private static final int SKETCH_SLACK = 14;
  private static final double LONG_ANSWER_ROUND_TRIPS = 2.2;
  private static final int PARTS = 8;
  private static final int DIGEST_BYTES_MAX = 31;
  private static final int[] NEWEST_COUNTS = {16, 64, 256, 1_024};
  private static final int LISTING_OVERHEAD_BYTES = 42;
  private static final int DEPUTIES_MAX = 7;
  private static final int EVENTS_PER_DEPUTY = 200;

  private record Answered(Range range, long atMillis) {}

  private final Lane lane;
  private final Local local;
  private final HeldSet held;
  private final Appetites appetites;
  private final int hintsPerListing;
  private long delegatedAt = Timers.LONG_AGO;
  private final ArrayDeque<Answered> answered = new ArrayDeque<>(0);

  private long sketchedAt = Timers.LONG_AGO;
  private int sketchSize;
  private final List<Range> owed = new ArrayList<>(0);
  private @Nullable Neighbour owedTo;
  private final Timers.Alarm repay;
  private long repaidAt = Timers.LONG_AGO;
  private int turns;

  public Describer(Lane lane, Local local, Appetites appetites) {
    this.appetites = appetites;
    this.lane = lane;
    this.local = local;
    this.held = local.held;
    this.repay = local.timers.alarm(this::repay);
    this.hintsPerListing = Math.min(200, (lane.room() - LISTING_OVERHEAD_BYTES) / 4);
  }

  /** How long an event takes to reach everyone on a lane, repairs included. */
  static long settleMillis(Lane lane) {
    return 2_000 + 5L * lane.roundTripMillis();
  }

  /**
   * Digests of what has settled. Under steady talk a digest of everything never matches, and since
   * clocks may be anything, "old" cannot be read from them. So the ranges are the gaps between this
   * node's recent arrivals: always the first, and one more, the fuller the likelier.
   */
  public Item.Summary summary(long unsettledMillis) {
    List<Range> gaps = new ArrayList<>();
    long from = 0;
    for (long position : held.addedWithin(Math.max(unsettledMillis, settleMillis(lane)))) {
      if (position > from) gaps.add(new Range(from, position - 1));
      from = position == Long.MAX_VALUE ? position : position + 1;
    }
    gaps.add(new Range(from, Long.MAX_VALUE));
    List<Range> chosen = new ArrayList<>(gaps.subList(0, 1));
    Range other = null;
    int total = 0;
    for (Range gap : gaps.subList(1, gaps.size())) {
      int count = held.count(gap);
      total += count;
      if (count > 0 && local.random.nextInt(total) < count) other = gap;
    }
    if (other != null) chosen.add(other);
    return summaryOf(chosen, newestOf(chosen.get(0)));
  }

  /** Each listener has kept up since some other time, so the length is drawn anew. */
  private @Nullable Range newestOf(Range settled) {
    if (!appetites.callsForNewest(lane, held.count(settled))) return null;
    int count = NEWEST_COUNTS[local.random.nextInt(NEWEST_COUNTS.length)];
    Range newest = held.tail(settled, count);
    return newest.equals(settled) || !appetites.hasKeptUpWith(count) ? null : newest;
  }

  public boolean hasDelegated() {
    return local.timers.since(delegatedAt) < 5L * lane.bulkRoundTripMillis();
  }

  /** Large enough for so many differences, for what is in flight, and for some that cancel. */
  void sendSketch(int differences) {
    int inFlight = (int) (lane.traffic.perSecond() * lane.roundTripMillis() / 1_000);
    int size =
        Math.min(
            Math.min(PowerSums.SIZE_MAX, (lane.room() - 8) / Integer.BYTES),
            2 * differences + inFlight + SKETCH_SLACK);
    Drawers drawers = held.sketch();
    for (int from = 0, to; from < Drawers.COUNT; from = to) {
      to = Math.min(Drawers.COUNT, from + Drawers.perFrame(differences));
      if (!lane.budget.affordsNames(Integer.BYTES * size)) return;
      sketchedAt = local.timers.now();
      sketchSize = Math.max(size, 2 * differences);
      send(new Item.Sketch(from, to, drawers.count(from, to), drawers.sums(from, to).first(size)));
    }
  }

  public void answer(Item.Ask ask, Neighbour asker) {
    appetites.heard(ask.appetite(), asker);
    long deficit = ask.count() - (long) held.count(ask.range());
    if (!appetites.mends(asker, ask.range(), deficit)) decline(ask.range());
    else if (isPaged(lane, -deficit) && ask.count() < -deficit / 2) answerWithPage(ask, asker);
    else if (ask.brief() || (ask.range().from() == 0 && appetites.allowsOnlySketches(asker)))
      answerBriefly(Math.abs(deficit));
    else answerInFull(ask, asker);
  }

  /** Whether one who lacks so many gets their names a page at a time, as fast as it asks. */
  static boolean isPaged(Lane lane, long lacking) {
    return lane.isStream() && lacking > PAGED_FROM_EVENTS;
  }

  private void answerWithPage(Item.Ask ask, Neighbour asker) {
    lane.offers.notePage();
    if (lane.queuedBytes(Priority.RECONCILIATION) == 0)
      list(ask.range(), asker, List.of(), LISTINGS_PER_PAGE);
  }

  /** The digest shows the asker what this node has seen: that the difference is to be let go. */
  private void decline(Range range) {
    if (lane.budget.affordsNames(DIGEST_BYTES_MAX)) send(summaryOf(List.of(range)));
  }

  private void answerBriefly(long surplus) {
    int differences = Drawers.suit(surplus, held.size()) ? (int) surplus : PowerSums.SIZE_MAX / 2;
    boolean crossed =
        local.timers.since(sketchedAt) < lane.bulkRoundTripMillis() * 0.8
            && sketchSize > differences + SKETCH_SLACK / 2;
    if (!crossed) sendSketch(differences);
  }

  private void answerInFull(Item.Ask ask, Neighbour asker) {
    Range range = ask.range();
    answered.removeIf(
        each ->
            local.timers.since(each.atMillis())
                > LONG_ANSWER_ROUND_TRIPS * lane.bulkRoundTripMillis());
    if (answered.size() >= 2 * LISTINGS_MAX
        || lane.queuedBytes(Priority.RECONCILIATION) > 64 * lane.room()) return;

    // A long listing is still going out when its question is repeated, but a lost part is not.
    boolean isLong = held.count(range) > LISTINGS_MAX / 4 * hintsPerListing;
    double crossedMillis = (isLong ? LONG_ANSWER_ROUND_TRIPS : 0.8) * lane.bulkRoundTripMillis();
    boolean repeated =
        answered.stream()
            .anyMatch(
                each ->
                    each.range().covers(range)
                        && local.timers.since(each.atMillis()) <= crossedMillis);
    // Once the reserve is spent, each copy of a question buys a little more of the answer.
    if (repeated && !lane.budget.isShortOfNames()) return;

    int count = held.count(range);
    int surplus = count - ask.count();
    // A listing starts at the start, which is just what one who is half way through holds.
    boolean holdsLittle = Math.min(count, ask.count()) <= LISTINGS_MAX * hintsPerListing;
    boolean lists = count <= 2 * hintsPerListing || (holdsLittle && Math.abs(surplus) >= count / 8);
    answered.add(new Answered(range, local.timers.now()));
    // Where many differ, naming them all costs little beside the events, and saves round trips.
    if (lists) {
      list(range, asker, deputies(surplus, asker), LISTINGS_MAX);
    } else {
      divide(range);
    }
  }

  /** The speaker lacks much that is here. A listing, unlike an offer, can name deputies. */
  public void listInReturn(Range range, Neighbour speaker) {
    owed.add(range);
    owedTo = speaker;
    if (!repay.isSet()) repay.after(lane.bulkRoundTripMillis() / 8);
  }

  private void repay() {
    repaidAt = local.timers.now();
    int count = 0;
    for (Range range : owed) count += held.count(range);
    Neighbour asker = Objects.requireNonNull(owedTo);
    List<Neighbour> deputies = deputies(count, asker);
    for (Range range : owed) list(range, asker, deputies, LISTINGS_MAX);
    owed.clear();
  }

  private void list(Range range, Neighbour asker, List<Neighbour> deputies, int listingsMax) {
    if (!deputies.isEmpty()) delegatedAt = local.timers.now();
    Range rest = lane.budget.isShortOfNames() ? randomTail(range) : range;
    for (int i = 0; i < listingsMax; i++) {
      Range part = held.head(rest, hintsPerListing);
      if (!hasJustListed(part)) {
        if (!lane.budget.affordsNames(LISTING_OVERHEAD_BYTES + 4 * held.count(part))) return;
        int turn = turns++ % (deputies.size() + 1);
        list(part, asker, turn == 0 ? null : deputies.get(turn - 1).device);
      }
      if (part.equals(rest)) return;
      rest = new Range(part.to() + 1, rest.to());
    }
    send(summaryOf(List.of(rest)));
  }

  /** Two who ask each other at once would each be answered twice. */
  private boolean hasJustListed(Range range) {
    List<Integer> hints = held.hints(range);
    return local.timers.since(repaidAt) < lane.bulkRoundTripMillis()
        && !hints.isEmpty()
        && hints.stream()
            .allMatch(
                hint -> lane.ledger.wasListedWithin(lane.bulkRoundTripMillis() * 4L / 5, hint));
  }

  /** When little can be listed, always starting at the start would never reach the end. */
  private Range randomTail(Range range) {
    int skipped = local.random.nextInt(held.count(range) / hintsPerListing + 1) * hintsPerListing;
    Range head = held.head(range, skipped);
    return skipped == 0 || head.equals(range) ? range : new Range(head.to() + 1, range.to());
  }

  private void list(Range range, Neighbour asker, @Nullable DeviceId deputy) {
    List<Integer> hints = held.hints(range);
    for (int hint : hints) lane.ledger.listed(hint);
    int salt = HeldSet.drawSalt(local.random);
    if (hints.size() > hintsPerListing) {
      // Only crafted events share one position in such numbers. Both sides then name all of theirs.
      for (int hint : hints) lane.mentionWithin(0, Item.Tone.BULK, hint);
      hints = List.of();
    }
    send(
        new Item.Listing(
            range, salt, (int) (held.hash(range, salt) >>> 32), hints, asker.address(), deputy));
  }

  /** Equal parts, the last halved again and again: most differences are recent. */
  private void divide(Range range) {
    List<Range> parts = new ArrayList<>();
    int share = held.count(range) / PARTS + 1;
    Range rest = range;
    while (true) {
      int left = held.count(rest);
      Range part = held.head(rest, Math.max(hintsPerListing, Math.min(share, left / 2)));
      parts.add(part);
      if (part.equals(rest)) break;
      rest = new Range(part.to() + 1, rest.to());
    }
    int perFrame = Math.min(32, (lane.room() - 5) / DIGEST_BYTES_MAX);
    for (int at = 0; at < parts.size(); at += perFrame) {
      if (!lane.budget.affordsNames(perFrame * DIGEST_BYTES_MAX)) return;
      send(summaryOf(parts.subList(at, Math.min(parts.size(), at + perFrame))));
    }
  }

  /** One radio is slower than its channel, so old neighbours are asked to share a long catch-up. */
  private List<Neighbour> deputies(int surplus, Neighbour asker) {
    if (!lane.isBroadcast()
        || lane.link.medium() != Link.Medium.BLUETOOTH
        || held.hasJustCaughtUp()) return List.of();
    return lane.crowd.latest(
        Math.min(DEPUTIES_MAX, surplus / EVENTS_PER_DEPUTY),
        each ->
            each.knownMillis() > Math.min(asker.knownMillis() + 5_000, 60_000)
                && each != asker
                && each.silentMillis() < 180_000);
  }

  private Item.Summary summaryOf(List<Range> ranges) {
    return summaryOf(ranges, null);
  }

  private Item.Summary summaryOf(List<Range> ranges, @Nullable Range newest) {
    int salt = HeldSet.drawSalt(local.random);
    List<Item.Digest> digests = new ArrayList<>();
    for (Range range : ranges) digests.add(digestOf(range, salt));
    return new Item.Summary(
        salt, digests, newest == null ? null : digestOf(newest, salt), appetites.own(lane));
  }

  private Item.Digest digestOf(Range range, int salt) {
    int count = held.count(range);
    return new Item.Digest(
        range, count, held.hash(range, salt), local.isServer ? count : held.deliveredCount(range));
  }

  private void send(Item item) {
    lane.send(Priority.RECONCILIATION, item);
  }
}
