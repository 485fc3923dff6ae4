package harbor.sync.mesh;

import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Numbers what is sent to one peer, and sends again what its {@link GapWatch} reports.
 *
 * <p>Nothing is sent again for want of an acknowledgement, since a lost one would then cost a whole
 * event. Each item shows the gaps before it. The last is followed at once by as many tallies as the
 * losses call for, and later by more, until the peer has said that it knows the count.
 */
final class Dispatch {
  static final int SERIAL_BYTES = 3;

  /** Half of what a number can tell apart. */
  static final int WINDOW = 128;

  static final int RESENDS_MAX = 6;

  private static final int PROMPT_TALLIES_MAX = 6;
  private static final int TALLIES_MAX = 20;
  private static final long BACK_OFF_MAX_MILLIS = 10_000;

  /**
   * A loss is reported sooner than this. A peer that has lost sight of this node and met it again
   * asks for all the low numbers, which it has had long ago.
   */
  private static final long KEPT_MILLIS = 240_000;

  private static final class Kept {
    final Supplier<List<Item>> items;
    final long sentAt;
    int resends;
    long resentAt = Timers.LONG_AGO;

    Kept(Supplier<List<Item>> items, long sentAt) {
      this.sentAt = sentAt;
      this.items = items;
    }
  }

  private final Lane lane;
  private final Timers timers;
  private final Losses losses;
  private final Timers.Alarm tally;
  private final Map<Integer, Kept> kept = new Latest<>(WINDOW);
  private final int run;
  private int next;
  private int tallies;
  private long sentAt;

  Dispatch(Lane lane, Local local, Losses losses) {
    this.lane = lane;
    this.timers = local.timers;
    this.losses = losses;
    this.tally = timers.alarm(this::tally);
    this.run = local.random.nextInt(Item.Mark.RUNS);
  }

  /**
   * @param items for one frame. They are made anew for each sending, so that none is stale
   */
  void send(Supplier<List<Item>> items) {
    if (lane.link.isLossless()) {
      lane.sendTogether(Priority.LIVE, items.get());
      return;
    }
    kept.put(next, new Kept(items, timers.now()));
    send(next, tallies, items.get());
    next = (next + 1) & 0xff;
    tallies = 0;
    sentAt = timers.now();
    planTally();
  }

  /**
   * For what many wait on: where losses are common, a second copy takes the first tally's place.
   */
  void sendSurely(List<Item> items) {
    int number = next;
    send(() -> items);
    if (lane.link.isLossless() || !losses.isRisky(1) || lane.answersSlowly()) return;
    sendCopy(number, items);
    tallies++;
    planTally();
  }

  void heard(Item.Counted counted) {
    lane.setKnown(true);
    // A peer whose first pings were all lost would pass for a slow one until the next digest.
    if (lane.isHurried() && lane.repeatRoundTripMillis() > 2 * lane.channel.usualRoundTripMillis())
      lane.pingIfDue();
    if (counted.next() == next) tally.cancel();
  }

  void heard(Item.Gaps gaps) {
    for (int number : gaps.numbers()) {
      Kept lost = kept.get(number);
      if (lost == null || lost.resends == RESENDS_MAX) continue;
      if (timers.since(lost.sentAt) > KEPT_MILLIS) continue;
      if (timers.since(lost.resentAt) < lane.repeatRoundTripMillis() / 2) continue;
      List<Item> items = lost.items.get();
      int bytes = 0;
      for (Item item : items) bytes += Frame.encode(item).length;
      if (!lane.budget.affordsEvents(1, bytes)) return;
      lost.resends++;
      lost.resentAt = timers.now();
      send(number, 0, items);
      if (lost.resends > 1 && !lane.answersSlowly()) sendCopy(number, items);
    }
  }

  private void send(int number, int talliesBefore, List<Item> items) {
    List<Item> numbered = new ArrayList<>(items);
    numbered.add(0, new Item.Serial(mark(number, talliesBefore)));
    lane.sendTogether(Priority.LIVE, numbered);
  }

  /** Late enough to be in another frame. */
  private void sendCopy(int number, List<Item> items) {
    timers.alarm(() -> send(number, 0, items)).after(lane.repeatRoundTripMillis() / 32);
  }

  private Item.Mark mark(int number, int talliesBefore) {
    return new Item.Mark(run, number, Math.min(talliesBefore, Item.Mark.TALLIES_MAX));
  }

  private void tally() {
    if (!lane.isOpen() || tallies == TALLIES_MAX) return;
    // It must not share a frame with what it counts.
    if (lane.queuedBytes(Priority.LIVE) == 0) {
      if (tallies >= PROMPT_TALLIES_MAX) lane.setKnown(false);
      lane.send(Priority.LIVE, new Item.Tally(mark(next, tallies)));
      tallies++;
    }
    planTally();
  }

  /**
   * A confirmation that is late may be waiting in a queue that more tallies would only lengthen.
   */
  private long backOffMillis(long leastMillis) {
    return Math.max(leastMillis, Math.min(timers.since(sentAt) / 8, BACK_OFF_MAX_MILLIS));
  }

  private void planTally() {
    long roundTrip = lane.repeatRoundTripMillis();
    boolean crowded = lane.channel.isFull() || lane.channel.isCongested() || lane.answersSlowly();
    boolean prompt = tallies < (crowded ? 1 : PROMPT_TALLIES_MAX) && losses.isRisky(1 + tallies);
    long untilOverdue = GapWatch.restMillis(lane) + roundTrip * 5 / 4 - timers.since(sentAt);
    tally.after(
        prompt
            ? roundTrip / 16
            : Math.max(untilOverdue, backOffMillis(crowded ? 2 * roundTrip : roundTrip / 2)));
  }
}
