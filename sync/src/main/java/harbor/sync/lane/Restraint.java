package harbor.sync.lane;

import harbor.room.event.Event;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.held.Local;
import harbor.sync.time.Fading;
import harbor.sync.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * What a node does about {@link Congestion} on one lane, which depends on the office that it holds.
 */
final class Restraint {
  private static final long STAMP_GAP_BUSY_MILLIS = 100;
  private static final long STAMP_GAP_IDLE_MILLIS = 20_000;
  private static final long JAMMED_CYCLE_MILLIS = 20_000;
  private static final double HELD_BACK_MIN = 2;

  /** A unicast channel is kept full for minutes, which must not pass for drift. */
  private static final double PEER_DRIFT = 0.000_2;

  private static final long PEER_STUCK_MILLIS = 180_000;

  final Rota rota;
  private final Lane lane;
  private final Timers timers;
  private final QueueGauge queue;
  private final Congestion congestion;

  /** Frames that were heard with a cycle. */
  private final Fading heldBack;

  private long stampedAt = Timers.LONG_AGO;
  private @Nullable OneWayDelay peersClock;
  private boolean calibrated;

  Restraint(Lane lane, Local local) {
    this.lane = lane;
    this.timers = local.timers;
    this.queue = new QueueGauge(timers);
    this.congestion = new Congestion(timers, lane.crowd, queue);
    this.rota =
        new Rota(
            timers,
            local.random,
            () ->
                lane.channel.isFull() && lane.channel.isCongested()
                    ? JAMMED_CYCLE_MILLIS
                    : cycleMillis());
    this.heldBack = new Fading(timers, 1_500);
  }

  void heard(Frame frame, Neighbour from, int bytesOnAir) {
    if (!lane.isBroadcast()) {
      for (Item item : frame.items()) if (item instanceof Item.Pulse pulse) heardPeer(pulse);
      return;
    }
    long sendersCycleMillis = 0;
    for (Item item : frame.items()) {
      if (item instanceof Item.Pulse pulse) queue.heard(pulse.tick(), from.device);
      else if (item instanceof Item.Cycle cycle) sendersCycleMillis = cycle.millis();
    }
    if (sendersCycleMillis > 0) heldBack.add(1);
    if (from.isSpeaker() || frame.backlogged()) congestion.countPaced(bytesOnAir);
    else congestion.countUnpaced(bytesOnAir, sendersCycleMillis);
  }

  /** A connection that is made on a full channel would take that queue for the peer's distance. */
  void expectQueue(long millis) {
    if (peersClock == null || calibrated) return;
    calibrated = true;
    peersClock.assumeQueue(millis);
    lane.channel.measured(lane, peersClock.queueMillis());
  }

  private void heardPeer(Item.Pulse pulse) {
    if (peersClock == null)
      peersClock = new OneWayDelay(timers, PEER_DRIFT, PEER_STUCK_MILLIS, pulse.tick());
    peersClock.read(pulse.tick());
    lane.channel.measured(lane, peersClock.queueMillis());
  }

  /** In a small crowd, a node's own frames are much of the load. */
  void sent(int bytesOnAir) {
    long cycleMillis = cycleMillis();
    if (cycleMillis > 0) congestion.countUnpaced(bytesOnAir, cycleMillis);
  }

  void setKnownCalm(boolean calm) {
    congestion.knownCalm = calm;
  }

  long longestQueueMillis() {
    return queue.longestMillis();
  }

  double unpacedBytesPerSecond() {
    return congestion.unpacedBytesPerSecond();
  }

  double peakBytesPerSecond() {
    return congestion.peakLoad();
  }

  void noteTalk(Event event) {
    congestion.noteTalk(Piece.countFor(event.bytes().length));
  }

  /** A hub cannot hear its own stamps, so it goes by what the others say. */
  boolean isCongested() {
    return congestion.cycleMillis() > 0
        || (lane.isSpeaker() && heldBack.count() > HELD_BACK_MIN && congestion.isPlausible());
  }

  /** A hub adds its clock to a frame that has room, and one who holds back its cycle. */
  void addPulse(WireWriter frame, boolean hub) {
    if (lane.isStream() || frame.size() + 2 > lane.link.frameBytesMax()) return;
    if (!lane.isBroadcast()) {
      if (timers.since(stampedAt) < STAMP_GAP_BUSY_MILLIS + lane.roundTripMillis() / 8) return;
      stampedAt = timers.now();
      frame.bytes(Frame.encode(OneWayDelay.stamp(timers.now())));
      return;
    }
    boolean busy = lane.idleMillis() < 500 || unpacedBytesPerSecond() > Congestion.LOAD_MIN;
    long gap = busy ? STAMP_GAP_BUSY_MILLIS : STAMP_GAP_IDLE_MILLIS;
    if (hub && timers.since(stampedAt) > gap) {
      stampedAt = timers.now();
      queue.noteOwnStamp();
      frame.bytes(Frame.encode(OneWayDelay.stamp(timers.now())));
    } else if (cycleMillis() > 0) {
      frame.bytes(Frame.encode(Item.Cycle.of(cycleMillis())));
    }
  }

  /** A speaker sends in proportion to the talk that it hears, so it slows down with the crowd. */
  private long cycleMillis() {
    if (lane.isSpeaker()) return 0;
    // A node that cannot keep up would only drop the answers, and its neighbours may be as slow.
    return Math.max(congestion.cycleMillis(), lane.isOverrun() ? JAMMED_CYCLE_MILLIS : 0);
  }
}
