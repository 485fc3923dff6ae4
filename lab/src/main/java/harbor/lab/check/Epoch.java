package harbor.lab.check;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.FloorSpec;
import harbor.lab.scenario.Places;
import harbor.lab.scenario.Point;
import harbor.sync.link.Link.Medium;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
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
      FloorSpec floor = cell.floor();
      if (floor == null) {
        rangesIn(cell).filter(range -> range.contains(node)).forEach(near::addAll);
      } else if (nodesIn(cell).contains(node)) {
        Point here = placeOf(node);
        for (String other : nodesIn(cell)) {
          if (here.metresTo(placeOf(other)) <= floor.fringeMetres()) near.add(other);
        }
      }
    }
    near.remove(node);
    return near;
  }

  private Set<String> findCompany(Reach reach) {
    return cells.stream()
        .flatMap(cell -> groupsIn(cell, reach, this::isOn))
        .filter(group -> group.size() > 1)
        .flatMap(List::stream)
        .collect(toSet());
  }

  private Islands findIslands(Route route) {
    Islands found = new Islands();
    for (CellSpec cell : cells) {
      if (route.mayCross(cell.medium()))
        groupsIn(cell, Reach.RANGE, this::isLive).forEach(found::join);
    }
    return found;
  }

  /** Sets of the chosen nodes, each of which the cell links without the help of any others. */
  private Stream<List<String>> groupsIn(CellSpec cell, Reach reach, Predicate<String> chosen) {
    FloorSpec floor = cell.floor();
    if (floor == null)
      return rangesIn(cell).map(range -> range.stream().filter(chosen).distinct().toList());
    double metres = reach == Reach.RANGE ? floor.rangeMetres() : floor.fringeMetres();
    return clusters(nodesIn(cell).stream().filter(chosen).toList(), metres).stream();
  }

  /** A range is a set of nodes that all reach each other, in a cell that is no floor. */
  private Stream<Collection<String>> rangesIn(CellSpec cell) {
    Set<String> here = nodesIn(cell);
    if (cell.medium() == Medium.INTERNET) {
      String server = home;
      if (server == null) return Stream.empty();
      return here.stream().filter(node -> !node.equals(server)).map(node -> List.of(node, server));
    }
    if (cell.pairs() == null) return Stream.of(here);
    return cell.pairs().stream()
        .<Collection<String>>map(pair -> List.of(pair.one(), pair.other()))
        .filter(here::containsAll);
  }

  /** Those who reach each other in hops of so many metres, by a search from each in turn. */
  private List<List<String>> clusters(List<String> nodes, double metres) {
    List<String> names = new ArrayList<>(nodes);
    List<Point> at = names.stream().map(this::placeOf).collect(toCollection(ArrayList::new));
    List<List<String>> clusters = new ArrayList<>();
    // Those who have been reached are swapped to the front.
    for (int next = 0, first = 0, reached = 0; next < names.size(); next++) {
      if (next == reached) reached++;
      for (int i = reached; i < names.size(); i++) {
        if (at.get(next).metresTo(at.get(i)) > metres) continue;
        Collections.swap(names, i, reached);
        Collections.swap(at, i, reached++);
      }
      if (next + 1 < reached) continue;
      clusters.add(names.subList(first, reached));
      first = reached;
    }
    return clusters;
  }

  private Set<String> nodesIn(CellSpec cell) {
    return inside.getOrDefault(cell.id(), Set.of());
  }

  private Point placeOf(String node) {
    return places.of(node, placesSeconds);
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
