package harbor.lab.check;

import static harbor.lab.scenario.Step.Fault.Kind.DESTROY;
import static harbor.lab.scenario.Step.Fault.Kind.RESTORE;
import static harbor.lab.scenario.Step.Fault.Kind.WIPE;

import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Places;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Who was live and who could reach whom, from the steps alone. Spans include both their ends. */
final class World {
  /** A path counts if it holds in each of so many seconds after the first. */
  static final int PATH_SECONDS = 12;

  private static final Set<Step.Fault.Kind> DISK_LOSSES = Set.of(DESTROY, WIPE, RESTORE);
  private static final List<Route> ROUTES = List.of(Route.values());

  final Places places;
  private final List<Epoch> epochs = new ArrayList<>();
  private final NavigableMap<Double, Integer> epochFrom = new TreeMap<>();
  private final Map<String, List<Step.Fault>> faultsByNode = new HashMap<>();
  private final Map<Double, List<Epoch>> pathEpochs = new HashMap<>();

  /**
   * @param unplanned faults whose time only the record knows
   */
  World(Scenario scenario, List<Step.Fault> unplanned) {
    String home =
        scenario.nodes().stream()
            .filter(node -> node.role() == NodeSpec.Role.HOME)
            .map(NodeSpec::id)
            .findAny()
            .orElse(null);
    List<String> off =
        scenario.nodes().stream().filter(NodeSpec::startsOff).map(NodeSpec::id).toList();
    places = new Places(scenario);
    begin(
        Double.NEGATIVE_INFINITY, new Epoch(scenario.cells(), home, places).with(Trouble.OFF, off));
    List<Step> steps = new ArrayList<>(scenario.steps());
    steps.addAll(unplanned);
    steps.sort(Comparator.comparingDouble(Step::at));
    Queue<Long> moves = new ArrayDeque<>(places.moves());
    for (Step step : steps) {
      while (!moves.isEmpty() && moves.element() <= step.at()) move(moves.remove());
      take(step);
    }
    moves.forEach(this::move);
  }

  private void move(long second) {
    begin((double) second, last().withPlacesAt((double) second));
  }

  private void take(Step step) {
    if (step instanceof Step.Enter enter) {
      begin(step.at(), last().entering(enter.cell(), enter.nodes()));
    } else if (step instanceof Step.Exit exit) {
      begin(step.at(), last().exiting(exit.cell(), exit.nodes()));
    } else if (step instanceof Step.Attack attack) {
      begin(step.at(), last().with(Trouble.HOSTILE, List.of(attack.node())));
    } else if (step instanceof Step.Fault fault) {
      begin(step.at(), after(fault));
      for (String node : fault.nodes()) {
        faultsByNode.computeIfAbsent(node, unused -> new ArrayList<>()).add(fault);
      }
    }
  }

  private Epoch after(Step.Fault fault) {
    return switch (fault.kind()) {
      case KILL -> last().with(Trouble.OFF, fault.nodes());
      case DESTROY -> last().with(Trouble.GONE, fault.nodes());
      case PAUSE -> last().with(Trouble.PAUSED, fault.nodes());
      case FILL_DISK, FAIL_DISK -> last().with(Trouble.FULL, fault.nodes());
      case START, WIPE, RESTORE -> last().without(Trouble.OFF, fault.nodes());
      case RESUME -> last().without(Trouble.PAUSED, fault.nodes());
      case FREE_DISK -> last().without(Trouble.FULL, fault.nodes());
      case SNAPSHOT -> last();
    };
  }

  private void begin(double at, Epoch epoch) {
    epochFrom.put(at, epochs.size());
    epochs.add(epoch);
  }

  private Epoch last() {
    return epochs.get(epochs.size() - 1);
  }

  private int indexAt(double t) {
    return epochFrom.floorEntry(t).getValue();
  }

  Epoch at(double t) {
    return epochs.get(indexAt(t));
  }

  List<Epoch> during(double start, double end) {
    int first = indexAt(start);
    return epochs.subList(first, Math.max(first, indexAt(end) + 1));
  }

  /** Whether the node is live at the end, and so is owed everything. */
  boolean survives(String node) {
    return last().isLive(node);
  }

  /** Whether the node had that trouble at any time in the span. */
  boolean was(String node, Trouble trouble, double start, double end) {
    return during(start, end).stream().anyMatch(epoch -> epoch.has(node, trouble));
  }

  /** When a fault of that kind befell the node, earliest first. */
  DoubleStream times(String node, Step.Fault.Kind kind) {
    return faults(node).stream().filter(fault -> fault.kind() == kind).mapToDouble(Step::at);
  }

  boolean lostDisk(String node, double start, double end) {
    for (Step.Fault fault : faults(node)) {
      if (DISK_LOSSES.contains(fault.kind()) && start <= fault.at() && fault.at() <= end) {
        return true;
      }
    }
    return false;
  }

  /** The best class of path that links the two at {@code t} and in each of the next seconds. */
  Optional<Route> route(String one, String other, double t) {
    List<Epoch> sampled = pathEpochs.computeIfAbsent(t, this::eachSecondFrom);
    for (Route route : ROUTES) {
      if (sampled.stream().allMatch(epoch -> epoch.links(one, other, route))) {
        return Optional.of(route);
      }
    }
    return Optional.empty();
  }

  private List<Epoch> eachSecondFrom(double t) {
    return IntStream.rangeClosed(0, PATH_SECONDS).mapToObj(s -> at(t + s)).distinct().toList();
  }

  private List<Step.Fault> faults(String node) {
    return faultsByNode.getOrDefault(node, List.of());
  }
}
