package harbor.node.time;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A copy in the store of what the {@link VenueClock} keeps among the marks, for a backup. */
final class TimeNote {
  private static final Note<List<Long>> NOTE = new Note<>("venue.time", Codec.LONG.list(" "));
  private static final List<EventId> KEYS =
      List.of(
          OrderMarks.CORRECTION,
          OrderMarks.STEADY_OFFSET,
          OrderMarks.TIME_BASIS,
          OrderMarks.LAST_VENUE_TIME,
          OrderMarks.LEADS_UNCONFIRMED,
          OrderMarks.STEADY_EPOCH);

  private final Store store;
  private final OrderMarks marks;
  private boolean stale;

  TimeNote(Store store, OrderMarks marks) {
    this.store = store;
    this.marks = marks;
  }

  /** Fills in marks that were lost. Returns whether it did. */
  boolean restore() {
    List<Long> note = marks.has(OrderMarks.TIME_BASIS) ? null : NOTE.read(store);
    if (note == null) return false;
    for (int i = 0; i < KEYS.size(); i++) marks.put(KEYS.get(i), note.get(i));
    return true;
  }

  void markStale() {
    stale = true;
  }

  /** As {@link RoomLeads#copyToStore}. */
  void copyToStore(Consumer<Runnable> afterCommit) {
    if (!stale) return;
    List<Long> values = new ArrayList<>();
    for (EventId key : KEYS) values.add(marks.get(key));
    NOTE.write(store, values);
    afterCommit.accept(() -> stale = false);
  }
}
