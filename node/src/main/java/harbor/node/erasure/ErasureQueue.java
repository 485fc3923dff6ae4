package harbor.node.erasure;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.EventId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  static final Codec<List<Entry>> PAGE =
      Codec.<Entry>fields(
              ",",
              fields ->
                  new Entry(
                      EventId.parse(fields[0]),
                      Long.parseLong(fields[1]),
                      Boolean.parseBoolean(fields[2])),
              entry -> List.of(entry.id, entry.since, entry.isStub))
          .list(" ");

  private final Store store;
  private final Note<Integer> start;
  private final Note<List<Entry>> pages;
  private final Deque<Entry> entries = new ArrayDeque<>(0);
  private final Map<EventId, Entry> latest = new HashMap<>();

  /** How many were ever removed. */
  private int first;

  ErasureQueue(Store store, Note<Integer> start, Note<List<Entry>> pages) {
    this.start = start;
    this.pages = pages;
    this.store = store;
    Integer note = start.read(store);
    if (note == null) return;
    first = note;
    List<Entry> page;
    for (int at = first;
        (page = pageOf(at).read(store)) != null;
        at += PAGE_ENTRIES - at % PAGE_ENTRIES) {
      for (int i = at % PAGE_ENTRIES; i < page.size(); i++) remember(page.get(i));
    }
  }

  /** If the event is queued already, only this entry counts. */
  void add(Entry entry) {
    if (entry.equals(latest.get(entry.id()))) return;
    if (entries.isEmpty()) start.write(store, first);
    Note<List<Entry>> last = pageOf(first + entries.size());
    List<Entry> page = last.readOr(store, new ArrayList<>());
    page.add(entry);
    last.write(store, page);
    remember(entry);
  }

  private void remember(Entry entry) {
    entries.add(entry);
    latest.put(entry.id(), entry);
  }

  boolean wasEverUsed() {
    return first > 0 || !entries.isEmpty();
  }

  boolean anyMatch(Predicate<Entry> test) {
    return entries.stream().anyMatch(test);
  }

  @Nullable Entry peek() {
    return entries.peek();
  }

  boolean has(EventId id) {
    return latest.containsKey(id);
  }

  boolean counts(Entry entry) {
    return entry.equals(latest.get(entry.id()));
  }

  void remove() {
    Entry entry = entries.remove();
    latest.remove(entry.id(), entry);
    if ((first + 1) % PAGE_ENTRIES == 0) pageOf(first).remove(store);
    start.write(store, ++first);
  }

  void forEachStub(Consumer<EventId> action) {
    for (Entry each : entries) if (each.isStub()) action.accept(each.id());
  }

  private Note<List<Entry>> pageOf(int number) {
    return pages.of(number / PAGE_ENTRIES);
  }
}
