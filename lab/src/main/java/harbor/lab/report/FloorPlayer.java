package harbor.lab.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.lab.check.Delivery;
import harbor.lab.check.Evidence;
import harbor.lab.record.Line;
import harbor.lab.record.Usage;
import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Places;
import harbor.lab.scenario.Point;
import harbor.lab.scenario.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/** Gathers what happened on one floor, for the script in floor.js to play. */
final class FloorPlayer {
  private static final int SLICE_SECONDS = 5;

  /** One message is followed at a time, for at least this long. */
  private static final double MESSAGE_GAP_SECONDS = 10;

  /**
   * One node. Its lists of moments are in order.
   *
   * @param path the moments at which its course changes, each as seconds, x and y
   * @param pocket when it goes into a pocket (1) or comes out (0), each as seconds and that number
   * @param here likewise, for coming into the cell
   * @param on likewise, for its power
   * @param frames how many it sent in each slice of time
   */
  record Actor(
      String id,
      boolean gateway,
      List<double[]> path,
      List<double[]> pocket,
      List<double[]> here,
      List<double[]> on,
      long[] frames) {}

  /**
   * @param shown for each member on the floor, by its index: when it showed the message, or -1
   */
  record Spread(String id, double at, int sender, Map<Integer, Double> shown) {}

  /**
   * @param connections each as two indexes of actors, and the seconds of its start and end
   */
  record Play(
      double seconds,
      int sliceSeconds,
      double range,
      List<Actor> actors,
      List<long[]> connections,
      List<Spread> messages) {}

  private final Evidence run;
  private final CellSpec cell;
  private final Places places;
  private final Map<String, Integer> indexes = new LinkedHashMap<>();
  private final List<Actor> actors = new ArrayList<>();

  FloorPlayer(Evidence run, CellSpec cell, Places places) {
    this.run = run;
    this.cell = cell;
    this.places = places;
    SortedSet<String> visitors = new TreeSet<>(cell.nodes());
    for (Step.Enter step : run.scenario().steps(Step.Enter.class))
      if (step.cell().equals(cell.id())) visitors.addAll(step.nodes());
    for (NodeSpec node : run.scenario().nodes()) if (visitors.contains(node.id())) add(node);
    run.scenario().steps().forEach(this::follow);
    run.air(cell.id()).forEach(this::count);
    for (Actor actor : actors) actor.path.sort((one, other) -> Double.compare(one[0], other[0]));
  }

  Markup draw() {
    if (actors.isEmpty()) return new Markup();
    double seconds = run.scenario().durationSeconds();
    double range = Objects.requireNonNull(cell.floor()).rangeMetres();
    Play play = new Play(seconds, SLICE_SECONDS, range, actors, connections(), messages());
    return new Markup()
        .add(
            "<div class='card floor' data-play='%s'><h3>%s<small>%,d nodes</small></h3>"
                + "<canvas role='img' aria-label='The floor'></canvas><div class='controls'>"
                + "<button>Play</button><input type='range' aria-label='Time' step='0.1'></div>"
                + "<output></output></div>",
            new ObjectMapper().valueToTree(play).toString(), cell.id(), actors.size());
  }

  private void add(NodeSpec node) {
    long[] frames = new long[1 + (int) run.scenario().durationSeconds() / SLICE_SECONDS];
    boolean gateway = node.role() != NodeSpec.Role.PHONE;
    Actor actor =
        new Actor(
            node.id(),
            gateway,
            new ArrayList<>(),
            from(node.pocket()),
            from(cell.nodes().contains(node.id())),
            from(!node.startsOff()),
            frames);
    indexes.put(node.id(), actors.size());
    actors.add(actor);
    mark(actor, 0);
  }

  private void follow(Step step) {
    if (step instanceof Step.Walk walk) {
      for (Actor actor : among(List.of(walk.node()))) {
        mark(actor, Math.floor(walk.at()));
        mark(actor, Math.ceil(walk.at() + walk.seconds()));
      }
    } else if (step instanceof Step.Pocket it) {
      for (Actor actor : among(it.nodes())) actor.pocket.add(change(it.at(), it.inPocket()));
    } else if (step instanceof Step.Enter it && it.cell().equals(cell.id())) {
      for (Actor actor : among(it.nodes())) actor.here.add(change(it.at(), true));
    } else if (step instanceof Step.Exit it && it.cell().equals(cell.id())) {
      for (Actor actor : among(it.nodes())) actor.here.add(change(it.at(), false));
    } else if (step instanceof Step.Fault it) {
      boolean starts = it.kind() == Step.Fault.Kind.START;
      if (starts || it.kind() == Step.Fault.Kind.KILL || it.kind() == Step.Fault.Kind.DESTROY)
        for (Actor actor : among(it.nodes())) actor.on.add(change(it.at(), starts));
    }
  }

  private void count(Line.Air air) {
    int slice = (int) Math.max(0, air.t() - 1) / SLICE_SECONDS;
    air.senders()
        .forEach(
            (node, frames) -> {
              for (Actor actor : among(List.of(node)))
                if (slice < actor.frames.length) actor.frames[slice] += frames;
            });
  }

  private List<long[]> connections() {
    List<long[]> connections = new ArrayList<>();
    for (Usage.Connection each :
        run.cost().map(Line.Cost::usage).orElse(Usage.NONE).connections()) {
      Integer one = indexes.get(each.one());
      Integer other = indexes.get(each.other());
      if (one != null && other != null)
        connections.add(new long[] {one, other, each.from(), each.to()});
    }
    return connections;
  }

  private List<Spread> messages() {
    List<Spread> messages = new ArrayList<>();
    double next = 0;
    for (Step.Chat step : run.scenario().steps(Step.Chat.class)) {
      Integer sender = indexes.get(step.node());
      if (step.at() < next || sender == null || !(step.deed() instanceof Deed.Send send)) continue;
      Map<Integer, Double> shown = new LinkedHashMap<>();
      for (Delivery pair : run.deliveries(step.at(), Math.nextUp(step.at())).toList()) {
        Integer reader = indexes.get(pair.reader());
        if (reader != null && pair.id().equals(send.id()))
          shown.put(reader, Double.isFinite(pair.shownAt()) ? tenths(pair.shownAt()) : -1);
      }
      if (shown.isEmpty()) continue;
      messages.add(new Spread(send.id(), step.at(), sender, shown));
      next = step.at() + MESSAGE_GAP_SECONDS;
    }
    return messages;
  }

  private List<Actor> among(List<String> nodes) {
    return nodes.stream().map(indexes::get).filter(Objects::nonNull).map(actors::get).toList();
  }

  private void mark(Actor actor, double seconds) {
    Point place = places.of(actor.id, seconds);
    actor.path.add(new double[] {seconds, tenths(place.x()), tenths(place.y())});
  }

  private static List<double[]> from(boolean first) {
    return new ArrayList<>(List.of(change(0, first)));
  }

  private static double[] change(double seconds, boolean to) {
    return new double[] {seconds, to ? 1 : 0};
  }

  private static double tenths(double value) {
    return Math.round(value * 10) / 10.0;
  }
}
