package harbor.sync.lane;

import harbor.room.event.Event;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Fragments;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.held.Local;
import harbor.sync.time.Fading;
import harbor.sync.time.Timers;

/**
 * What a node does about {@link Congestion} on one lane, which depends on the office that it holds.
 */
final class Restraint {
  private static final long STAMP_GAP_BUSY_MILLIS = 100;
  private static final long STAMP_GAP_IDLE_MILLIS = 20_000;
  private static final long JAMMED_CYCLE_MILLIS = 20_000;
  private static final double HELD_BACK_MIN = 2;

  final Rota rota;
  private final Lane lane;
  private final Timers timers;
  private final QueueGauge queue;
  private final Congestion congestion;

  /** Frames that were heard with a cycle. */
  private final Fading heldBack;

  private long stampedAt = Timers.LONG_AGO;
  private boolean jammed;

  Restraint(Lane lane, Local local) {
    this.lane = lane;
    this.timers = local.timers;
    this.queue = new QueueGauge(timers);
    this.congestion = new Congestion(timers, lane.crowd, queue);
    this.rota = new Rota(timers, local.random, () -> jammed ? JAMMED_CYCLE_MILLIS : cycleMillis());
    this.heldBack = new Fading(timers, 1_500);
  }

  void heard(Frame frame, Neighbour from, int bytesOnAir) {
    if (!lane.isBroadcast()) return;
    long sendersCycleMillis = 0;
    for (Item item : frame.items()) {
      if (item instanceof Item.Pulse pulse) queue.heard(pulse.tick(), from.device);
      else if (item instanceof Item.Cycle cycle) sendersCycleMillis = cycle.millis();
    }
    if (sendersCycleMillis > 0) heldBack.add(1);
    if (from.isSpeaker() || frame.backlogged()) congestion.countPaced(bytesOnAir);
    else congestion.countUnpaced(bytesOnAir, sendersCycleMillis);
  }

  /** In a small crowd, a node's own frames are much of the load. */
  void sent(int bytesOnAir) {
    long cycleMillis = cycleMillis();
    if (cycleMillis > 0) congestion.countUnpaced(bytesOnAir, cycleMillis);
  }

  void setJammed(boolean jammed) {
    this.jammed = jammed;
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
    if (!lane.isBroadcast() || frame.size() + 2 > Fragments.frameBytesMax(lane.link)) return;
    boolean busy = lane.idleMillis() < 500 || unpacedBytesPerSecond() > Congestion.LOAD_MIN;
    long gap = busy ? STAMP_GAP_BUSY_MILLIS : STAMP_GAP_IDLE_MILLIS;
    if (hub && timers.since(stampedAt) > gap) {
      stampedAt = timers.now();
      queue.noteOwnStamp();
      frame.bytes(Frame.encode(QueueGauge.stamp(timers.now())));
    } else if (cycleMillis() > 0) {
      frame.bytes(Frame.encode(Item.Cycle.of(cycleMillis())));
    }
  }

  /** A speaker sends in proportion to the talk that it hears, so it slows down with the crowd. */
  private long cycleMillis() {
    return lane.isSpeaker() ? 0 : congestion.cycleMillis();
  }
}
