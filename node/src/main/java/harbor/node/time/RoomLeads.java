package harbor.node.time;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * How far each room's {@link OrderClock} is ahead of the venue time. The order marks have it, and
 * change together with that time whether or not the store commits. The store has a copy, for a
 * backup or a standby.
 */
final class RoomLeads {
  private static final Note<Long> NOTE = new Note<>("lead.", Codec.LONG);

  /** In place of its author's number, which no room has, it makes a room's id its lead's key. */
  private static final int KEY_BITS = EventId.BADGE_NUMBER_MAX + 1;

  private final Store store;
  private final OrderMarks marks;

  /** Another node may have written the store since the marks were written. */
  private final boolean sharesStore;

  private final Map<EventId, Long> leads = new HashMap<>();
  private final Set<EventId> uncopied = new LinkedHashSet<>();

  RoomLeads(Store store, OrderMarks marks, boolean sharesStore) {
    this.store = store;
    this.marks = marks;
    this.sharesStore = sharesStore;
  }

  long of(EventId room) {
    Long lead = leads.get(room);
    if (lead != null) return lead;
    // A request may name any id for its room, and must leave nothing behind if it is refused.
    if (!room.equals(EventId.VENUE) && !store.events().holds(room)) return 0;
    return leads.computeIfAbsent(room, this::load);
  }

  private long load(EventId room) {
    EventId key = keyOf(room);
    if (marks.has(key) && !sharesStore) return marks.get(key);
    return Math.max(marks.get(key), NOTE.of(room).readOr(store, 0L));
  }

  void set(EventId room, long lead) {
    leads.put(room, lead);
    marks.put(keyOf(room), lead);
    uncopied.add(room);
  }

  /** Also those of rooms that a lost store has yet to get back. */
  void changeAll(LongUnaryOperator change) {
    Map<EventId, Long> before = new HashMap<>();
    for (EventId room : rooms()) if (of(room) > 0) before.put(room, of(room));
    for (EventId key : marks.keys())
      if (key.equals(keyOf(key)) && marks.get(key) > 0)
        marks.put(key, change.applyAsLong(marks.get(key)));
    before.forEach((room, lead) -> set(room, change.applyAsLong(lead)));
  }

  List<EventId> rooms() {
    List<EventId> rooms = new ArrayList<>(List.of(EventId.VENUE));
    for (Placed creation : store.events().creations()) rooms.add(creation.id());
    return rooms;
  }

  void copyToStore(Consumer<Runnable> afterCommit) {
    if (uncopied.isEmpty()) return;
    List<EventId> rooms = new ArrayList<>(uncopied);
    for (EventId room : rooms) NOTE.of(room).write(store, of(room));
    afterCommit.accept(() -> rooms.forEach(uncopied::remove));
  }

  private static EventId keyOf(EventId room) {
    return new EventId(room.high(), room.middle(), room.low() | KEY_BITS);
  }
}
