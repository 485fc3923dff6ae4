package harbor.sync.lane;

import harbor.sync.held.SyncContext;
import harbor.sync.time.Timers;

/** A connection on Bluetooth. It takes its turns in the radio's {@link SendQueue}, at one rate. */
final class PacedSender extends ConnectionSender implements SendQueue.Flow {
  private static final int SPARSE_BYTES = 1_000;

  /** Whether the frame that is being sent counts against the rate for backfill. */
  private boolean isBackfill;

  PacedSender(Lane lane, SyncContext context) {
    super(lane, context);
  }

  @Override
  void pong(int serial, Neighbour from) {
    pacer.ageOf(serial).ifPresent(millis -> delay.calibrate(channel.measuredRoundTrip(millis)));
    super.pong(serial, from);
  }

  @Override
  boolean isOthersQueue(Neighbour from) {
    return isLeftToTheChannel() || (super.isOthersQueue(from) && !hasMuch());
  }

  /** The pacer minds only this link's own queue, and not one that several peers share. */
  private boolean isLeftToTheChannel() {
    return channel.isCrowded() && !delay.deniesQueue();
  }

  private boolean hasMuch() {
    return hasBacklog() || itemQueue.bytes() > 4 * lane.room();
  }

  @Override
  long sendQueued() {
    Priority unpaced = delay.deniesQueue() ? Priority.BULK : channel.unpaced(isSparse());
    Priority first = first();
    long dueAt = first != null ? Timers.LONG_AGO : kept.copyDueAt();
    if (!kept.isFull()) dueAt = Math.min(dueAt, itemQueue.dueAt(lane.room(), unpaced));
    long wait = waitMillis(dueAt);
    if (wait == 0 && first != null && !first.isAtLeast(unpaced)) {
      channel.queue.await(this, first);
      wait = kept.isFull() ? Timers.NEVER : waitMillis(itemQueue.dueAt(lane.room(), unpaced));
    }
    if (wait == 0) send(unpaced);
    return wait;
  }

  @Override
  public void takeTurn(Priority least) {
    if (!lane.isOpen()) return;
    // A node that only sends is shown the queue by nothing but the answers to its pings.
    if (channel.wantsSample()) lane.ping();
    if (first() != null && waitMillis(Timers.LONG_AGO) == 0) send(least);
    flush.within(0);
  }

  /** As in FQ-CoDel (RFC 8290). What has piled up must not be let go all at once. */
  private boolean isSparse() {
    int bytes = itemQueue.bytes() - itemQueue.queuedBytes(Priority.BULK) + kept.lostBytes();
    return bytes <= SPARSE_BYTES;
  }

  private void send(Priority least) {
    if (hasMuch() && !lane.link.isLossless() && !isLeftToTheChannel()) lane.pingIfDue();
    pacer.setBacklog(hasMuch() ? Long.MAX_VALUE : 0);
    isBackfill = least == Priority.BULK && first() == Priority.BULK;
    transmit(least);
  }

  @Override
  void sent(int bytesOnAir) {
    (isBackfill ? channel.backfillRate : channel.rate).sent(bytesOnAir);
    isBackfill = false;
    // A link that loses nothing holds its sender back by itself.
    if (!lane.link.isLossless()) super.sent(bytesOnAir);
  }
}
