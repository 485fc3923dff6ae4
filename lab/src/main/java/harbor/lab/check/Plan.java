package harbor.lab.check;

import static java.util.Objects.requireNonNull;

import harbor.lab.json.BadFile;
import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.Expectation;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.RoomSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A scenario's parts, by name. */
final class Plan {
  private final List<String> nodes;
  private final Map<String, NodeSpec> nodeSpecs = new HashMap<>();
  private final Set<String> arriving = new HashSet<>();
  private final Map<String, CellSpec> cells = new HashMap<>();
  private final Map<String, RoomSpec> rooms = new HashMap<>();
  private final Map<String, Message> messages = new LinkedHashMap<>();
  private final Map<String, Step.Attack> attacks = new HashMap<>();

  Plan(Scenario scenario) {
    nodes = scenario.nodes().stream().map(NodeSpec::id).toList();
    scenario.nodes().forEach(node -> nodeSpecs.put(node.id(), node));
    for (Expectation expectation : scenario.expectations()) {
      if (expectation instanceof Expectation.Recent recent) arriving.addAll(recent.nodes());
    }
    scenario.cells().forEach(cell -> cells.put(cell.id(), cell));
    scenario.rooms().forEach(room -> rooms.put(room.id(), room));
    scenario.steps(Step.Attack.class).forEach(attack -> attacks.put(attack.id(), attack));
    for (Step.Chat step : scenario.steps(Step.Chat.class)) {
      if (step.deed() instanceof Deed.Send send) messages.put(send.id(), new Message(step, send));
    }
  }

  List<String> nodes() {
    return nodes;
  }

  NodeSpec node(String id) {
    NodeSpec node = nodeSpecs.get(id);
    if (node == null) throw new BadFile("the record names an unknown node '" + id + "'");
    return node;
  }

  boolean isFresh(String node) {
    return node(node).fresh();
  }

  /** Whether a check of {@code recent} times how soon it shows its rooms' past. */
  boolean isArriving(String node) {
    return arriving.contains(node);
  }

  CellSpec cell(String id) {
    return requireNonNull(cells.get(id));
  }

  RoomSpec room(String id) {
    return requireNonNull(rooms.get(id));
  }

  /** In the order of the steps. */
  Collection<Message> messages() {
    return messages.values();
  }

  /** Empty for an attacker's message, and for one that nobody sent. */
  Optional<Message> message(String id) {
    return Optional.ofNullable(messages.get(id));
  }

  /** A message that the record says was confirmed. */
  Message confirmed(String id) {
    return message(id)
        .orElseThrow(
            () -> new BadFile("the record names a message '" + id + "' that no step sends"));
  }

  /** The attack that made the message. */
  Optional<Step.Attack> attackBehind(String id) {
    return Optional.ofNullable(attacks.get(id.substring(0, Math.max(0, id.lastIndexOf('.')))));
  }
}
