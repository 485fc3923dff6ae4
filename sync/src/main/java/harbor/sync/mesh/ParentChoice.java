package harbor.sync.mesh;

import harbor.sync.frame.Item;
import harbor.sync.frame.Root;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a node's parent: the peer with the best root, and among those the nearest to it.
 *
 * <p>A stand names the whole path to its root, as in BGP, so a node never chooses one of its own
 * descendants, and mends a break at once. The paths to a root that has died can only grow longer.
 * So a living root counts <i>beats</i>, like the sequence numbers of Babel, and without a new beat
 * a path is <i>feasible</i> only if it is little longer than the shortest that the node has had.
 *
 * <p>In a tree that spans a crowd, a node that still has its parent waits before it moves, and the
 * longer the deeper it is. So one node moves a whole subtree, and the others need not. The more
 * hops a shortcut saves, the sooner it is taken.
 */
final class ParentChoice {
  static final int DETOUR_MAX = 3;
  static final long BEAT_MILLIS = 10_000;

  /** A root that has restarted counts anew, so no bound may last for ever. */
  static final long BOUND_MILLIS = 120_000;

  private static final int ROUND_TRIPS_FOR_A_ROOT = 4;
  private static final int ROUND_TRIPS_FOR_A_SHORTCUT = 16;
  private static final int ROUND_TRIPS_PER_HOP = 2;
  private static final int ROOTS_REMEMBERED = 32;
  private static final int SPANNING = 1 << 30;

  /**
   * @param step the peer's name in paths
   * @param handicap how many hops longer the path counts than it is
   */
  record Offer<T>(T peer, int step, Item.Stand stand, int handicap, boolean isParent) {
    /** In half hops, so that the parent stays among equals. */
    private int cost() {
      return 2 * (stand.depth() + handicap) + (isParent ? 0 : 1);
    }

    private Source source() {
      return new Source(stand.root(), stand.path().isEmpty() ? step : stand.path().get(0));
    }
  }

  /** The wells of a network share a name, but each counts its own beats. */
  private record Source(Root root, int step) {}

  private record Bound(int beat, int depth, long atMillis) {}

  private final Timers timers;
  private final int self;
  private final Map<Source, Bound> bounds = new BoundedMap<>(ROOTS_REMEMBERED);
  private long bestRootAt;
  private long bestPathAt;

  /**
   * @param self this node's name in paths
   */
  ParentChoice(Timers timers, int self) {
    this.timers = timers;
    this.self = self;
  }

  /**
   * Returns null if the node does best as a root.
   *
   * @param own where it would stand as one
   */
  <T> @Nullable T choose(Item.Stand own, List<Offer<T>> offers, int depthMax, int roundTripMillis) {
    Offer<T> best = null;
    Offer<T> parent = null;
    for (Offer<T> offer : offers) {
      if (!outranks(offer, own) || offer.stand().depth() >= depthMax || !isFeasible(offer))
        continue;
      if (offer.isParent()) parent = offer;
      if (best == null || isBetter(offer, best)) best = offer;
    }
    if (best == null) return null;
    if (parent != null && staysWith(parent, best, roundTripMillis)) {
      best = parent;
    } else {
      bestRootAt = timers.now();
      bestPathAt = timers.now();
    }
    tighten(best);
    return best.peer();
  }

  /** Any phone makes as good a root as another, so none leaves its parent to be one. */
  private static boolean outranks(Offer<?> offer, Item.Stand own) {
    return merit(offer.stand()) > merit(own)
        || (offer.isParent() && own.root().rank() == Root.Rank.PHONE && spansAll(offer.stand()));
  }

  private boolean staysWith(Offer<?> parent, Offer<?> best, long roundTripMillis) {
    if (best.isParent() || !spansAll(parent.stand())) return false;
    int turn = ROUND_TRIPS_PER_HOP * parent.stand().depth();
    if (merit(best.stand()) > merit(parent.stand())) {
      bestPathAt = timers.now();
      return timers.since(bestRootAt) < (ROUND_TRIPS_FOR_A_ROOT + turn) * roundTripMillis;
    }
    bestRootAt = timers.now();
    long gain = (parent.cost() - best.cost() + 1L) / 2;
    int wait = ROUND_TRIPS_FOR_A_SHORTCUT + 2 * ROUND_TRIPS_PER_HOP * best.stand().depth();
    return timers.since(bestPathAt) * gain * gain < wait * roundTripMillis;
  }

  private static boolean isBetter(Offer<?> offer, Offer<?> than) {
    int lead = merit(offer.stand()) - merit(than.stand());
    return lead != 0 ? lead > 0 : offer.cost() < than.cost();
  }

  /** A tree that spans a crowd must not fall to one listener that has yet to notice the crowd. */
  private static int merit(Item.Stand stand) {
    return stand.root().merit() + (spansAll(stand) ? SPANNING : 0);
  }

  private static boolean spansAll(Item.Stand stand) {
    return stand.isInside() && stand.plan().spansAll();
  }

  /** Other trees are shallow, so the limit on depth soon ends a dead root's paths. */
  private boolean isFeasible(Offer<?> offer) {
    if (offer.stand().path().contains(self)) return false;
    Bound bound = spansAll(offer.stand()) ? boundOn(offer) : null;
    return bound == null || offer.isParent() || offer.stand().depth() <= bound.depth() + DETOUR_MAX;
  }

  private @Nullable Bound boundOn(Offer<?> offer) {
    Bound bound = bounds.get(offer.source());
    if (bound == null || timers.since(bound.atMillis()) > BOUND_MILLIS) return null;
    return (byte) (offer.stand().beat() - bound.beat()) > 0 ? null : bound;
  }

  private void tighten(Offer<?> chosen) {
    Bound bound = boundOn(chosen);
    int beat = bound == null ? chosen.stand().beat() : bound.beat();
    int depth = Math.min(chosen.stand().depth(), bound == null ? Integer.MAX_VALUE : bound.depth());
    bounds.put(chosen.source(), new Bound(beat, depth, timers.now()));
  }
}
