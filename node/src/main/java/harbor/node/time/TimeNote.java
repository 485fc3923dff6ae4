package harbor.node.time;

import harbor.node.store.Store;
import harbor.room.event.EventId;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;

/** A copy in the store of what the {@link VenueClock} keeps among the marks, for a backup. */
final class TimeNote {
  private static final String NOTE = "venue.time";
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
    String note = marks.has(OrderMarks.TIME_BASIS) ? null : store.note(NOTE);
    if (note == null) return false;
    String[] values = note.split(" ", -1);
    for (int i = 0; i < KEYS.size(); i++) marks.put(KEYS.get(i), Long.parseLong(values[i]));
    return true;
  }

  void markStale() {
    stale = true;
  }

  /** As {@link RoomLeads#copyToStore}. */
  void copyToStore(Consumer<Runnable> afterCommit) {
    if (!stale) return;
    StringJoiner values = new StringJoiner(" ");
    for (EventId key : KEYS) values.add(Long.toString(marks.get(key)));
    store.putNote(NOTE, values.toString());
    afterCommit.accept(() -> stale = false);
  }
}
