package harbor.lab.scenario;

import harbor.lab.json.Fields;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Follows who stands on which floor while a scenario is read, and refuses what cannot be. */
final class FloorRoster {
  private final Set<String> placed = new HashSet<>();
  private final Set<String> floors = new HashSet<>();
  private final Map<String, String> floorByNode = new HashMap<>();

  static Point point(Fields fields, String key) {
    List<Double> xy = fields.numbers(key);
    if (xy.size() != 2) throw fields.wrong(key, "expected [x, y]");
    return new Point(xy.get(0), xy.get(1));
  }

  Point place(String node, Fields fields) {
    placed.add(node);
    return point(fields, "xy");
  }

  void open(CellSpec cell, Fields fields) {
    if (cell.floor() != null) floors.add(cell.id());
    enter(cell.id(), cell.nodes(), fields);
  }

  void enter(String cell, List<String> nodes, Fields fields) {
    if (!floors.contains(cell)) return;
    for (String node : nodes) {
      requirePlace(node, fields, "nodes");
      String floor = floorByNode.computeIfAbsent(node, unused -> cell);
      if (!floor.equals(cell)) {
        throw fields.wrong("nodes", "'" + node + "' stands on the floor '" + floor + "' already");
      }
    }
  }

  void exit(String cell, List<String> nodes) {
    nodes.forEach(node -> floorByNode.remove(node, cell));
  }

  void requirePlace(String node, Fields fields, String key) {
    if (!placed.contains(node)) throw fields.wrong(key, "'" + node + "' has no xy");
  }
}
