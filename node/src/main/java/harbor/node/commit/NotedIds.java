package harbor.node.commit;

import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A small set of ids in one of the store's notes, which is written only when the set changes. */
public final class NotedIds {
  private final Store store;
  private final Note<List<EventId>> note;
  private Set<EventId> noted = Set.of();

  public NotedIds(Store store, Note<List<EventId>> note) {
    this.store = store;
    this.note = note;
  }

  /** After a start, or a failed write. */
  public Set<EventId> reload() {
    Set<EventId> ids = new TreeSet<>(note.readOr(store, List.of()));
    noted = Set.copyOf(ids);
    return ids;
  }

  public void write(Set<EventId> ids) {
    if (ids.equals(noted)) return;
    noted = Set.copyOf(ids);
    note.write(store, ids.isEmpty() ? null : new ArrayList<>(new TreeSet<>(ids)));
  }
}
