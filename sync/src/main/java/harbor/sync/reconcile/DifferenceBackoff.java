package harbor.sync.reconcile;

import harbor.room.identity.DeviceId;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * Differences that looking into has not ended, as where one side refuses what the other holds. Each
 * is looked into at ever longer gaps. It is known by the sum of the hints that make it, which no
 * other event, range or salt changes. {@code StalemateTest} needs it.
 */
final class DifferenceBackoff {
  private static final long EAGER_MILLIS = 60_000;
  private static final long GAP_MAX_MILLIS = 300_000;

  private record Difference(DeviceId speaker, int hintSum) {}

  private record Looks(long firstAt, long lastAt) {}

  private final Timers timers;
  private final Map<Difference, Looks> known = new BoundedMap<>(64);

  DifferenceBackoff(Timers timers) {
    this.timers = timers;
  }

  /** If so, it counts as looked into. */
  boolean isWorthALook(DeviceId speaker, int hintSum) {
    Difference difference = new Difference(speaker, hintSum);
    Looks looks = known.getOrDefault(difference, new Looks(timers.now(), timers.now()));
    long gap = Math.min(GAP_MAX_MILLIS, looks.lastAt() - looks.firstAt() - EAGER_MILLIS);
    if (timers.since(looks.lastAt()) < gap) return false;
    known.put(difference, new Looks(looks.firstAt(), timers.now()));
    return true;
  }
}
