package harbor.sync.lane;

import harbor.room.wire.WireWriter;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends on a broadcast link. Whoever sends much keeps to its {@link Pacer}. The others answer
 * {@link CongestionEstimator} by starting things only once in a cycle.
 */
final class BroadcastSender extends Sender {
  private static final long STAMP_GAP_BUSY_MILLIS = 100;
  private static final long STAMP_GAP_IDLE_MILLIS = 20_000;
  private static final double HELD_BACK_MIN = 2;
  private static final int HUBS_COUNTED = 48;
  private static final byte[] ASLEEP = Frame.encode(new Item.Asleep());

  final QueueGauge queue;
  final CongestionEstimator congestionEstimator;
  Lane.@Nullable Trailer trailer;
  boolean hub;

  /** Frames that were heard with a cycle. */
  private final DecayingCounter heldBack;

  private long stampedAt = Timers.LONG_AGO;

  BroadcastSender(Lane lane, SyncContext context) {
    super(lane, context);
    this.queue = new QueueGauge(timers);
    this.congestionEstimator = new CongestionEstimator(timers, lane.neighbourTable, queue);

    this.heldBack = new DecayingCounter(timers, 1_500);
  }

  @Override
  List<Item> heard(Frame frame, Neighbour from, int bytes) {
    int bytesOnAir = bytes + FRAMING_BYTES;
    if (!lane.isHurried()) noteAsleep(frame, bytes, from);
    long sendersCycleMillis = 0;
    for (Item item : frame.items()) {
      if (item instanceof Item.Pulse pulse) queue.heard(pulse.tick(), from.device);
      else if (item instanceof Item.Cycle cycle) sendersCycleMillis = cycle.millis();
    }
    if (sendersCycleMillis > 0) heldBack.add(1);
    if (from.isSpeaker() || frame.backlogged()) congestionEstimator.countPaced(bytesOnAir);
    else congestionEstimator.countUnpaced(bytesOnAir, sendersCycleMillis);
    pacer.noteUnpaced(congestionEstimator.unpacedBytesPerSecond());
    // A full channel has shown what it carries, which may be far less than the first guess.
    if (isCongested()) pacer.expect(congestionEstimator.peakLoad() / 1_000);
    return frame.items();
  }

  @Override
  void pong(int serial, Neighbour from) {
    pacer.reserve(shareOfRush());
    super.pong(serial, from);
  }

  /**
   * All other traffic of a rush is for want of its parcels, and grows as they yield. So the hubs
   * that send them keep half of what the channel was heard to carry, between them. So does a lone
   * hub whose newest leaves can read none of the rush until they have the roster.
   */
  private double shareOfRush() {
    if (!hub || !hasBacklog() || !lane.rush.mayFillTheChannel()) return 0;
    int others = lane.neighbourTable.latest(HUBS_COUNTED, Neighbour::isParcellingRush).size();
    if (others == 0 && !context.roster.isInDemand()) return 0;
    return congestionEstimator.peakLoad() / 1_000 / 2 / (1 + others);
  }

  /** A sleeper says so in every frame that has room, so one frame of its own undoes a forgery. */
  private void noteAsleep(Frame frame, int bytes, Neighbour from) {
    boolean says = frame.items().contains(new Item.Asleep());
    if (says) lane.budget.expectRepeats();
    if (says || bytes + ASLEEP.length <= lane.link.frameBytesMax()) from.setAsleep(says);
  }

  /** A hub cannot hear its own stamps, so it goes by what the others say. */
  boolean isCongested() {
    return congestionEstimator.cycleMillis() > 0
        || (lane.isSpeaker()
            && heldBack.count() > HELD_BACK_MIN
            && congestionEstimator.isPlausible());
  }

  /** A speaker sends in proportion to the talk that it hears, so it slows down with the crowd. */
  @Override
  long cycleMillis() {
    if (lane.isSpeaker()) return 0;
    // A node that cannot keep up would only drop the answers, and its neighbours may be as slow.
    return Math.max(
        congestionEstimator.cycleMillis(),
        lane.overrunDetector.isByACrowd() ? JAMMED_CYCLE_MILLIS : 0);
  }

  @Override
  long sendNext() {
    boolean trails = trailer != null && trailer.isDue();
    long wait = waitMillis(trails ? Timers.LONG_AGO : itemQueue.dueAt(lane.room(), Priority.BULK));
    if (wait > 0) return wait;
    probeCapacity();
    ItemQueue.Payload payload = new ItemQueue.Payload(lane.room());
    itemQueue.pack(payload, timers.now(), Priority.BULK);
    if (payload.room() >= 2) addPulse(payload);
    Item last = trailer == null ? null : trailer.take(payload.room());
    if (last != null) payload.add(Frame.encode(last));
    itemQueue.packRiders(payload);
    pacer.setBacklog(hasBacklog() ? Long.MAX_VALUE : itemQueue.queuedBytes(Priority.LIVE));
    emit(true, payload.bytes.toBytes());
    return 0;
  }

  /** A hub adds its clock, and one who holds back its cycle. */
  private void addPulse(ItemQueue.Payload payload) {
    boolean busy =
        timers.since(sentAt) < 500
            || congestionEstimator.unpacedBytesPerSecond() > CongestionEstimator.LOAD_MIN;
    if (hub && timers.since(stampedAt) > (busy ? STAMP_GAP_BUSY_MILLIS : STAMP_GAP_IDLE_MILLIS)) {
      stampedAt = timers.now();
      queue.noteOwnStamp();
      payload.add(Frame.encode(OneWayDelay.stamp(timers.now())));
    } else if (cycleMillis() > 0) {
      payload.add(Frame.encode(Item.Cycle.of(cycleMillis())));
    }
  }

  @Override
  void emit(boolean named, byte[] items) {
    WireWriter all = new WireWriter().bytes(items);
    if (lane.isAsleep() && items.length + ASLEEP.length <= lane.room()) all.bytes(ASLEEP);
    super.emit(named, all.toBytes());
    if (lane.isNewcomerInAHurry()) super.emit(named, all.toBytes());
  }

  /** In a small crowd, a node's own frames are much of the load. */
  @Override
  void sent(int bytesOnAir) {
    long cycleMillis = cycleMillis();
    if (cycleMillis > 0) congestionEstimator.countUnpaced(bytesOnAir, cycleMillis);
    super.sent(bytesOnAir);
  }
}
