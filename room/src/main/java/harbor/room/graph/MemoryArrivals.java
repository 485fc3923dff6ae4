package harbor.room.graph;

import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Keeps no number but the latest, to save memory, and finds the others by counting back. */
final class MemoryArrivals {
  /** The earlier events, which copies share. */
  private List<Placed> frozen = List.of();

  private final List<Placed> recent = new ArrayList<>();

  /** The indexes of those that are no longer held, and still count for the numbers. */
  private final BitSet gone = new BitSet(0);

  private long latest = ArrivalOrder.START;

  MemoryArrivals() {}

  MemoryArrivals(MemoryArrivals original) {
    frozen = original.frozen;
    recent.addAll(original.recent);
    gone.or(original.gone);
    latest = original.latest;
  }

  void freeze() {
    List<Placed> all = new ArrayList<>(frozen);
    all.addAll(recent);
    frozen = all;
    recent.clear();
  }

  void add(Placed event) {
    recent.add(event);
    latest += ArrivalOrder.step(event.id());
  }

  void removeLatest() {
    latest -= ArrivalOrder.step(recent.remove(recent.size() - 1).id());
  }

  /** Returns what {@link #restore} takes. */
  BitSet remove(Set<EventId> ids) {
    BitSet removed = new BitSet();
    for (int i = 0; i < size(); i++) removed.set(i, !gone.get(i) && ids.contains(get(i).id()));
    gone.or(removed);
    return removed;
  }

  void restore(BitSet removed) {
    gone.andNot(removed);
  }

  long latest() {
    return latest;
  }

  boolean has(long number) {
    long at = latest;
    for (int i = size() - 1; i >= 0 && at > number; i--) at -= ArrivalOrder.step(get(i).id());
    return at == number;
  }

  long of(EventId id) {
    long at = latest;
    for (int i = size() - 1; i >= 0 && (gone.get(i) || !get(i).id().equals(id)); i--)
      at -= ArrivalOrder.step(get(i).id());
    return at;
  }

  List<EventId> after(EventId room, long number, int limit) {
    List<EventId> ids = new ArrayList<>();
    long at = latest;
    for (int i = size() - 1; i >= 0 && at > number; i--) {
      if (!gone.get(i) && get(i).room().equals(room)) ids.add(get(i).id());
      at -= ArrivalOrder.step(get(i).id());
    }
    Collections.reverse(ids);
    return ids.subList(0, Math.min(limit, ids.size()));
  }

  List<Placed> after(long number, int limit) {
    int first = size();
    for (long at = latest; first > 0 && at > number; ) at -= ArrivalOrder.step(get(--first).id());
    List<Placed> found = new ArrayList<>();
    for (int i = first; i < size() && found.size() < limit; i++)
      if (!gone.get(i)) found.add(get(i));
    return found;
  }

  private int size() {
    return frozen.size() + recent.size();
  }

  private Placed get(int index) {
    return index < frozen.size() ? frozen.get(index) : recent.get(index - frozen.size());
  }
}
