package harbor.sync;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Range;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Events that have come and are not stored yet. */
final class ArrivalQueue {
  /** A megabyte of orphans can wait for one enrolment, and each has a signature to check. */
  private static final int ADOPTED_AT_ONCE = 256;

  final Orphans orphans;
  private final Set<DeviceId> adopting = new LinkedHashSet<>();
  private final Map<EventId, Arrival> fresh = new LinkedHashMap<>();
  private final Map<Integer, Event> freshByHint = new HashMap<>();

  ArrivalQueue(SyncContext context) {
    orphans = new Orphans(context);
  }

  void add(Arrival arrival) {
    fresh.putIfAbsent(arrival.event().id(), arrival);
    freshByHint.put(arrival.event().id().hint(), arrival.event());
  }

  List<Arrival> take() {
    if (fresh.isEmpty()) return List.of();
    List<Arrival> taken = new ArrayList<>(fresh.values());
    fresh.clear();
    freshByHint.clear();
    adopt();
    return taken;
  }

  int size() {
    return fresh.size();
  }

  boolean isEmpty() {
    return fresh.isEmpty();
  }

  boolean hasAnyIn(Range range) {
    return fresh.values().stream()
        .map(Arrival::event)
        .anyMatch(event -> range.contains(Range.positionOf(event.clock(), event.id().hint())));
  }

  @Nullable Event withHint(int hint) {
    Event event = fresh.isEmpty() ? null : freshByHint.get(hint);
    return event != null ? event : orphans.withHint(hint);
  }

  void enrolled(DeviceId device) {
    orphans.endSearch(device);
    adopting.add(device);
    adopt();
  }

  private void adopt() {
    while (!adopting.isEmpty() && fresh.size() < ADOPTED_AT_ONCE) {
      DeviceId device = adopting.iterator().next();
      int room = ADOPTED_AT_ONCE - fresh.size();
      List<Arrival> adopted = orphans.adopt(device, room);
      adopted.forEach(this::add);
      if (adopted.size() < room) adopting.remove(device);
    }
  }
}
