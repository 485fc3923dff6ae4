package harbor.lab.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/** Where each node stands at each moment, from its first place and its walks. */
public final class Places {
  /** A walk, with the point that it began at. */
  private record Leg(Step.Walk walk, Point origin) {
    Point at(double seconds) {
      double part = walk.seconds() == 0 ? 1 : (seconds - walk.at()) / walk.seconds();
      return origin.towards(walk.to(), Math.min(1, part));
    }
  }

  private final Map<String, Point> first = new HashMap<>();
  private final Map<String, List<Leg>> legs = new HashMap<>();
  private final SortedSet<Long> moves = new TreeSet<>();

  public Places(Scenario scenario) {
    for (NodeSpec node : scenario.nodes()) {
      if (node.place() != null) first.put(node.id(), node.place());
    }
    for (Step.Walk walk : scenario.steps(Step.Walk.class)) {
      Leg leg = new Leg(walk, exactly(walk.node(), walk.at()));
      legs.computeIfAbsent(walk.node(), unused -> new ArrayList<>()).add(leg);
      long last = (long) Math.ceil(walk.at() + walk.seconds());
      for (long t = Math.min(last, (long) Math.floor(walk.at()) + 1); t <= last; t++) moves.add(t);
    }
  }

  public boolean has(String node) {
    return first.containsKey(node);
  }

  /** Places change at whole seconds, so this is the place at the last of those. */
  public Point of(String node, double seconds) {
    return exactly(node, Math.floor(seconds));
  }

  /** The whole seconds at which somebody has a new place. */
  public SortedSet<Long> moves() {
    return Collections.unmodifiableSortedSet(moves);
  }

  private Point exactly(String node, double seconds) {
    List<Leg> walks = legs.getOrDefault(node, List.of());
    for (int i = walks.size() - 1; i >= 0; i--) {
      if (walks.get(i).walk.at() <= seconds) return walks.get(i).at(seconds);
    }
    return Objects.requireNonNull(first.get(node), node);
  }
}
