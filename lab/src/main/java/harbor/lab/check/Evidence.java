package harbor.lab.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import harbor.lab.json.Fields;
import harbor.lab.record.Line;
import harbor.lab.record.RecordReader;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.RoomSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A scenario and the record of one run of it, laid side by side. Single-threaded. */
public final class Evidence {
  final Plan plan;
  final Observed observed;
  final World world;
  final FinalViews finalViews;
  final Timelines timelines;
  final double end;
  private final Scenario scenario;
  private final Map<String, Acts> actsByRoom = new HashMap<>();

  private Evidence(Scenario scenario, Observed observed) {
    this.scenario = scenario;
    this.observed = observed;
    this.end = scenario.durationSeconds();
    this.plan = new Plan(scenario);
    this.world = new World(scenario, destroyedOnLeft());
    this.finalViews = new FinalViews(observed.views, end, world);
    Map<String, List<Act>> acts =
        scenario.steps(Step.Chat.class).stream()
            .filter(this::mayHaveActed)
            .map(this::act)
            .collect(groupingBy(act -> act.step().room()));
    for (RoomSpec room : scenario.rooms()) {
      List<Act> here = acts.getOrDefault(room.id(), List.of());
      actsByRoom.put(room.id(), new Acts(room, here, plan.nodes()));
    }
    this.timelines = new Timelines(this);
  }

  public static Evidence of(Scenario scenario, Iterable<? extends Line> record) {
    Observed observed = new Observed();
    record.forEach(observed);
    return new Evidence(scenario, observed);
  }

  public static Evidence read(Scenario scenario, Path record) throws IOException {
    Observed observed = new Observed();
    RecordReader.read(record, observed);
    return new Evidence(scenario, observed);
  }

  public Scenario scenario() {
    return scenario;
  }

  /** As the record names it, or a question mark. */
  public String mode() {
    return observed.mode == null ? "?" : Fields.nameOf(observed.mode);
  }

  public Optional<Line.Cost> cost() {
    return Optional.ofNullable(observed.cost);
  }

  public List<Line.Air> air(String cell) {
    return Collections.unmodifiableList(observed.airByCell.getOrDefault(cell, List.of()));
  }

  /**
   * Every pair of a member and another's lasting message, sent from {@code from} to before {@code
   * to}.
   */
  public Stream<Delivery> deliveries(double from, double to) {
    return plan.messages().stream()
        .filter(message -> from <= message.at() && message.at() < to)
        .filter(message -> observed.sent.containsKey(message.id()) && finalViews.list(message.id()))
        .flatMap(this::deliveries);
  }

  private Stream<Delivery> deliveries(Message message) {
    return acts(message.room()).members().entrySet().stream()
        .filter(member -> !member.getKey().equals(message.sender()))
        .map(
            member ->
                new Delivery(
                    message.id(),
                    message.room(),
                    message.sender(),
                    member.getKey(),
                    message.at(),
                    member.getValue(),
                    timelines.readableAt(member.getKey(), message.room(), message.id())));
  }

  /** The class of path by which the pair is timed; empty if no wait is promised for it. */
  public Optional<Route> route(Delivery pair) {
    if (pair.joinedAt() > pair.sentAt() && plan.isArriving(pair.reader())) return Optional.empty();
    double t = pair.owedFrom();
    if (world.lostDisk(pair.reader(), t, t + World.PATH_SECONDS)) return Optional.empty();
    return world.route(pair.sender(), pair.reader(), t);
  }

  /** False where the set-up had put the message on the reader's disk. */
  public boolean hadToTravel(Delivery pair) {
    return pair.sentAt() >= 0
        || plan.isFresh(pair.reader())
        || timelines.mustFetch(pair.reader(), pair.id());
  }

  /** Whether the node is on, honest and sound at the end. */
  public boolean survives(String node) {
    return world.survives(node);
  }

  Acts acts(String room) {
    return requireNonNull(actsByRoom.get(room));
  }

  private boolean mayHaveActed(Step.Chat step) {
    if (step.deed() instanceof Deed.Send || observed.refusedAt.containsKey(step.index())) {
      return false;
    }
    return step.at() < 0
        || observed.doneAt.containsKey(step.index())
        || world.at(step.at()).isOn(step.node());
  }

  private Act act(Step.Chat step) {
    boolean setUp = step.at() < 0;
    Double doneAt = observed.doneAt.get(step.index());
    if (doneAt == null) return new Act(step, setUp, setUp ? step.at() : end);
    return new Act(step, setUp || !world.lostDisk(step.node(), step.at(), end), doneAt);
  }

  /** The faults whose time only the record knows. */
  public List<Step.Fault> destroyedOnLeft() {
    List<Step.Fault> faults = new ArrayList<>();
    for (Message message : plan.messages()) {
      Double leftAt = observed.leftAt.get(message.id());
      if (message.destroyOnLeft() && leftAt != null) {
        faults.add(new Step.Fault(leftAt, Step.Fault.Kind.DESTROY, List.of(message.sender())));
      }
    }
    return faults;
  }
}
