package harbor.room.graph;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The events in memory that wait for a need. They are few, so plain maps will do. */
final class WaitingEvents {
  record Waiter(Event event, int key) {}

  private final NavigableMap<EventId, Waiter> byId = new TreeMap<>();
  private final Map<Integer, Set<Event>> byKey = new HashMap<>();

  WaitingEvents() {}

  WaitingEvents(WaitingEvents original) {
    original.byId.values().forEach(this::add);
  }

  void add(Waiter waiter) {
    byId.put(waiter.event().id(), waiter);
    byKey.computeIfAbsent(waiter.key(), unused -> new LinkedHashSet<>()).add(waiter.event());
  }

  @Nullable Waiter remove(EventId id) {
    Waiter waiter = byId.remove(id);
    if (waiter == null) return null;
    Set<Event> others = Objects.requireNonNull(byKey.get(waiter.key()));
    others.remove(waiter.event());
    if (others.isEmpty()) byKey.remove(waiter.key());
    return waiter;
  }

  boolean contains(EventId id) {
    return byId.containsKey(id);
  }

  List<Event> under(int key, int limit) {
    Set<Event> events = byKey.get(key);
    return events == null ? List.of() : events.stream().limit(limit).collect(Collectors.toList());
  }

  List<Integer> keys() {
    return new ArrayList<>(byKey.keySet());
  }

  List<Event> withHint(int hint) {
    if (byId.isEmpty()) return new ArrayList<>(1);
    EventId first = new EventId((long) hint << 32, 0, 0);
    EventId last = new EventId((long) hint << 32 | 0xffff_ffffL, -1, -1);
    List<Event> found = new ArrayList<>();
    for (Waiter waiter : byId.subMap(first, true, last, true).values()) found.add(waiter.event());
    return found;
  }

  void forEach(Consumer<Event> action) {
    for (Waiter waiter : byId.values()) action.accept(waiter.event());
  }
}
