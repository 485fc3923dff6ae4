package harbor.node.commit;

import static java.util.stream.Collectors.joining;

import harbor.node.store.Store;
import harbor.room.event.EventId;
import java.util.Set;
import java.util.TreeSet;

/** A small set of ids in one of the store's notes, which is written only when the set changes. */
public final class NotedIds {
  private final Store store;
  private final String key;
  private Set<EventId> noted = Set.of();

  public NotedIds(Store store, String key) {
    this.store = store;
    this.key = key;
  }

  /** After a start, or a failed write. */
  public Set<EventId> reload() {
    Set<EventId> ids = new TreeSet<>();
    String note = store.note(key);
    if (note != null) for (String id : note.split(" ", -1)) ids.add(EventId.parse(id));
    noted = Set.copyOf(ids);
    return ids;
  }

  public void write(Set<EventId> ids) {
    if (ids.equals(noted)) return;
    noted = Set.copyOf(ids);
    store.putNote(
        key,
        ids.isEmpty() ? null : ids.stream().sorted().map(EventId::toString).collect(joining(" ")));
  }
}
