package harbor.sync.pull;

import harbor.room.identity.DeviceId;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import java.util.Map;

/**
 * The stored events that a relay has given in place of those that another node named. Two events
 * may share a hint, and only the asker can tell that it got the wrong one: it hears the hint named
 * anew, and asks again.
 */
final class StandIns {
  private static final int REMEMBERED_MAX = 4_096;

  private record Given(DeviceId to, int hint) {}

  /** For each, whether it has been named to that neighbour since. */
  private final Map<Given, Boolean> given = new BoundedMap<>(REMEMBERED_MAX);

  void noteGiven(int hint, Neighbour to) {
    given.putIfAbsent(new Given(to.device, hint), false);
  }

  void noteNamed(int hint, Neighbour to) {
    if (!given.isEmpty()) given.replace(new Given(to.device, hint), true);
  }

  /** True only once, since the source may hold both events, and give the wrong one first too. */
  boolean takeRejection(int hint, Neighbour asker) {
    return given.remove(new Given(asker.device, hint), true);
  }
}
