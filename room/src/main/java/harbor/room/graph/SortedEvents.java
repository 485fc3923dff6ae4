package harbor.room.graph;

import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An index in one array: events sorted by a group that they belong to, then in order. */
final class SortedEvents<G extends Comparable<G>> {
  private static final OrderKey START = new OrderKey(Long.MIN_VALUE, EventId.VENUE);
  private static final OrderKey END = new OrderKey(Long.MAX_VALUE, EventId.VENUE);
  private static final Comparator<Placed> IN_ORDER = Comparator.comparing(Placed::key);
  private static final Comparator<Placed> LATEST_FIRST = IN_ORDER.reversed();

  private final Function<Placed, @Nullable G> groupOf;
  private List<Placed> events;

  /** More events, which never change, so that all copies share them. */
  private @Nullable SortedEvents<G> frozen;

  /** Most indexes are seldom read, and sorting in many at once touches far less memory. */
  private final List<Placed> unsorted = new ArrayList<>();

  /** Events for which {@code groupOf} gives null are left out. */
  SortedEvents(Function<Placed, @Nullable G> groupOf) {
    this.groupOf = groupOf;
    this.events = new ArrayList<>();
  }

  SortedEvents(SortedEvents<G> original) {
    original.settle();
    this.groupOf = original.groupOf;
    this.events = new ArrayList<>(original.events);
    this.frozen = original.frozen;
  }

  /** Copies share what it holds now, until they remove some of that. */
  void freeze() {
    frozen = new SortedEvents<>(this);
    events = new ArrayList<>();
  }

  void add(Placed placed) {
    if (groupOf.apply(placed) != null) unsorted.add(placed);
  }

  void remove(Placed placed) {
    G group = groupOf.apply(placed);
    settle();
    if (group == null) return;
    int at = countBefore(group, placed.key());
    if (at < events.size() && events.get(at).id().equals(placed.id())) {
      events.remove(at);
      return;
    }
    SortedEvents<G> shared = Objects.requireNonNull(frozen);
    unsorted.addAll(events);
    events = new ArrayList<>(shared.events);
    frozen = shared.frozen;
    remove(placed);
  }

  /** What is frozen is copied first, since others share it. */
  void replace(Placed placed) {
    G group = groupOf.apply(placed);
    if (group == null) return;
    settle();
    int at = countBefore(group, placed.key());
    if (at < events.size() && events.get(at).id().equals(placed.id())) {
      events.set(at, placed);
    } else if (frozen != null) {
      frozen = new SortedEvents<>(frozen);
      frozen.replace(placed);
    }
  }

  List<Placed> all(G group) {
    return after(group, null, Integer.MAX_VALUE);
  }

  List<Placed> after(G group, @Nullable OrderKey key, int limit) {
    settle();
    int from = countBefore(group, key == null ? START : key);
    if (from < events.size() && events.get(from).key().equals(key) && isIn(group, from)) from++;
    List<Placed> page = new ArrayList<>();
    for (int i = from; i < events.size() && page.size() < limit && isIn(group, i); i++) {
      page.add(events.get(i));
    }
    return frozen == null ? page : merged(frozen.after(group, key, limit), page, IN_ORDER, limit);
  }

  List<Placed> before(G group, @Nullable OrderKey key, int limit) {
    settle();
    int from = countBefore(group, key == null ? END : key) - 1;
    List<Placed> page = new ArrayList<>();
    for (int i = from; i >= 0 && page.size() < limit && isIn(group, i); i--) {
      page.add(events.get(i));
    }
    return frozen == null
        ? page
        : merged(frozen.before(group, key, limit), page, LATEST_FIRST, limit);
  }

  private static List<Placed> merged(
      List<Placed> some, List<Placed> more, Comparator<Placed> order, int limit) {
    if (more.isEmpty()) return some;
    some.addAll(more);
    some.sort(order);
    if (some.size() > limit) some.subList(limit, some.size()).clear();
    return some;
  }

  private void settle() {
    // Many threads may read a frozen index, so this must not write to one.
    if (unsorted.isEmpty()) return;
    for (Placed placed : unsorted) {
      events.add(countBefore(Objects.requireNonNull(groupOf.apply(placed)), placed.key()), placed);
    }
    unsorted.clear();
  }

  private boolean isIn(G group, int index) {
    return group.equals(groupOf.apply(events.get(index)));
  }

  private int countBefore(G group, OrderKey key) {
    int low = 0;
    int high = events.size();
    // Most events arrive in order, so the first probe is at the end.
    for (int probe = high - 1; low < high; probe = (low + high) >>> 1) {
      Placed there = events.get(probe);
      int sign = Objects.requireNonNull(groupOf.apply(there)).compareTo(group);
      if (sign < 0 || sign == 0 && there.key().compareTo(key) < 0) low = probe + 1;
      else high = probe;
    }
    return low;
  }
}
