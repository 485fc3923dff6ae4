package harbor.node.erasure;

import harbor.node.store.Store;
import harbor.room.event.EventId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The events that the {@link Eraser} has yet to deal with, the oldest first. They are kept in pages
 * among the store's notes, so that a change writes one small row however many there are.
 */
final class ErasureQueue {
  private static final int PAGE_ENTRIES = 16;

  /**
   * @param since by the {@link ErasureClock}
   */
  record Entry(EventId id, long since, boolean isStub) {}

  private final Store store;
  private final String name;
  private final Deque<Entry> entries = new ArrayDeque<>(0);
  private final Map<EventId, Entry> latest = new HashMap<>();

  /** How many were ever removed. */
  private int first;

  ErasureQueue(Store store, String name) {
    this.name = name;
    this.store = store;
    String note = store.note(name);
    if (note == null) return;
    first = Integer.parseInt(note);
    String page;
    for (int at = first;
        (page = store.note(pageOf(at))) != null;
        at += PAGE_ENTRIES - at % PAGE_ENTRIES) {
      String[] texts = page.split(" ", -1);
      for (int i = at % PAGE_ENTRIES; i < texts.length; i++) {
        String[] fields = texts[i].split(",", -1);
        remember(
            new Entry(
                EventId.parse(fields[0]),
                Long.parseLong(fields[1]),
                Boolean.parseBoolean(fields[2])));
      }
    }
  }

  /** If the event is queued already, only this entry counts. */
  void add(Entry entry) {
    if (entry.equals(latest.get(entry.id()))) return;
    if (entries.isEmpty()) store.putNote(name, Integer.toString(first));
    String key = pageOf(first + entries.size());
    String page = store.note(key);
    String text = entry.id() + "," + entry.since() + "," + entry.isStub();
    store.putNote(key, page == null ? text : page + " " + text);
    remember(entry);
  }

  private void remember(Entry entry) {
    entries.add(entry);
    latest.put(entry.id(), entry);
  }

  boolean wasEverUsed() {
    return first > 0 || !entries.isEmpty();
  }

  @Nullable Entry peek() {
    return entries.peek();
  }

  boolean counts(Entry entry) {
    return entry.equals(latest.get(entry.id()));
  }

  void remove() {
    Entry entry = entries.remove();
    latest.remove(entry.id(), entry);
    if ((first + 1) % PAGE_ENTRIES == 0) store.putNote(pageOf(first), null);
    store.putNote(name, Integer.toString(++first));
  }

  void forEachStub(Consumer<EventId> action) {
    for (Entry each : entries) if (each.isStub()) action.accept(each.id());
  }

  private String pageOf(int number) {
    return name + "." + number / PAGE_ENTRIES;
  }
}
