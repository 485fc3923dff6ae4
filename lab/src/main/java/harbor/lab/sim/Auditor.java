package harbor.lab.sim;

import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.lab.time.Agenda;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks the promises that no record can show, since they are about what is on the disks. A broken
 * one would otherwise come to light only if a power cut happened to fall in the right millisecond.
 */
final class Auditor {
  private static final int BREACHES_MAX = 5;

  /** The scenario gives phones less room than usual. */
  final boolean expectsEvictions;

  private final Agenda agenda;
  private final EventStore setUp;
  private final Map<String, NodeAudit> nodes = new LinkedHashMap<>();
  private final List<String> breaches = new ArrayList<>();

  Auditor(Agenda agenda, EventStore setUp, boolean expectsEvictions) {
    this.expectsEvictions = expectsEvictions;
    this.setUp = setUp;
    this.agenda = agenda;
  }

  Audit watch(String node, SlowDisk disk) {
    NodeAudit audit = new NodeAudit(node, disk, this, new RecentEvictions(disk, agenda));
    nodes.put(node, audit);
    return audit;
  }

  Stream<NodeAudit> others(NodeAudit self) {
    return nodes.values().stream().filter(node -> node != self);
  }

  /** The servers have the set-up, even where a scenario leaves them out. */
  boolean isOfTheSetUp(Event event) {
    return setUp.holds(event.id());
  }

  void breach(String node, String what) {
    if (breaches.size() == BREACHES_MAX) return;
    breaches.add(String.format(Locale.ROOT, "%s at %.3f s %s", node, agenda.nowSeconds(), what));
  }

  /** In the end each survivor must hold all that it wants of what any of them holds. */
  List<String> close(Scenario scenario) {
    Map<String, NodeAudit> survivors = new LinkedHashMap<>(nodes);
    survivors.values().removeIf(NodeAudit::isDestroyed);
    scenario.steps(Step.Attack.class).forEach(attack -> survivors.remove(attack.node()));
    Map<EventId, Placed> all = new HashMap<>();
    survivors.values().forEach(node -> all.putAll(node.placed()));
    survivors.forEach(
        (name, node) -> {
          long lacking = node.countLacking(all.values());
          if (lacking > 0) breach(name, "still lacks " + lacking + " events that others hold");
        });
    return List.copyOf(breaches);
  }
}
