package harbor.sync.reconcile;

import harbor.room.identity.DeviceId;
import harbor.sync.held.SyncContext;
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

  private final SyncContext context;
  private final Timers timers;
  private final Map<DeviceId, Long> shownAt = new BoundedMap<>(256);

  ServerLeads(SyncContext context) {
    this.context = context;
    this.timers = context.timers;
  }

  public Set<DeviceId> recent() {
    shownAt.values().removeIf(at -> timers.since(at) > MEMORY_MILLIS);
    return new LinkedHashSet<>(shownAt.keySet());
  }

  void shownBy(Neighbour speaker) {
    if (speaker.saysServer() || hasDialledAsGateway(speaker))
      shownAt.put(speaker.device, timers.now());
  }

  /** While it sends a backlog it sends no summary, and so may not have said what it is. */
  private boolean hasDialledAsGateway(Neighbour speaker) {
    return speaker.lane.isStream() && context.isGateway(speaker.device);
  }

  void madeGood(Neighbour speaker) {
    shownAt.remove(speaker.device);
  }
}
