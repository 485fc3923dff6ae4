package harbor.sync.lane;

import harbor.sync.frame.Item;
import harbor.sync.time.Timers;
import org.jspecify.annotations.Nullable;

/** How long one peer's frames wait for the air, and how that compares with the other peers'. */
final class PeerDelay {
  /** A channel is kept full for minutes, which must not pass for drift. */
  private static final double DRIFT = 0.000_2;

  private static final long STUCK_MILLIS = 180_000;
  private static final double DENIAL_SPAN_MILLIS = 3_000;
  private static final double DENIAL_WEIGHT_MAX = 0.2;
  private static final double DENIALS_MIN = 0.7;

  private final Timers timers;
  private @Nullable OneWayDelay clock;
  private boolean calibrated;

  /** Of the frames that came while the others showed a queue, the share that did not. */
  private double denials;

  private long comparedAt = Timers.LONG_AGO;

  PeerDelay(Timers timers) {
    this.timers = timers;
  }

  /** Returns how much later than usual its frame has come. */
  long read(Item.Pulse pulse) {
    if (clock == null) clock = new OneWayDelay(timers, DRIFT, STUCK_MILLIS, pulse.tick());
    clock.read(pulse.tick());
    return clock.queueMillis();
  }

  /** A connection that is made on a full channel would take that queue for the peer's distance. */
  void calibrate(long queueMillis) {
    if (clock == null || calibrated) return;
    calibrated = true;
    clock.assumeQueue(queueMillis);
  }

  void compare(long ownMillis, long majorityMillis, double aimMillis) {
    double weight = Math.min(DENIAL_WEIGHT_MAX, timers.since(comparedAt) / DENIAL_SPAN_MILLIS);
    comparedAt = timers.now();
    if (Math.max(ownMillis, majorityMillis) > 2 * aimMillis)
      denials += ((ownMillis < majorityMillis / 4 ? 1 : 0) - denials) * weight;
  }

  /**
   * Whether the queue that most peers show is not on the way to this one. Then it stands in other
   * air, or the others lie, and either way the radio's rate is not for it.
   */
  boolean deniesQueue() {
    return denials > DENIALS_MIN;
  }
}
