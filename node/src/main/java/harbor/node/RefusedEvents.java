package harbor.node;

import harbor.room.event.EventId;
import harbor.sync.lane.Arrival;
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
  private int bytes;

  void add(Arrival arrival) {
    if (byId.putIfAbsent(arrival.event().id(), arrival) != null) return;
    bytes += arrival.event().bytes().length;
    while (bytes > BYTES_MAX) take(byId.keySet().iterator().next());
  }

  @Nullable Arrival take(EventId id) {
    Arrival arrival = byId.remove(id);
    if (arrival != null) bytes -= arrival.event().bytes().length;
    return arrival;
  }

  boolean isEmpty() {
    return byId.isEmpty();
  }
}
