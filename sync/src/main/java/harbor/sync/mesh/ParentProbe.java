package harbor.sync.mesh;

import harbor.sync.lane.Lane;
import harbor.sync.time.Timers;

/**
 * Finds out whether a parent on Wi-Fi is still there. Nothing tells of a gateway's death, and
 * heartbeats would cost every idle phone air and battery. So it is pinged only on a sign that
 * something is amiss. {@code ParentProbeTest} needs it.
 */
final class ParentProbe {
  private static final long SILENCE_MILLIS = 700;
  private static final long PING_GAP_MIN_MILLIS = 250;
  private static final int PINGS = 4;

  private final Lane lane;
  private final Timers timers;
  private final Runnable onSilence;
  private final Timers.Alarm ping;
  private long beganAt = Timers.LONG_AGO;
  private int pings;

  ParentProbe(Lane lane, Timers timers, Runnable onSilence) {
    this.lane = lane;
    this.timers = timers;
    this.onSilence = onSilence;
    this.ping = timers.alarm(this::ping);
  }

  /** It should have been heard by now. */
  void suspect() {
    if (isUnanswered() || lane.silentMillis() < SILENCE_MILLIS) return;
    beganAt = timers.now();
    pings = 0;
    ping.after(0);
  }

  /** Whether it has left all the pings unanswered, and has not been heard since. */
  boolean hasFailed() {
    return pings > PINGS && isUnanswered();
  }

  private boolean isUnanswered() {
    return lane.silentMillis() > timers.since(beganAt);
  }

  private void ping() {
    if (!lane.isOpen() || !isUnanswered()) return;
    if (++pings > PINGS) {
      onSilence.run();
    } else {
      lane.ping();
      ping.after(Math.max(PING_GAP_MIN_MILLIS, lane.roundTripMillis()));
    }
  }
}
