package harbor.sync.mesh;

import harbor.sync.frame.Item;
import harbor.sync.link.Demand;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps one peer's {@link Subscriptions} equal to what this node wants of it, by sending changes. A
 * new room is told at once. All else can wait, and so shares an item.
 */
final class Subscriber {
  private static final long LAZY_MILLIS = 5_000;

  private final Timers timers;
  private final long renewalMillis;
  private final int roomsPerItem;
  private final Consumer<Supplier<List<Item>>> send;
  private final Demand told = new Demand();
  private boolean toldAll;
  private boolean isDoubted;
  private long toldAt = Timers.LONG_AGO;
  private long repeatedAt = Timers.LONG_AGO;
  private long repeatGapMillis = LAZY_MILLIS;

  /**
   * @param send makes the item anew for each sending, so that a repeat is never stale
   */
  Subscriber(
      Timers timers, long renewalMillis, int roomsPerItem, Consumer<Supplier<List<Item>>> send) {
    this.timers = timers;
    this.roomsPerItem = roomsPerItem;
    this.send = send;
    this.renewalMillis = renewalMillis;
  }

  /** The peer's list is not what it was told. It is repeated, ever more rarely. */
  void doubt() {
    isDoubted = true;
  }

  /** Has the next call of {@link #want} say something, if only the checksum. */
  void renew() {
    toldAt = Timers.LONG_AGO;
  }

  /**
   * @param renews the list matters enough to be kept from lapsing
   */
  void want(Demand wanted, boolean renews) {
    boolean repeats = isDoubted && timers.since(repeatedAt) >= repeatGapMillis;
    boolean isUrgent = wanted.wantsAll() != toldAll || !told.rooms().containsAll(wanted.rooms());
    if (!repeats && !isUrgent && timers.since(toldAt) < LAZY_MILLIS) return;
    List<Integer> changed = adopt(wanted);
    boolean expires = renews && timers.since(toldAt) >= renewalMillis;
    if (changed.isEmpty() && toldAll == wanted.wantsAll() && !repeats && !expires) return;
    toldAll = wanted.wantsAll();
    if (repeats) {
      isDoubted = false;
      repeatedAt = timers.now();
      repeatGapMillis = Math.min(2 * repeatGapMillis, Subscriptions.LEASE_MILLIS / 6);
    }
    boolean wholeIsShorter = told.rooms().size() <= Math.min(changed.size(), roomsPerItem);
    tell(repeats || wholeIsShorter ? List.copyOf(told.rooms()) : changed);
  }

  /** Returns the rooms that have changed. Small changes of a count are left out. */
  private List<Integer> adopt(Demand wanted) {
    List<Integer> changed = new ArrayList<>(told.rooms());
    changed.removeIf(wanted.rooms()::contains);
    for (int room : wanted.rooms()) {
      int before = told.readersOf(room);
      if (before == 0 || Math.abs(wanted.readersOf(room) - before) > 1 + before / 4)
        changed.add(room);
    }
    for (int room : changed) told.set(room, wanted.readersOf(room));
    return changed;
  }

  private void tell(List<Integer> rooms) {
    toldAt = timers.now();
    for (int at = 0; at == 0 || at < rooms.size(); at += roomsPerItem) {
      List<Integer> some = rooms.subList(at, Math.min(rooms.size(), at + roomsPerItem));
      send.accept(() -> List.of(itemFor(some)));
    }
  }

  private Item itemFor(List<Integer> rooms) {
    Map<Integer, Integer> readers = new LinkedHashMap<>();
    for (int room : rooms) readers.put(room, told.readersOf(room));
    return new Item.Subscribe(readers, toldAll, Demand.checksum(told.rooms()));
  }
}
