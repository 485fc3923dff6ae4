package harbor.sync.lane;

import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.time.Timers;

/**
 * Sends on a stream over the internet. Talk and catch-up each keep to a {@link StreamWindow}, so
 * that what is more urgent finds only a short queue in front of it.
 */
final class StreamSender extends Sender {
  /** Where a round trip is longer, talk waits a little for company: a frame costs 130 bytes. */
  private static final int GATHERS_FROM_MILLIS = 400;

  private static final int GATHER_MILLIS = 100;

  private final StreamWindow window;

  // The last stretch in which talk has waited without a break.
  private long talkWaitsSince = Timers.LONG_AGO;
  private long talkWaitedUntil = Timers.LONG_AGO;

  StreamSender(Lane lane, SyncContext context) {
    super(lane, context);
    this.window = new StreamWindow(timers);
  }

  @Override
  long sendNext() {
    boolean hasTalk = itemQueue.queuedBytes(Priority.LIVE) > 0;
    boolean hasCatchUp =
        itemQueue.queuedBytes(Priority.RECONCILIATION) + itemQueue.queuedBytes(Priority.BULK) > 0;
    noteWait(hasTalk);
    if (hasTalk) watch(window.talk);
    if (hasCatchUp) watch(window.catchUp);
    long dueAt = itemQueue.dueAt(lane.room(), Priority.URGENT);
    if (hasTalk && window.talk.isOpen()) dueAt = Math.min(dueAt, sentAt + gatherMillis());
    if (hasCatchUp && window.catchUp.isOpen()) dueAt = timers.now();
    if (dueAt > timers.now()) return dueAt == Timers.NEVER ? dueAt : dueAt - timers.now();
    ItemQueue.Payload payload = new WindowedPayload();
    itemQueue.pack(payload, timers.now(), Priority.BULK);
    itemQueue.packRiders(payload);
    // A pong shows that the other end has had the name.
    emit(!lane.knowsRoundTrip(), payload.bytes.toBytes());
    return 0;
  }

  private void noteWait(boolean hasTalk) {
    if (hasTalk == (talkWaitedUntil == Timers.NEVER)) return;
    if (hasTalk && timers.since(talkWaitedUntil) > lane.roundTripMillis())
      talkWaitsSince = timers.now();
    talkWaitedUntil = hasTalk ? Timers.NEVER : timers.now();
  }

  /** A stream has no pace. Whatever was queued in that stretch may be on its way still. */
  @Override
  int liveQueueMillis() {
    long until = Math.min(talkWaitedUntil, timers.now());
    return timers.since(until) > lane.roundTripMillis() ? 0 : (int) (until - talkWaitsSince);
  }

  int bulkItemBytes() {
    return window.catchUp.itemBytes();
  }

  private void watch(StreamWindow.Flow flow) {
    if (flow.wantsPing()) lane.ping();
    if (!flow.isOpen()) flush.within(StreamWindow.PING_AGAIN_MILLIS);
  }

  private int gatherMillis() {
    boolean fillsAFrame = itemQueue.queuedBytes(Priority.LIVE) >= lane.room();
    return lane.roundTripMillis() < GATHERS_FROM_MILLIS || fillsAFrame ? 0 : GATHER_MILLIS;
  }

  @Override
  void sendTimed(Item item) {
    if (item instanceof Item.Ping ping) window.pinged(ping.serial());
    add(Priority.CONTROL, new ItemQueue.Entry(Frame.encode(item)));
  }

  @Override
  void pong(int serial, Neighbour from) {
    pacer.ageOf(serial).ifPresent(from::noteRoundTrip);
    super.pong(serial, from);
    window.pong(serial, from.isBacklogged(), from.isStandby());
    flush.within(0);
  }

  private final class WindowedPayload extends ItemQueue.Payload {
    WindowedPayload() {
      super(lane.room());
    }

    @Override
    boolean add(ItemQueue.Entry entry, Priority priority) {
      StreamWindow.Flow flow = priority.isCatchUp() ? window.catchUp : window.talk;
      boolean waits = !priority.isAtLeast(Priority.URGENT) && !flow.isOpen();
      if (waits || !super.add(entry, priority)) return false;
      if (priority != Priority.CONTROL) flow.sent(entry.bytes().length);
      return true;
    }
  }
}
