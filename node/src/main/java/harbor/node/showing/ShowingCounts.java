package harbor.node.showing;

import harbor.node.commit.UnsignedWrite;
import harbor.node.commit.Write;
import harbor.node.store.Store;
import harbor.room.Refused;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.sync.time.BoundedMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * On how many pages and phones the last urgent announcements were shown, as this node was told.
 * Only the numbers are stored, and not who was counted. A phone's own node has one page for what it
 * has shown, and one phone once a server has counted that.
 */
final class ShowingCounts {
  private static final String NOTE = "showings";
  private static final int PINS_MAX = 16;

  static final class Count {
    int pages;
    int phones;

    /** Since this node started, so that a repeat is not counted again. */
    final Set<DeviceId> counted = new HashSet<>();
  }

  private final Store store;
  private final Consumer<Write> chores;
  private @Nullable Map<EventId, Count> counts;

  ShowingCounts(Store store, Consumer<Write> chores) {
    this.store = store;
    this.chores = chores;
  }

  /** Not to be changed. */
  Map<EventId, Count> all() {
    if (counts != null) return counts;
    Map<EventId, Count> stored = new BoundedMap<>(PINS_MAX);
    String note = store.note(NOTE);
    for (String line : note == null ? new String[0] : note.split("\n", -1)) {
      String[] fields = line.split(" ", -1);
      Count count = new Count();
      count.pages = Integer.parseInt(fields[1]);
      count.phones = Integer.parseInt(fields[2]);
      stored.put(EventId.parse(fields[0]), count);
    }
    counts = stored;
    return stored;
  }

  Count of(EventId pin) {
    return all().getOrDefault(pin, new Count());
  }

  void change(EventId pin, Consumer<Count> change, Consumer<@Nullable Refused> whenDurable) {
    Count count = of(pin);
    change.accept(count);
    all().put(pin, count);
    StringJoiner lines = new StringJoiner("\n");
    all().forEach((id, each) -> lines.add(id + " " + each.pages + " " + each.phones));
    chores.accept(new UnsignedWrite(() -> store.putNote(NOTE, lines.toString()), whenDurable));
  }
}
