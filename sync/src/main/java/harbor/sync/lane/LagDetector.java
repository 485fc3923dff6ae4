package harbor.sync.lane;

import harbor.sync.time.Timers;

/**
 * Notices a connection whose frames keep coming seconds late. At the very edge of its range a radio
 * repeats each frame dozens of times, and the connection neither ends nor is of use. {@code
 * LaggingParentTest} needs it.
 */
final class LagDetector {
  private static final long LATE_MILLIS = 2_500;

  /** A burst's queue has drained sooner. */
  private static final long LASTING_MILLIS = 8_000;

  private static final long SPELL_GAP_MILLIS = 30_000;
  private static final long MEMORY_MILLIS = 120_000;

  private final Timers timers;
  private long lateSince;
  private long lateAt = Timers.LONG_AGO;
  private long laggedAt = Timers.LONG_AGO;

  LagDetector(Timers timers) {
    this.timers = timers;
  }

  /** A frame has come so much later than usual. */
  void note(long millis) {
    if (millis < LATE_MILLIS) return;
    if (timers.since(lateAt) > SPELL_GAP_MILLIS) lateSince = timers.now();
    lateAt = timers.now();
    if (timers.since(lateSince) > LASTING_MILLIS) laggedAt = timers.now();
  }

  boolean isLagging() {
    return timers.since(laggedAt) < MEMORY_MILLIS;
  }
}
