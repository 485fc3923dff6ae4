package harbor.sync.pull;

import harbor.room.identity.DeviceId;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Ranks neighbours as sources: first those that have given what they named, then the untried, and
 * then the others in turn. No failure counts for more than another, or an honest relay whose keeper
 * had left would never be asked again.
 */
final class Reputation {
  private static final long DOUBT_MILLIS = 60_000;

  private final Timers timers;
  private final Map<DeviceId, Long> failedAt = new BoundedMap<>(64);

  Reputation(Timers timers) {
    this.timers = timers;
  }

  void noteDelivered(Neighbour source) {
    failedAt.put(source.device, Timers.LONG_AGO - 1);
  }

  void noteUseless(Neighbour source) {
    failedAt.put(source.device, timers.now());
  }

  /** The lower, the better. */
  long rank(Neighbour source) {
    return failedAt.getOrDefault(source.device, Timers.LONG_AGO);
  }

  boolean isDoubted(Neighbour source) {
    return timers.since(rank(source)) < DOUBT_MILLIS;
  }

  Neighbour anyOfTheBest(List<Neighbour> peers, Random random) {
    List<Neighbour> shuffled = new ArrayList<>(peers);
    Collections.shuffle(shuffled, random);
    return Collections.min(shuffled, Comparator.comparingLong(this::rank));
  }
}
