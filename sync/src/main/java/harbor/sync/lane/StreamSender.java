package harbor.sync.lane;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;

/** Sends on a stream over the internet, where catch-up keeps to a {@link StreamWindow}. */
final class StreamSender extends Sender {
  private final StreamWindow window;

  StreamSender(Lane lane, SyncContext context) {
    super(lane, context);
    this.window = new StreamWindow(timers);
  }

  @Override
  long sendNext() {
    if (catchUpBytes() > 0) {
      if (window.wantsPing()) lane.ping();
      if (!window.isOpen()) flush.within(StreamWindow.PING_AGAIN_MILLIS);
    }
    Priority least = window.isOpen() ? Priority.BULK : Priority.LIVE;
    long wait = waitMillis(itemQueue.dueAt(lane.room(), least));
    if (wait > 0) return wait;
    probeCapacity();
    int before = catchUpBytes();
    ItemQueue.Payload payload = new ItemQueue.Payload(lane.room());
    itemQueue.pack(payload, timers.now(), least);
    itemQueue.packRiders(payload);
    window.sent(before - catchUpBytes());
    pacer.setBacklog(hasBacklog() ? Long.MAX_VALUE : itemQueue.queuedBytes(Priority.LIVE));
    emit(true, payload.bytes.toBytes());
    return 0;
  }

  @Override
  void sendTimed(Item item) {
    if (item instanceof Item.Ping ping) window.pinged(ping.serial());
    super.sendTimed(item);
  }

  @Override
  void pong(int serial, Neighbour from) {
    super.pong(serial, from);
    window.pong(serial, from.isBacklogged());
    flush.within(0);
  }

  private int catchUpBytes() {
    return itemQueue.queuedBytes(Priority.RECONCILIATION) + itemQueue.queuedBytes(Priority.BULK);
  }
}
