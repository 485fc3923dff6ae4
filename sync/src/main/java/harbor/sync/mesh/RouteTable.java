package harbor.sync.mesh;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For each root of a mesh, the peer that is nearest to it. Taken over all nodes, these choices make
 * a tree of shortest paths from each root, as in DVMRP.
 *
 * <p>The roots are the nodes with the lowest names: in a small mesh, all. So every node comes to
 * keep the same ones, and each tree spans the mesh, however large that is. {@code LinksTest} needs
 * it.
 */
final class RouteTable {
  static final int ROOTS_MAX = 128;

  /**
   * When a root has gone, its neighbours turn to routes that lead back to themselves, and would
   * count up to infinity. So for a while a route may grow only so much, and is otherwise given up.
   */
  private static final int DETOUR_MAX = 2;

  private static final long CEILING_MILLIS = 40_000;

  private record Ceiling(int distance, long until) {}

  record Route(int root, MeshPeer parent, int distance) {}

  private final int self;
  private final Timers timers;
  private final Timers.Alarm lift;
  private final Map<Integer, Ceiling> ceilings = new BoundedMap<>(2 * ROOTS_MAX);
  private Map<Integer, Route> routes = new HashMap<>();
  private List<Route> ascending = List.of();
  private boolean isRoot = true;

  RouteTable(SyncContext context, Runnable rebuildSoon) {
    this.self = Item.Route.rootOf(context.self());
    this.timers = context.timers;
    this.lift = timers.alarm(rebuildSoon);
  }

  int self() {
    return self;
  }

  /** The root whose tree is most like the one that this node would have: itself, if it is one. */
  int nearestRoot() {
    if (isRoot) return self;
    return Collections.min(
            routes.values(), Comparator.comparingInt(Route::distance).thenComparingInt(Route::root))
        .root();
  }

  /** By root. */
  List<Route> ascending() {
    return ascending;
  }

  @Nullable Route to(int root) {
    return routes.get(root);
  }

  void rebuild(List<MeshPeer> partners) {
    Map<Integer, Route> best = new HashMap<>();
    for (MeshPeer meshPeer : partners) {
      if (meshPeer.isShunned()) continue;
      meshPeer.root().ifPresent(root -> consider(new Route(root, meshPeer, 1), best));
      ToldRoutes offers = meshPeer.routes.offers();
      for (int i = 0; i < offers.size(); i++) {
        Item.Route told = offers.at(i);
        if (!told.throughYou())
          consider(new Route(told.root(), meshPeer, told.distance() + 1), best);
      }
    }
    dropDetours(best);
    elect(best);
    routes = best;
  }

  private void elect(Map<Integer, Route> candidates) {
    int[] names = candidates.keySet().stream().mapToInt(name -> name).toArray();
    Arrays.sort(names);
    isRoot = names.length < ROOTS_MAX || self < names[ROOTS_MAX - 1];
    int elected = Math.min(names.length, isRoot ? ROOTS_MAX - 1 : ROOTS_MAX);
    for (int i = elected; i < names.length; i++) candidates.remove(names[i]);
    ascending = new ArrayList<>(elected);
    for (int i = 0; i < elected; i++)
      ascending.add(Objects.requireNonNull(candidates.get(names[i])));
  }

  private void dropDetours(Map<Integer, Route> best) {
    ceilings.values().removeIf(ceiling -> ceiling.until() <= timers.now());
    for (Route present : routes.values()) {
      Route next = best.get(present.root());
      if (next == null || next.distance() > present.distance())
        ceilings.putIfAbsent(
            present.root(),
            new Ceiling(present.distance() + DETOUR_MAX, timers.now() + CEILING_MILLIS));
    }
    ceilings.forEach(
        (root, ceiling) -> {
          Route next = best.get(root);
          if (next == null || next.distance() <= ceiling.distance()) return;
          best.remove(root);
          lift.within(ceiling.until() - timers.now());
        });
  }

  /** A tie goes to the present parent, since every change must be told. */
  private void consider(Route route, Map<Integer, Route> best) {
    if (route.root() == self || route.distance() >= Item.Route.UNREACHABLE) return;
    Route rival = best.get(route.root());
    if (rival == null
        || route.distance() < rival.distance()
        || (route.distance() == rival.distance() && stays(route))) best.put(route.root(), route);
  }

  private boolean stays(Route route) {
    Route present = routes.get(route.root());
    return present != null && present.parent() == route.parent();
  }
}
