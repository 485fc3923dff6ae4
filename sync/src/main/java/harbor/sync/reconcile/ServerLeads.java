package harbor.sync.reconcile;

import harbor.room.identity.DeviceId;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The neighbours that call themselves servers, and have lately shown events that this node lacked.
 * It outlasts their lanes, so that a connection which is reset does not make a node look level.
 */
public final class ServerLeads {
  private static final long MEMORY_MILLIS = 60_000;

  private final Timers timers;
  private final Map<DeviceId, Long> shownAt = new BoundedMap<>(256);

  ServerLeads(Timers timers) {
    this.timers = timers;
  }

  public Set<DeviceId> recent() {
    shownAt.values().removeIf(at -> timers.since(at) > MEMORY_MILLIS);
    return new LinkedHashSet<>(shownAt.keySet());
  }

  void shownBy(Neighbour speaker) {
    if (speaker.saysServer()) shownAt.put(speaker.device, timers.now());
  }

  void madeGood(Neighbour speaker) {
    shownAt.remove(speaker.device);
  }
}
