package harbor.node.carry;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The rooms that a phone has ceased to fetch, each with the last arrival before that. What had come
 * by then stays: its user could read it, and receipts for it took no pledges. What comes later is a
 * stranger's talk. After a rollback, make a new one.
 */
public final class FormerRooms {
  /** Each room's last arrival. */
  private static final Note<Map<EventId, Long>> NOTE =
      new Note<>("former.rooms", Codec.LONG.byId());

  private final Store store;
  private final Map<EventId, Long> lastArrivals = new TreeMap<>();

  public FormerRooms(Store store) {
    this.store = store;
    lastArrivals.putAll(NOTE.readOr(store, Map.of()));
  }

  public Set<EventId> ids() {
    return lastArrivals.keySet();
  }

  /** Part of the store's transaction. Returns whether anything has changed. */
  public boolean setTo(Set<EventId> rooms) {
    if (rooms.equals(ids())) return false;
    ids().retainAll(rooms);
    for (EventId room : rooms) lastArrivals.putIfAbsent(room, store.events().latestArrival());
    NOTE.write(store, rooms.isEmpty() ? null : lastArrivals);
    return true;
  }

  boolean cameWhileFetched(Placed placed) {
    Long last = lastArrivals.get(placed.room());
    return last != null && store.events().arrivalOf(placed.id()) <= last;
  }
}
