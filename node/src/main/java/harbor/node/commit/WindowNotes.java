package harbor.node.commit;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps a history's windows in its store, in the same commit as the talk that they released. */
public final class WindowNotes {
  /** A window's start, or with no id the time of a doubt. */
  private record Line(EventId room, long time, @Nullable EventId id) {
    static final Codec<Line> CODEC =
        Codec.fields(
            " ",
            fields ->
                new Line(
                    EventId.parse(fields[0]),
                    Long.parseLong(fields[1]),
                    fields.length == 2 ? null : EventId.parse(fields[2])),
            line ->
                line.id == null
                    ? List.of(line.room, line.time)
                    : List.of(line.room, line.time, line.id));
  }

  private static final Note<List<Line>> NOTE = new Note<>("windows", Line.CODEC.list("\n"));

  private final Store store;
  private List<Line> saved = List.of();

  WindowNotes(Store store) {
    this.store = store;
  }

  void restore(History history) {
    saved = NOTE.readOr(store, List.of());
    if (saved.isEmpty()) return;
    Map<EventId, OrderKey> starts = new TreeMap<>();
    Map<EventId, Long> doubts = new TreeMap<>();
    for (Line line : saved) {
      if (line.id == null) doubts.put(line.room, line.time);
      else starts.put(line.room, new OrderKey(line.time, line.id));
    }
    history.restoreWindows(starts, doubts);
  }

  public void save(History history) {
    List<Line> lines = new ArrayList<>();
    history.windows().forEach((room, at) -> lines.add(new Line(room, at.time(), at.id())));
    history.doubtsOfLinks().forEach((room, time) -> lines.add(new Line(room, time, null)));
    if (!lines.equals(saved)) NOTE.write(store, lines.isEmpty() ? null : lines);
    saved = lines;
  }

  public boolean isEmpty() {
    return saved.isEmpty();
  }
}
