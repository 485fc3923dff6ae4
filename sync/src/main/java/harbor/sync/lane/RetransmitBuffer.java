package harbor.sync.lane;

import harbor.room.wire.WireWriter;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of selective-repeat ARQ. It numbers the frames to one peer, keeps them until
 * they are acknowledged, and gives up again those that the peer's {@link ReceiveWindow} reports
 * lost.
 *
 * <p>Nothing is sent again for want of an acknowledgement, since a lost one would then cost a whole
 * frame. Each frame shows the gaps before it. The last is followed at once by as many tallies as
 * the losses call for, and later by more, until it is acknowledged.
 */
final class RetransmitBuffer {
  static final int SERIAL_BYTES = 3;

  /** What Bluetooth carries while a frame is lost twice, at a round trip of 2 s. */
  static final int WINDOW = 512;

  private static final int PROMPT_RESENDS = 3;
  private static final int PROMPT_TALLIES_MAX = 6;
  private static final int OVERDUE_TALLIES_MAX = 18;
  private static final long BACK_OFF_MAX_MILLIS = 20_000;

  private static final class Kept {
    final int number;
    final byte[] bytes;
    final Priority priority;
    final int tag;
    long sentAt;
    int resends;
    boolean vital;

    Kept(int number, byte[] bytes, Priority priority, int tag) {
      this.number = number;
      this.bytes = bytes;
      this.priority = priority;
      this.tag = tag;
    }
  }

  private final Lane lane;
  private final Timers timers;
  private final Consumer<Item> signal;
  private final IntConsumer onDelivered;
  private final Timers.Alarm tally;
  private final int run;
  private final Map<Integer, Kept> kept = new HashMap<>();
  private final Set<Kept> lost = new LinkedHashSet<>();

  /** Those that go a second time unasked. */
  private final ArrayDeque<Kept> copies = new ArrayDeque<>(0);

  /** Each new frame pays for half a repeat. Files would soon use up the {@link AnswerBudget}. */
  private double repeatsEarned;

  private int next;
  private int keptBytes;
  private int tallies;
  private int overdueTallies;
  private long sentAt;
  private boolean confirmed;

  /**
   * @param onDelivered is given a frame's tag once it and all before it have arrived
   */
  RetransmitBuffer(Lane lane, SyncContext context, Consumer<Item> signal, IntConsumer onDelivered) {
    this.lane = lane;
    this.timers = context.timers;
    this.signal = signal;
    this.onDelivered = onDelivered;
    this.tally = timers.alarm(this::tally);
    this.run = context.random.nextInt(Item.Opening.RUNS);
    // Not 0, so that an acknowledgement for an earlier run is unlikely to fit.
    this.next = Item.Mark.wrap(run);
  }

  int size() {
    return kept.size();
  }

  boolean isFull() {
    return size() == WINDOW;
  }

  boolean isOverdue() {
    return size() > 0 && overdueTallies > 0;
  }

  /** Whether the peer is known to follow this run. Until then frames say its {@link #opening}. */
  boolean isConfirmed() {
    return confirmed;
  }

  Item opening() {
    return new Item.Opening(run, oldest());
  }

  /**
   * Returns the items behind their number.
   *
   * @param vital where losses are common, a second copy takes the first tally's place
   */
  byte[] add(byte[] items, Priority priority, boolean vital, int tag) {
    byte[] serial = Frame.encode(new Item.Serial(mark()));
    Kept frame =
        new Kept(next, new WireWriter().bytes(serial).bytes(items).toBytes(), priority, tag);
    kept.put(next, frame);
    keptBytes += frame.bytes.length;
    next = Item.Mark.wrap(next + 1);
    tallies = 0;
    repeatsEarned = Math.min(WINDOW, repeatsEarned + 0.5);
    frame.vital = vital && lane.channel.losses.isRisky(1);
    return send(frame, frame.vital);
  }

  private byte[] send(Kept frame, boolean twice) {
    sentAt = timers.now();
    frame.sentAt = sentAt;
    if (twice && !lane.isShortOfAir()) copies.add(frame);
    planTally();
    return frame.bytes;
  }

  void heard(Item.Ack ack) {
    if (Item.Mark.wrap(ack.next() - oldest()) > size()) return;
    confirmed = true;
    overdueTallies = 0;
    while (oldest() != ack.next()) {
      Kept frame = Objects.requireNonNull(kept.remove(oldest()));
      keptBytes -= frame.bytes.length;
      lost.remove(frame);
      onDelivered.accept(frame.tag);
    }
    if (kept.isEmpty()) tally.cancel();
    ack.missing().forEach(offset -> noteLost(kept.get(Item.Mark.wrap(ack.next() + offset))));
    // A peer whose first pings were all lost would pass for a slow one until the next digest.
    if (lane.repeatRoundTripMillis() > 2 * lane.channel.usualRoundTripMillis()) lane.pingIfDue();
  }

  private void noteLost(@Nullable Kept frame) {
    if (frame == null || lost.contains(frame)) return;
    // A report may have crossed the last copy. And a peer that goes on reporting may be lying.
    // Backfill fills the link's own queue, so its first repeat is late in leaving.
    long gap =
        lane.repeatRoundTripMillis()
                * (frame.priority == Priority.BULK && frame.resends == 1 ? 6L : 3L)
                / 4
            << Math.min(8, Math.max(0, frame.resends - PROMPT_RESENDS));
    boolean isDue = frame.resends == 0 || timers.since(frame.sentAt) >= gap;
    if (isDue && affordsRepeat(frame)) lost.add(frame);
  }

  private boolean affordsRepeat(Kept frame) {
    if (repeatsEarned < 1) return lane.budget.affordsEvents(1, frame.bytes.length);
    repeatsEarned--;
    return true;
  }

  /** The priority of the most urgent frame that is to go again. */
  @Nullable Priority firstLost() {
    return lost.isEmpty() ? null : mostUrgentLost().priority;
  }

  byte[] takeLost() {
    Kept frame = mostUrgentLost();
    lost.remove(frame);
    return send(frame, (++frame.resends > 1 || frame.vital) && frame.resends <= PROMPT_RESENDS);
  }

  private Kept mostUrgentLost() {
    return Collections.min(lost, Comparator.comparing(frame -> frame.priority));
  }

  /** When {@link #takeCopy} has one: after a run of losses, and before the peer could ask. */
  long copyDueAt() {
    if (copies.isEmpty()) return Timers.NEVER;
    long roundTrip = lane.repeatRoundTripMillis();
    copies.removeIf(
        frame -> !kept.containsKey(frame.number) || timers.since(frame.sentAt) > roundTrip * 3 / 4);
    return copies.isEmpty() ? Timers.NEVER : copies.element().sentAt + roundTrip / 32;
  }

  byte[] takeCopy() {
    Kept frame = copies.remove();
    if (Item.Mark.wrap(frame.number + 1) == next) tallies++;
    planTally();
    return frame.bytes;
  }

  /** Tallies that had been given up are worth sending again. */
  void notePeerLives() {
    if (!kept.isEmpty() && !tally.isSet()) tally.after(lane.repeatRoundTripMillis());
  }

  /** Gives up all that is kept. The next {@link #opening} tells the peer not to wait for it. */
  void clear() {
    kept.clear();
    lost.clear();
    copies.clear();
    keptBytes = 0;
    confirmed = false;
    tally.cancel();
  }

  long memoryBytes() {
    return keptBytes + 100L * size();
  }

  private int oldest() {
    return Item.Mark.wrap(next - size());
  }

  private Item.Mark mark() {
    return new Item.Mark(next, Math.min(tallies, Item.Mark.TALLIES_MAX));
  }

  private void tally() {
    if (!lane.isOpen()) return;
    if (untilOverdueMillis() <= 0) {
      // The peer may have started anew. An opening is acknowledged at once.
      confirmed = false;
      overdueTallies++;
    }
    signal.accept(new Item.Tally(mark()));
    tallies++;
    if (overdueTallies < OVERDUE_TALLIES_MAX) planTally();
  }

  private long untilOverdueMillis() {
    long patience = ReceiveWindow.restMillis(lane) + lane.repeatRoundTripMillis() * 5L / 4;
    return patience - timers.since(sentAt);
  }

  private void planTally() {
    long roundTrip = lane.repeatRoundTripMillis();
    boolean crowded = lane.isShortOfAir();
    if (tallies < (crowded ? 1 : PROMPT_TALLIES_MAX) && lane.channel.losses.isRisky(1 + tallies)) {
      // On a full channel the next frame, which does a tally's work, is likely to follow soon.
      tally.after(crowded ? roundTrip / 2 : roundTrip / 16);
      return;
    }
    // An acknowledgement that is late may be in a queue that more tallies would only lengthen.
    long backOff = Math.min(timers.since(sentAt) / 5, BACK_OFF_MAX_MILLIS);
    long least = crowded ? 2 * roundTrip : roundTrip / 2;
    tally.after(Math.max(untilOverdueMillis(), Math.max(least, backOff)));
  }
}
