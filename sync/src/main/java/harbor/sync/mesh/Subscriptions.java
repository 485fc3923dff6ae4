package harbor.sync.mesh;

import harbor.sync.frame.Item;
import harbor.sync.link.Demand;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.Set;

/**
 * What one peer has subscribed to. Each change bears a checksum of the whole list, so one that is
 * lost for good is noticed. A list that is not renewed lapses.
 */
final class Subscriptions {
  static final long LEASE_MILLIS = 1_800_000;

  /** Time enough for the rest of a long change, and for what is sent again. */
  static final long SETTLE_MILLIS = 15_000;

  private final Timers timers;
  private Demand demand = new Demand();

  /** The rooms that the peer has yet to confirm, since it was asked to repeat its list. */
  private final Set<Integer> doubtful = new HashSet<>();

  private int sum;
  private int doubtfulSum;
  private boolean differs;
  private long heardAt;

  Subscriptions(Timers timers) {
    this.timers = timers;
  }

  Demand demand() {
    return demand;
  }

  /** Returns the rooms that are new. */
  Set<Integer> take(Item.Subscribe change) {
    heardAt = timers.now();
    Set<Integer> named = new HashSet<>(change.readers().keySet());
    named.removeIf(room -> change.readers().getOrDefault(room, 0) == 0);
    Set<Integer> added = new HashSet<>(named);
    added.removeIf(demand::wants);
    if (Demand.checksum(named) == change.checksum()) clear();
    change.readers().forEach(this::set);
    demand.setAll(change.all());
    if (sum - doubtfulSum == change.checksum()) for (int room : Set.copyOf(doubtful)) set(room, 0);
    differs = sum != change.checksum();
    return added;
  }

  /**
   * Lets the lease run out. Returns whether to ask the peer for its whole list.
   *
   * @param isExpected the peer is a child, and so must want something
   */
  boolean review(boolean isExpected) {
    if (timers.since(heardAt) > LEASE_MILLIS && (demand.wantsAll() || sum != 0)) clear();
    if (isExpected && !differs && demand.rooms().isEmpty() && !demand.wantsAll()) {
      differs = true;
      heardAt = timers.now();
    }
    if (!differs || timers.since(heardAt) < SETTLE_MILLIS) return false;
    heardAt = timers.now();
    doubtful.addAll(demand.rooms());
    doubtfulSum = sum;
    differs = false;
    return true;
  }

  void clear() {
    demand = new Demand();
    doubtful.clear();
    sum = 0;
    doubtfulSum = 0;
    differs = false;
  }

  private void set(int room, int readers) {
    int share = Demand.checksum(Set.of(room));
    if (doubtful.remove(room)) doubtfulSum -= share;
    if (demand.readersOf(room) > 0) sum -= share;
    demand.set(room, readers);
    if (demand.readersOf(room) > 0) sum += share;
  }
}
