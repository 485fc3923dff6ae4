package harbor.sync.lane;

import harbor.sync.time.Timers;

/**
 * The part of a shared channel's delay that is no queue: the path has grown longer, or its delay
 * varies. All senders slow down while the delay is above their aim, so a queue would go away. What
 * stays while this node holds back is taken to be the path's, and is forgotten as the delay falls.
 */
final class PathDelay {
  private static final double MEAN_SPAN_MILLIS = 8_000;
  private static final double WEIGHT_MAX = 0.25;

  /** Senders that keep a channel full hold its queue a little above their aim. */
  private static final double AIMS_TOLERATED = 1.5;

  private static final long PATIENCE_MILLIS = 30_000;

  /** A queue that overflows is slow to go, and to mistake it leaves the senders blind. */
  private static final long LONG_DELAY_MILLIS = 1_200;

  private static final long LONG_DELAY_PATIENCE_MILLIS = 60_000;

  /** A window of samples is this long and this full, so that its longest shows the jitter. */
  private static final long WINDOW_MILLIS = 1_000;

  private static final int WINDOW_SAMPLES = 24;

  private final Timers timers;
  private double meanMillis;
  private double deviationMillis;
  private double learntDeviationMillis;
  private double millis;
  private long windowAt;
  private int windowSamples;
  private long windowLongestMillis;
  private long notedAt = Timers.LONG_AGO;
  private long easedAt;

  PathDelay(Timers timers) {
    this.timers = timers;
    this.easedAt = timers.now();
    this.windowAt = timers.now();
  }

  long millis() {
    return (long) millis;
  }

  /**
   * @param delayMillis how much later than the quickest ever the frames now come
   * @param pressing this node sends as fast as it may, and fast enough to keep a queue standing
   */
  void note(long delayMillis, double aimMillis, boolean pressing) {
    double tolerated = millis + AIMS_TOLERATED * aimMillis;
    if (pressing || meanMillis < tolerated) easedAt = timers.now();
    double weight = Math.min(WEIGHT_MAX, timers.since(notedAt) / MEAN_SPAN_MILLIS);
    meanMillis += (delayMillis - meanMillis) * weight;
    notedAt = timers.now();
    deviationMillis += (Math.abs(delayMillis - meanMillis) - deviationMillis) * weight;
    lowerToLongestOfWindow(delayMillis);
    // The jitter has gone, and this node's own queue would take its place unseen.
    if (learntDeviationMillis > aimMillis && deviationMillis < learntDeviationMillis / 4)
      millis = 0;

    long patience = meanMillis > LONG_DELAY_MILLIS ? LONG_DELAY_PATIENCE_MILLIS : PATIENCE_MILLIS;
    if (timers.since(easedAt) < patience || delayMillis < tolerated) return;
    // A delay that has grown again may be a queue that was let grow. Added to step by step, it
    // would end in an overflow, so the whole of it is tested anew.
    millis = millis > aimMillis ? 0 : meanMillis + deviationMillis;
    learntDeviationMillis = deviationMillis;
    easedAt = timers.now();
  }

  /** A queue only adds to the delay, so the path's own is no more than what has just been seen. */
  private void lowerToLongestOfWindow(long delayMillis) {
    windowLongestMillis = Math.max(windowLongestMillis, delayMillis);
    if (++windowSamples < WINDOW_SAMPLES || timers.since(windowAt) < WINDOW_MILLIS) return;
    millis = Math.min(millis, (double) windowLongestMillis);
    windowAt = timers.now();
    windowSamples = 0;
    windowLongestMillis = 0;
  }
}
