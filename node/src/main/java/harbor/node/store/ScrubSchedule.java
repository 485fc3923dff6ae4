package harbor.node.store;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces the {@linkplain Store#scrub checks of a store's rows}. A server finishes each round within
 * five minutes, however large its store is. A phone takes a step a second, and never wakes for one:
 * while it sleeps it gives no answers either.
 */
public final class ScrubSchedule {
  private static final Logger LOG = LoggerFactory.getLogger(ScrubSchedule.class);

  /** This leaves a minute for a store that grows meanwhile, and for long turns of the node. */
  private static final long ROUND_MILLIS = 240_000;

  private static final long PAUSE_MILLIS_MAX = 1_000;

  /** A step takes a few milliseconds, so what a long turn has put off is made up in parts. */
  private static final int STEPS_AT_ONCE_MAX = 16;

  private final Store store;
  private final boolean isServer;
  private double dueMillis;

  public ScrubSchedule(Store store, boolean isServer, long nowMillis) {
    this.store = store;
    this.isServer = isServer;
    this.dueMillis = (double) (nowMillis + PAUSE_MILLIS_MAX);
  }

  /** Takes the steps that are due. Returns when the node must wake for the next. */
  public long run(long nowMillis) {
    try {
      if (nowMillis >= dueMillis) takeSteps(nowMillis);
    } catch (StorageException failure) {
      if (failure.isFatal()) throw failure;
      LOG.debug("cannot check the store: {}", failure.getMessage());
      dueMillis = (double) (nowMillis + PAUSE_MILLIS_MAX);
    }
    return isServer ? (long) Math.ceil(dueMillis) : Long.MAX_VALUE;
  }

  private void takeSteps(long nowMillis) {
    long steps = isServer ? store.scrubStepsPerRound() : 0;
    double pauseMillis = Math.min(PAUSE_MILLIS_MAX, (double) ROUND_MILLIS / Math.max(1, steps));
    dueMillis = Math.max(dueMillis, (double) (nowMillis - (isServer ? ROUND_MILLIS : 0)));
    for (int i = 0; i < STEPS_AT_ONCE_MAX && nowMillis >= dueMillis; i++) {
      store.scrub();
      dueMillis += pauseMillis;
    }
  }
}
