package harbor.sync.custody;

import harbor.sync.frame.SignedIds;
import harbor.sync.lane.Lane;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;

/**
 * When the internet returns, the receipts for all that was said here come together with all that
 * was said elsewhere. People wait for the talk, so a hub's Bluetooth radio sends that first. The
 * receipts then trickle out, which leaves room for the catch-up's last repairs. {@code HallsTest}
 * needs it.
 */
final class DeferredReceipts {
  /** Whoever misses a receipt asks for it. */
  private static final int WAITING_MAX = 512;

  /** The receipts for an outage follow its backlog within this time. */
  private static final long RETURN_MILLIS = 15_000;

  /** About a fifth of a radio. */
  private static final long GAP_MILLIS = 100;

  private record Waiting(SignedIds ids, Lane lane) {}

  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
  private final Timers.Alarm next;

  DeferredReceipts(Timers timers) {
    this.next = timers.alarm(this::sendNext);
  }

  /** Returns false if the receipt need not wait. */
  boolean takes(SignedIds ids, Lane lane) {
    if (!isRepairingRush(lane) && !(lane.wasFedWithin(RETURN_MILLIS) && lane.isGivingCatchUp()))
      return false;
    if (waiting.size() < WAITING_MAX) waiting.add(new Waiting(ids, lane));
    next.within(GAP_MILLIS);
    return true;
  }

  private static boolean isRepairingRush(Lane lane) {
    return lane.isAmongStrangers() && lane.rush.isHeavy();
  }

  private void sendNext() {
    Lane lane = waiting.element().lane();
    if (!lane.isGivingCatchUp() && !isRepairingRush(lane)) {
      SignedIds ids = waiting.remove().ids();
      if (ReceiptRouter.hasRoom(lane)) ReceiptRouter.send(ids, lane);
    }
    if (!waiting.isEmpty()) next.after(GAP_MILLIS);
  }
}
