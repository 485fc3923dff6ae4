package harbor.room.state;

import static harbor.room.graph.IdNumbers.NONE;

import harbor.room.event.EventId;
import harbor.room.graph.IdNumbers;
import harbor.room.graph.PagedInts;
import harbor.room.graph.SparseBits;
import java.util.ArrayList;
import java.util.List;

/**
 * For each absent event of an overdrawn badge, the events that were judged without it. If it comes
 * to be retained, only those are judged again. State events are not listed: they are all in memory.
 */
public final class Dependents {
  private final IdNumbers numbers;
  private SparseBits listed = new SparseBits();

  // Linked lists. An entry is a dependent's number, and then the index of the next entry.
  private PagedInts firstEntries = new PagedInts();
  private PagedInts entries = new PagedInts();
  private int end = 1;

  public Dependents(IdNumbers numbers) {
    this.numbers = numbers;
  }

  /** Only the first call for an event counts, since no id turns absent without a {@link #clear}. */
  void add(EventId dependent, List<EventId> absent) {
    int number = numbers.add(dependent);
    if (!listed.add(number)) return;
    for (EventId id : absent) {
      int key = numbers.add(id);
      entries.set(end, number);
      entries.set(end + 1, firstEntries.get(key));
      firstEntries.set(key, end);
      end += 2;
    }
  }

  public List<EventId> of(EventId absent) {
    List<EventId> ids = new ArrayList<>();
    for (int at = firstEntries.get(numbers.find(absent)); at != NONE; at = entries.get(at + 1))
      ids.add(numbers.idOf(entries.get(at)));
    return ids;
  }

  /** For when more ids have become void, and every room is judged again. */
  public void clear() {
    listed = new SparseBits();
    firstEntries = new PagedInts();
    entries = new PagedInts();
    end = 1;
  }
}
