package harbor.sync.reconcile;

import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.time.Timers;
import java.util.function.IntSupplier;

/**
 * The wait before a sweep. On a broadcast lane many notice one difference at once, and the events
 * that one asks for serve all. So speakers go first, and the rest after a random wait, which starts
 * anew when another is heard to ask the same, and for as long as catch-up flows briskly. {@code
 * StrangerTest} needs it.
 */
final class SweepSuppression {
  /** Anyone can ask, and then leave it at that. */
  private static final int DEFERRALS_MAX = 2;

  private static final int FEW = 3;
  private static final int ROUND_TRIPS_TO_FLOW = 6;

  /** A quarter of what one radio can send. Less may come from a stranger who doles events out. */
  private static final int BRISK_PER_SECOND = 12;

  private static final int SLOW_RADIO_FACTOR = 5;

  private final Lane lane;
  private final SyncContext context;
  private final IntSupplier lead;
  private final Runnable then;
  private final Timers.Alarm alarm;
  private final long beganAt;
  private final int heldAtFirst;
  private long deferredAt = Timers.LONG_AGO;
  private int deferrals;

  /**
   * @param lead by how many events the source is ahead of this node
   */
  SweepSuppression(Lane lane, SyncContext context, IntSupplier lead, Runnable then) {
    this.lead = lead;
    this.lane = lane;
    this.context = context;
    this.then = then;
    this.beganAt = context.timers.now();
    this.heldAtFirst = context.held.size();
    this.alarm = context.timers.alarm(this::come);
    alarm.after(waitMillis());
  }

  /** Whether it has given way to another's catch-up. */
  boolean hasWaited() {
    return deferredAt != Timers.LONG_AGO;
  }

  /** Several ask at once, which is all one round. */
  void giveWay() {
    if (alarm.isSet() && context.timers.since(deferredAt) > lane.bulkRoundTripMillis()) defer();
  }

  /** Waits until the events that another has asked for must have begun to come. */
  boolean defer() {
    if (deferrals++ >= DEFERRALS_MAX) return false;
    deferredAt = context.timers.now();
    alarm.after(lane.bulkRoundTripMillis() * 5L / 2 + waitMillis());
    return true;
  }

  void cancel() {
    alarm.cancel();
  }

  private void come() {
    if (isServedByAnother()) {
      deferredAt = context.timers.now();
      alarm.after(lane.bulkRoundTripMillis() / 2 + waitMillis());
    } else if (lane.isNewcomerInAHurry()) {
      // Its parcels would stand in front of the first pages.
      alarm.after(lane.bulkRoundTripMillis());
    } else if (!lane.holdsBack(alarm)) {
      then.run();
    }
  }

  private boolean isServedByAnother() {
    if (!lane.isBroadcast() || !lane.isBusy()) return false;
    long flowMillis =
        context.timers.since(beganAt) - (long) ROUND_TRIPS_TO_FLOW * lane.bulkRoundTripMillis();
    long gained =
        (long) (context.held.size() - heldAtFirst) * (lane.isSlow() ? SLOW_RADIO_FACTOR : 1);
    return (hasWaited()
            || context.held.hasJustCaughtUp()
            || (!lane.isSpeaker() && lane.neighbourTable.size() > FEW))
        && 1_000 * gained >= BRISK_PER_SECOND * flowMillis;
  }

  /** A question is small, so a few of those who are behind may as well ask. */
  private long waitMillis() {
    return lane.isSpeaker() ? 0 : lane.bulkTurnMillis() / (lead.getAsInt() > 0 ? 2 : 1);
  }
}
