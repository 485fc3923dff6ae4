package harbor.node.carry;

import static java.util.stream.Collectors.joining;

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
  /** It has a line for each room: {@code id arrival}. */
  private static final String NOTE = "former.rooms";

  private final Store store;
  private final Map<EventId, Long> lastArrivals = new TreeMap<>();

  public FormerRooms(Store store) {
    this.store = store;
    String note = store.note(NOTE);
    if (note == null) return;
    for (String line : note.split("\n", -1)) {
      String[] words = line.split(" ", -1);
      lastArrivals.put(EventId.parse(words[0]), Long.parseLong(words[1]));
    }
  }

  public Set<EventId> ids() {
    return lastArrivals.keySet();
  }

  /** Part of the store's transaction. Returns whether anything has changed. */
  public boolean setTo(Set<EventId> rooms) {
    if (rooms.equals(ids())) return false;
    ids().retainAll(rooms);
    for (EventId room : rooms) lastArrivals.putIfAbsent(room, store.events().latestArrival());
    String lines = ids().stream().map(id -> id + " " + lastArrivals.get(id)).collect(joining("\n"));
    store.putNote(NOTE, rooms.isEmpty() ? null : lines);
    return true;
  }

  boolean cameWhileFetched(Placed placed) {
    Long last = lastArrivals.get(placed.room());
    return last != null && store.events().arrivalOf(placed.id()) <= last;
  }
}
