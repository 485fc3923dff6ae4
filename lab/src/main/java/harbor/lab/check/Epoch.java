package harbor.lab.check;

import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.FloorSpec;
import harbor.lab.scenario.Places;
import harbor.lab.scenario.Point;
import harbor.sync.link.Link.Medium;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The venue between two steps: who stands where, and who is not live. A step makes a new one, and
 * so does each second of a walk.
 */
final class Epoch {
  /**
   * How far a floor carries: surely within its range, and now and then to the end of its fringe.
   */
  private enum Reach {
    RANGE,
    FRINGE
  }

  private final List<CellSpec> cells;
  private final @Nullable String home;
  private final Places places;
  private final double placesSeconds;
  private final Map<String, Set<String>> inside;
  private final Map<Trouble, Set<String>> troubled;
  private final Map<Route, Islands> islands = new EnumMap<>(Route.class);
  private final Map<Reach, Set<String>> inCompany = new EnumMap<>(Reach.class);

  Epoch(List<CellSpec> cells, @Nullable String home, Places places) {
    this(
        cells,
        home,
        places,
        Double.NEGATIVE_INFINITY,
        new HashMap<>(),
        new EnumMap<>(Trouble.class));
    cells.forEach(cell -> inside.put(cell.id(), Set.copyOf(cell.nodes())));
  }

  private Epoch(
      List<CellSpec> cells,
      @Nullable String home,
      Places places,
      double placesSeconds,
      Map<String, Set<String>> inside,
      Map<Trouble, Set<String>> troubled) {
    this.cells = cells;
    this.home = home;
    this.places = places;
    this.placesSeconds = placesSeconds;
    this.inside = inside;
    this.troubled = troubled;
  }

  Epoch withPlacesAt(double seconds) {
    return new Epoch(cells, home, places, seconds, inside, troubled);
  }

  /** Who stands in any cell but this one. */
  Stream<String> outside(String cell) {
    return inside.entrySet().stream()
        .filter(other -> !other.getKey().equals(cell))
        .flatMap(other -> other.getValue().stream());
  }

  Epoch entering(String cell, List<String> nodes) {
    return new Epoch(
        cells, home, places, placesSeconds, edited(inside, cell, nodes, true), troubled);
  }

  Epoch exiting(String cell, List<String> nodes) {
    return new Epoch(
        cells, home, places, placesSeconds, edited(inside, cell, nodes, false), troubled);
  }

  Epoch with(Trouble trouble, List<String> nodes) {
    return new Epoch(
        cells, home, places, placesSeconds, inside, edited(troubled, trouble, nodes, true));
  }

  Epoch without(Trouble trouble, List<String> nodes) {
    return new Epoch(
        cells, home, places, placesSeconds, inside, edited(troubled, trouble, nodes, false));
  }

  boolean has(String node, Trouble trouble) {
    return troubled.getOrDefault(trouble, Set.of()).contains(node);
  }

  boolean isOn(String node) {
    return !has(node, Trouble.OFF) && !has(node, Trouble.GONE);
  }

  boolean isLive(String node) {
    for (Set<String> nodes : troubled.values()) {
      if (nodes.contains(node)) return false;
    }
    return true;
  }

  /** Whether a path of live nodes, of that class, links the two. */
  boolean links(String one, String other, Route route) {
    return islands.computeIfAbsent(route, this::findIslands).together(one, other);
  }

  /** Whether the node is on, and in range of another that is. */
  boolean isInCompany(String node) {
    return inCompany.computeIfAbsent(Reach.RANGE, this::findCompany).contains(node);
  }

  /** As {@link #isInCompany}, but a floor's fringe counts too. */
  boolean mayBeHeard(String node) {
    return inCompany.computeIfAbsent(Reach.FRINGE, this::findCompany).contains(node);
  }

  /** Who may hear the node, live or not. */
  Set<String> neighbours(String node) {
    Set<String> near = new HashSet<>();
    for (CellSpec cell : cells) {
      forEachRange(
          cell,
          Reach.FRINGE,
          range -> {
            if (range.contains(node)) near.addAll(range);
          });
    }
    near.remove(node);
    return near;
  }

  private Set<String> findCompany(Reach reach) {
    Set<String> found = new HashSet<>();
    for (CellSpec cell : cells) {
      forEachRange(
          cell,
          reach,
          range -> {
            if (found.containsAll(range)) return;
            List<String> on = range.stream().filter(this::isOn).distinct().toList();
            if (on.size() > 1) found.addAll(on);
          });
    }
    return found;
  }

  private Islands findIslands(Route route) {
    Islands found = new Islands();
    for (CellSpec cell : cells) {
      if (!route.mayCross(cell.medium())) continue;
      forEachRange(cell, Reach.RANGE, range -> found.join(range, this::isLive));
    }
    return found;
  }

  /** A range is a set of nodes that all reach each other inside the cell. */
  private void forEachRange(CellSpec cell, Reach reach, Consumer<Collection<String>> action) {
    Set<String> here = inside.getOrDefault(cell.id(), Set.of());
    FloorSpec floor = cell.floor();
    if (cell.medium() == Medium.INTERNET) {
      for (String node : here) {
        if (home != null && !node.equals(home)) action.accept(List.of(node, home));
      }
    } else if (floor != null) {
      double metres = reach == Reach.RANGE ? floor.rangeMetres() : floor.fringeMetres();
      forEachPairWithin(List.copyOf(here), metres, action);
    } else if (cell.pairs() == null) {
      action.accept(here);
    } else {
      for (CellSpec.Pair pair : cell.pairs()) {
        List<String> both = List.of(pair.one(), pair.other());
        if (here.containsAll(both)) action.accept(both);
      }
    }
  }

  private void forEachPairWithin(
      List<String> nodes, double metres, Consumer<Collection<String>> action) {
    Point[] at = nodes.stream().map(node -> places.of(node, placesSeconds)).toArray(Point[]::new);
    for (int i = 0; i < at.length; i++) {
      for (int j = 0; j < i; j++) {
        if (at[i].metresTo(at[j]) <= metres) action.accept(List.of(nodes.get(i), nodes.get(j)));
      }
    }
  }

  private static <K> Map<K, Set<String>> edited(
      Map<K, Set<String>> sets, K key, List<String> nodes, boolean add) {
    Set<String> set = new HashSet<>(sets.getOrDefault(key, Set.of()));
    nodes.forEach(add ? set::add : set::remove);
    Map<K, Set<String>> copy = new HashMap<>(sets);
    copy.put(key, set);
    return copy;
  }
}
