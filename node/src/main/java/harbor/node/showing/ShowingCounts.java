package harbor.node.showing;

import harbor.node.commit.UnsignedWrite;
import harbor.node.commit.Write;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.Refused;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.sync.time.BoundedMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * On how many pages and phones the last urgent announcements were shown, as this node was told.
 * Only the numbers are stored, and not who was counted. A phone's own node has one page for what it
 * has shown, and one phone once a server has counted that.
 */
final class ShowingCounts {
  private static final Note<Map<EventId, Numbers>> NOTE =
      new Note<>("showings", Numbers.CODEC.byId());
  private static final int PINS_MAX = 16;

  private record Numbers(int pages, int phones) {
    static final Codec<Numbers> CODEC =
        Codec.fields(
            " ",
            fields -> new Numbers(Integer.parseInt(fields[0]), Integer.parseInt(fields[1])),
            numbers -> List.of(numbers.pages, numbers.phones));
  }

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
    NOTE.readOr(store, Map.of())
        .forEach(
            (pin, numbers) -> {
              Count count = new Count();
              count.pages = numbers.pages;
              count.phones = numbers.phones;
              stored.put(pin, count);
            });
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
    Map<EventId, Numbers> note = new LinkedHashMap<>();
    all().forEach((id, each) -> note.put(id, new Numbers(each.pages, each.phones)));
    chores.accept(new UnsignedWrite(() -> NOTE.write(store, note), whenDurable));
  }
}
