package harbor.matrix.feed;

import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Those who listen for news, found by their user or by a room that they have joined. */
final class SubscriberIndex<T> {
  private record Interest(UserId user, List<EventId> rooms) {}

  private final Map<T, Interest> interests = new LinkedHashMap<>();
  private final Map<UserId, Set<T>> byUser = new HashMap<>();
  private final Map<EventId, Set<T>> byRoom = new HashMap<>();

  void add(T listener, UserId user, List<EventId> rooms) {
    remove(listener);
    interests.put(listener, new Interest(user, rooms));
    byUser.computeIfAbsent(user, same -> new LinkedHashSet<>(2)).add(listener);
    for (EventId room : rooms)
      byRoom.computeIfAbsent(room, same -> new LinkedHashSet<>()).add(listener);
  }

  void remove(T listener) {
    Interest interest = interests.remove(listener);
    if (interest == null) return;
    unlist(byUser, interest.user(), listener);
    for (EventId room : interest.rooms()) unlist(byRoom, room, listener);
  }

  private <K> void unlist(Map<K, Set<T>> index, K key, T listener) {
    index.computeIfPresent(key, (same, all) -> all.remove(listener) && all.isEmpty() ? null : all);
  }

  // These three are views, which a change of the audience changes.

  Set<T> all() {
    return interests.keySet();
  }

  Set<T> of(UserId user) {
    return byUser.getOrDefault(user, Set.of());
  }

  Set<T> in(EventId room) {
    return byRoom.getOrDefault(room, Set.of());
  }
}
