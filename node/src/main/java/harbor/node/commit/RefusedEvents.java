package harbor.node.commit;

import harbor.room.event.EventId;
import harbor.sync.lane.Arrival;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest events that were refused as void, in memory. A chain is known to be retained only from
 * its end, one link at a time, but a catch-up brings its links in any order. Without this, each
 * would have to be fetched again, with a round trip of its own.
 */
final class RefusedEvents {
  private static final int BYTES_MAX = 1 << 20;

  private final Map<EventId, Arrival> byId = new LinkedHashMap<>();
  private final Map<EventId, EventId> byLink = new HashMap<>();
  private int bytes;

  void add(Arrival arrival) {
    if (byId.putIfAbsent(arrival.event().id(), arrival) != null) return;
    byLink.put(arrival.event().id().asLink(), arrival.event().id());
    bytes += arrival.event().bytes().length;
    while (bytes > BYTES_MAX) take(byId.keySet().iterator().next());
  }

  /** The refused talk that a link means, if there is any. */
  @Nullable EventId idOfLink(EventId link) {
    return byLink.get(link);
  }

  @Nullable Arrival take(EventId id) {
    Arrival arrival = byId.remove(id);
    byLink.remove(id.asLink(), id);
    if (arrival != null) bytes -= arrival.event().bytes().length;
    return arrival;
  }

  boolean isEmpty() {
    return byId.isEmpty();
  }
}
