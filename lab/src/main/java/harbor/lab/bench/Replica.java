package harbor.lab.bench;

import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.Admission;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** What is measured: the real history, with every room open, over the real store. */
final class Replica implements AutoCloseable {
  private final Store store;
  private final History history;

  Replica(Path file) {
    store = Sqlite.open(file, Sqlite.NO_QUOTA);
    history =
        new History(Conference.VENUE, store.events(), Notary.PLAIN, new History.Observer() {});
    history.directory();
  }

  /** Decodes, checks, stores and syncs. Returns the microseconds that this took for each event. */
  double takeIn(List<byte[]> events, int groupEvents) {
    long startNanos = System.nanoTime();
    for (int i = 0; i < events.size(); i++) {
      Admission admission = history.add(Event.decode(events.get(i)));
      if (admission != Admission.STORED)
        throw new IllegalStateException("an event was " + admission);
      if ((i + 1) % groupEvents == 0) store.commit();
    }
    store.commit();
    double micros = (System.nanoTime() - startNanos) / 1e3 / events.size();
    for (byte[] bytes : events) requireAccepted(Event.decode(bytes).id());
    return micros;
  }

  /** An event that waits or is rejected would be cheap for the wrong reason. */
  private void requireAccepted(EventId id) {
    Placed placed = Objects.requireNonNull(history.placed(id), "an event still waits");
    if (placed.room().equals(EventId.VENUE)) return;
    // This also opens a room that these events created, in time for the next that are measured.
    Room room = Objects.requireNonNull(history.room(placed.room()));
    Verdict verdict = room.entry(placed).verdict();
    if (verdict != Verdict.ACCEPTED) throw new IllegalStateException("an event was " + verdict);
  }

  /** As sync does at every start. */
  int listHeld() {
    int[] held = {0};
    store.events().forEachHeld((clock, id) -> held[0]++);
    return held[0];
  }

  @Override
  public void close() {
    store.close();
  }
}
