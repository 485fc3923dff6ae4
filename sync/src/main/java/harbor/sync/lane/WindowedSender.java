package harbor.sync.lane;

import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.time.Timers;
import java.util.List;

/** A connection on Wi-Fi. It keeps to its own {@link FlowControl}, whatever other peers show. */
final class WindowedSender extends ConnectionSender {
  /** A free Wi-Fi carries a backlog faster than a phone deflates it. */
  private static final int DEFLATE_BYTES_PER_SECOND = 100_000;

  private final FlowControl flow;

  WindowedSender(Lane lane, SyncContext context) {
    super(lane, context);
    this.flow = new FlowControl(channel, timers);
  }

  @Override
  List<Item> heard(Frame frame, Neighbour from, int bytes) {
    flow.notePeerLives();
    return super.heard(frame, from, bytes);
  }

  @Override
  void pong(int serial, Neighbour from) {
    pacer.ageOf(serial).ifPresent(channel::measuredRoundTrip);
    super.pong(serial, from);
    flow.pong(serial);
    flush.within(0);
  }

  @Override
  void sendTimed(Item item) {
    if (item instanceof Item.Ping ping) flow.pinged(ping.serial());
    super.sendTimed(item);
  }

  @Override
  long sendQueued() {
    Priority first = first();
    if (first != null && flow.wantsPing()) lane.ping();
    Priority least = flow.least();
    long dueAt = kept.isFull() ? Timers.NEVER : itemQueue.dueAt(lane.room(), least);
    if (first != null) dueAt = Math.min(dueAt, timers.now() + flow.waitMillis(first));
    long wait = waitMillis(Math.min(dueAt, kept.copyDueAt()));
    if (wait == 0) transmit(least);
    return wait;
  }

  @Override
  boolean compresses(Priority priority) {
    return !priority.isCatchUp() || flow.catchUpBytesPerSecond() <= DEFLATE_BYTES_PER_SECOND;
  }

  @Override
  void sending(int bytes, int catchUpBytes) {
    flow.sent(bytes, catchUpBytes);
  }

  @Override
  void repeating(int bytes, Priority priority) {
    flow.repeated(bytes, priority);
  }

  @Override
  void addExtras(ItemQueue.Payload extras) {
    if (!flow.wantsPing() || extras.room() <= Item.Ping.SERIAL_BYTES) return;
    int serial = pacer.ping(context.random);
    flow.pinged(serial);
    extras.add(Frame.encode(new Item.Ping(null, serial)));
  }

  /** The windows set the pace, and the pacer only times the round trip. */
  @Override
  void sent(int bytesOnAir) {}
}
