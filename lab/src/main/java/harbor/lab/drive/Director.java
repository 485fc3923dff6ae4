package harbor.lab.drive;

import harbor.lab.air.Air;
import harbor.lab.attack.Attacker;
import harbor.lab.record.Line;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.lab.setup.Setup;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Puts a scenario on an agenda, and writes its record, all but the cost. It is the same in every
 * mode: a mode supplies the {@link Machine machines}, and runs the agenda until {@link #isOver}.
 */
public final class Director {
  private static final long SAMPLE_GAP_MICROS = 60 * Micros.SECOND;
  private static final int SAMPLE_NODES = 5;
  private static final int GREAT_CROWD_NODES = 400;

  private final Scenario scenario;
  private final Setup setup;
  private final Air air;
  private final Stage stage;
  private final Random random;
  private final Map<String, Attendee> attendees = new LinkedHashMap<>();
  private final Map<String, Attacker> attackers = new HashMap<>();
  private boolean ended;

  public Director(
      Scenario scenario,
      Setup setup,
      Air air,
      Agenda agenda,
      Function<NodeSpec, Machine> machines,
      Consumer<Line> lines) {
    this.scenario = scenario;
    this.setup = setup;
    this.air = air;
    this.stage = new Stage(new Script(scenario, setup), agenda, lines);
    this.random = new Random(scenario.seed());
    for (NodeSpec node : scenario.nodes()) {
      attendees.put(node.id(), new Attendee(node, stage, machines.apply(node)));
    }
  }

  /**
   * Nodes are switched on first. So that the scenario begins on a settled mesh, the agenda should
   * start well before zero. If it is later, the nodes were off until now, and skipped their steps.
   */
  public void begin(Line.Mode mode) {
    Agenda agenda = stage.agenda();
    long endMicros = Micros.ofSeconds(scenario.durationSeconds());
    agenda.after(0, () -> switchOn(mode == Line.Mode.SIMULATED ? switchOnGapMicros() : 0));
    // Meters come before the steps of the same moment, whose frames belong to the next second.
    agenda.at(0, () -> air.readMeters(ofWarmUp -> {}));
    for (long t = Micros.SECOND; t <= endMicros; t += Micros.SECOND) {
      agenda.at(t, () -> air.readMeters(stage::write));
    }
    for (Step step : scenario.steps()) {
      // The air follows the walks by itself.
      if (step instanceof Step.Walk) continue;
      boolean isPast = step instanceof Step.Chat && step.at() < Math.max(0, stage.now());
      if (!isPast) agenda.at(Micros.ofSeconds(step.at()), taskFor(step, mode));
    }
    for (long t = SAMPLE_GAP_MICROS; t < endMicros; t += SAMPLE_GAP_MICROS) {
      if (t > agenda.nowMicros()) agenda.at(t, this::sampleViews);
    }
    agenda.at(endMicros, this::end);

    List<Line.Sent> ofSetup = setup.sent();
    stage.lines().accept(new Line.Run(ofSetup.isEmpty() ? 0 : ofSetup.get(0).t(), mode));
    ofSetup.forEach(stage.lines());
  }

  /** Whether the time is up, and the last views have been written. */
  public boolean isOver() {
    return ended && attendees.values().stream().noneMatch(Attendee::awaitsView);
  }

  private Runnable taskFor(Step step, Line.Mode mode) {
    if (step instanceof Step.Chat chat) return () -> attendee(chat.node()).perform(chat);
    if (step instanceof Step.Enter enter) return () -> air.enter(enter.cell(), enter.nodes());
    if (step instanceof Step.Exit exit) return () -> air.exit(exit.cell(), exit.nodes());
    if (step instanceof Step.Tune tune) return () -> air.tune(tune.cell(), tune.conditions());
    if (step instanceof Step.Deafness deafness) return () -> air.take(deafness);
    if (step instanceof Step.Pocket pocket) return () -> air.take(pocket);
    if (step instanceof Step.TuneDevice tune) {
      return () -> tune.nodes().forEach(node -> attendee(node).tune(tune));
    }
    if (step instanceof Step.Fault fault) {
      return () -> fault.nodes().forEach(node -> attendee(node).undergo(fault.kind()));
    }
    Step.Attack attack = (Step.Attack) step;
    if (air.station(attack.node()).standsIn()) {
      return () -> attendee(attack.node()).undergo(Step.Fault.Kind.DESTROY);
    }
    Attacker attacker = attackers.computeIfAbsent(attack.node(), node -> attacker(node, mode));
    return () -> {
      attendee(attack.node()).undergo(Step.Fault.Kind.DESTROY);
      attacker.launch(attack);
    };
  }

  private Attacker attacker(String node, Line.Mode mode) {
    Random own = new Random(scenario.seed() * 31 + node.hashCode());
    boolean dials = mode == Line.Mode.SIMULATED;
    return new Attacker(node, setup, air.station(node), stage.agenda(), own, dials, stage::write);
  }

  private void switchOn(long gapMicros) {
    long delayMicros = 0;
    for (NodeSpec node : scenario.nodes()) {
      if (node.startsOff()) continue;
      Attendee attendee = attendee(node.id());
      if (stage.now() > 0) attendee.resume();
      else if (gapMicros == 0) attendee.switchOn();
      else stage.agenda().after(delayMicros, attendee::switchOn);
      delayMicros += gapMicros;
    }
  }

  /**
   * A great crowd that all hear each other, and start in one instant, make more frames than their
   * scenario does. So they start in turn, over the first third of the warm-up.
   */
  private long switchOnGapMicros() {
    boolean crowded =
        scenario.cells().stream()
            .filter(cell -> cell.mode() == Link.Mode.BROADCAST)
            .filter(cell -> cell.floor() == null && cell.pairs() == null)
            .anyMatch(cell -> cell.nodes().size() >= GREAT_CROWD_NODES);
    return crowded ? -stage.agenda().nowMicros() / 3 / scenario.nodes().size() : 0;
  }

  private void sampleViews() {
    List<Attendee> running = new ArrayList<>(attendees.values());
    running.removeIf(attendee -> !attendee.isRunning());
    Collections.shuffle(running, random);
    running.stream().limit(SAMPLE_NODES).forEach(Attendee::writeViews);
  }

  private void end() {
    ended = true;
    attendees.values().forEach(Attendee::writeViews);
  }

  private Attendee attendee(String node) {
    return Objects.requireNonNull(attendees.get(node), node);
  }
}
