package harbor.room;

import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the rooms that are in memory though nobody has opened them. A room weighs as much as its
 * state events, and the least recently used go first.
 */
final class IdleRooms {
  /** What a room takes beside its events, counted in events. */
  private static final int EMPTY_WEIGHT = 4;

  private final Map<EventId, Integer> weights = new LinkedHashMap<>();
  private long total;
  private long max = Long.MAX_VALUE;

  void limitTo(long events) {
    max = events;
  }

  void add(EventId room, int stateEvents) {
    weights.put(room, EMPTY_WEIGHT + stateEvents);
    total += EMPTY_WEIGHT + stateEvents;
  }

  /** Forgets and returns those that are over the bound. The last one that was used always stays. */
  List<EventId> evict() {
    if (total <= max) return List.of();
    List<EventId> evicted = new ArrayList<>();
    while (total > max && weights.size() > 1) {
      EventId oldest = weights.keySet().iterator().next();
      remove(oldest);
      evicted.add(oldest);
    }
    return evicted;
  }

  void use(EventId room) {
    Integer weight = weights.remove(room);
    if (weight != null) weights.put(room, weight);
  }

  /** The room has one more state event. */
  void grow(EventId room) {
    if (weights.computeIfPresent(room, (same, weight) -> weight + 1) != null) total++;
  }

  void remove(EventId room) {
    Integer weight = weights.remove(room);
    if (weight != null) total -= weight;
  }
}
