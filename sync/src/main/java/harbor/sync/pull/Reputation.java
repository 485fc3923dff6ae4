package harbor.sync.pull;

import harbor.sync.time.Latest;
import harbor.room.identity.DeviceId;
import harbor.sync.lane.Neighbour;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** How often each neighbour has let this node down since it last gave an event. */
final class Reputation {
  /** Anyone may lack a few. */
  private static final int EVENTS_PER_STRIKE = 8;

  private static final int EVENTS_PER_PAGE = 60;

  private final Map<DeviceId, Integer> missed = new Latest<>(64);

  void noteDelivered(Neighbour source) {
    missed.put(source.device, -2 * EVENTS_PER_STRIKE + 1);
  }

  void noteMissedEvent(Neighbour source) {
    missed.merge(source.device, 1, Integer::sum);
  }

  void noteUseless(Neighbour source) {
    missed.merge(source.device, EVENTS_PER_PAGE, Integer::sum);
  }

  /** -1 for one that has given what it named, and 0 for one that is untried. */
  int strikes(Neighbour source) {
    return missed.getOrDefault(source.device, 0) / EVENTS_PER_STRIKE;
  }

  Neighbour anyOfTheBest(List<Neighbour> peers, Random random) {
    List<Neighbour> shuffled = new ArrayList<>(peers);
    Collections.shuffle(shuffled, random);
    return Collections.min(shuffled, Comparator.comparingInt(this::strikes));
  }
}
