package harbor.node.commit;

import harbor.node.store.Store;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Keeps a history's windows in its store, in the same commit as the talk that they released. */
public final class WindowNotes {
  /** A line for each window, {@code room time id}, and for each doubt, {@code room time}. */
  private static final String NOTE = "windows";

  private final Store store;
  private String saved = "";

  WindowNotes(Store store) {
    this.store = store;
  }

  void restore(History history) {
    String note = store.note(NOTE);
    saved = note == null ? "" : note;
    if (note == null) return;
    Map<EventId, OrderKey> starts = new TreeMap<>();
    Map<EventId, Long> doubts = new TreeMap<>();
    for (String line : note.split("\n", -1)) {
      String[] words = line.split(" ", -1);
      EventId room = EventId.parse(words[0]);
      long time = Long.parseLong(words[1]);
      if (words.length == 2) doubts.put(room, time);
      else starts.put(room, new OrderKey(time, EventId.parse(words[2])));
    }
    history.restoreWindows(starts, doubts);
  }

  public void save(History history) {
    StringJoiner lines = new StringJoiner("\n");
    history.windows().forEach((room, at) -> lines.add(room + " " + at.time() + " " + at.id()));
    history.doubtsOfLinks().forEach((room, time) -> lines.add(room + " " + time));
    String note = lines.toString();
    if (!note.equals(saved)) store.putNote(NOTE, note.isEmpty() ? null : note);
    saved = note;
  }

  public boolean isEmpty() {
    return saved.isEmpty();
  }
}
