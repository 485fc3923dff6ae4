package harbor.lab.air;

import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.lab.time.Agenda;
import harbor.lab.time.Agendas;
import harbor.sync.link.Link;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides a scenario's radio cells into halls, such that no node ever stands in two. Only the
 * internet and the scenario's steps join one hall to another, so each can have an agenda of its
 * own.
 */
final class Halls {
  private final Agendas agendas;

  /** A forest of the radio cells, with one tree for each hall. */
  private final Map<String, String> parents = new HashMap<>();

  private final Map<String, String> firstCells = new HashMap<>();
  private final Map<String, Agenda> byRoot = new HashMap<>();

  Halls(Scenario scenario, Agendas agendas) {
    this.agendas = agendas;
    // An attacker acts on its radios and on the record in one breath, from the world's agenda.
    if (!scenario.steps(Step.Attack.class).isEmpty()) return;
    for (CellSpec cell : scenario.cells()) {
      if (cell.medium() == Link.Medium.INTERNET) continue;
      parents.put(cell.id(), cell.id());
      for (String node : cell.nodes()) place(node, cell.id());
    }
    for (Step.Enter step : scenario.steps(Step.Enter.class)) {
      if (!parents.containsKey(step.cell())) continue;
      for (String node : step.nodes()) place(node, step.cell());
    }
  }

  Agenda ofCell(String cell) {
    if (!parents.containsKey(cell)) return agendas.world();
    return byRoot.computeIfAbsent(rootOf(cell), unused -> agendas.newHall());
  }

  Agenda ofNode(String node) {
    String cell = firstCells.get(node);
    return cell == null ? agendas.world() : ofCell(cell);
  }

  private void place(String node, String cell) {
    String first = firstCells.putIfAbsent(node, cell);
    if (first != null) parents.put(rootOf(cell), rootOf(first));
  }

  private String rootOf(String cell) {
    String parent = parents.getOrDefault(cell, cell);
    return parent.equals(cell) ? cell : rootOf(parent);
  }
}
