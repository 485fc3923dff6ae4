package harbor.node.commit;

import harbor.node.time.Clock;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.sync.lane.Arrival;
import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The latest stubs that came before their orders, in memory, so that they need not be fetched
 * twice. Sync is not told of them, and goes on looking for the events: they may be a censor's.
 */
final class EarlyStubs {
  private static final int COUNT_MAX = 2_048;
  private static final long DOUBT_GAP_MILLIS = 5_000;

  private final Map<EventId, Arrival> byId = new BoundedMap<>(COUNT_MAX);

  private final Map<EventId, Long> doubtedAt = new BoundedMap<>(COUNT_MAX);
  private final Clock clock;

  EarlyStubs(Clock clock) {
    this.clock = clock;
  }

  /** Returns whether it keeps coming with no order, so that someone else should be asked. */
  boolean add(Arrival stub) {
    EventId id = stub.event().id();
    byId.put(id, stub);
    long now = clock.steadyMillis();
    Long last = doubtedAt.putIfAbsent(id, now);
    if (last == null || now - last < DOUBT_GAP_MILLIS) return false;

    doubtedAt.put(id, now);

    return true;
  }

  boolean isEmpty() {
    return byId.isEmpty();
  }

  /** Removes and returns those that an order may be about, enrolments first. */
  List<Arrival> takeFor(Event order) {
    EventId target = order instanceof RoomEvent signed ? signed.target() : null;
    List<Arrival> found = new ArrayList<>();
    byId.forEach(
        (id, stub) -> {
          if (target == null
              || target.equals(id)
              || (stub.event() instanceof RoomEvent edit && target.equals(edit.target())))
            found.add(stub);
        });
    for (Arrival each : found) byId.remove(each.event().id());
    found.sort(Comparator.comparing(each -> each.event().kind()));
    return found;
  }
}
