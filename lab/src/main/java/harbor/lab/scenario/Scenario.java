package harbor.lab.scenario;

import harbor.lab.json.BadFile;
import harbor.node.carry.CarryingSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Who is where, and who does what when: see docs/scenarios.md. Times are seconds on the scenario's
 * clock. In a scenario that was read from a file, every name refers to something.
 *
 * @param carryingBytes how much a simulated phone holds for others after an eviction
 */
public record Scenario(
    String name,
    String about,
    long seed,
    double durationSeconds,
    List<NodeSpec> nodes,
    List<CellSpec> cells,
    List<RoomSpec> rooms,
    List<Step> steps,
    List<Expectation> expectations,
    long carryingBytes) {

  public Scenario {
    nodes = List.copyOf(nodes);
    cells = List.copyOf(cells);
    rooms = List.copyOf(rooms);
    steps = List.copyOf(steps);
    expectations = List.copyOf(expectations);
  }

  /** One with phones as they usually are. */
  public Scenario(
      String name,
      String about,
      long seed,
      double durationSeconds,
      List<NodeSpec> nodes,
      List<CellSpec> cells,
      List<RoomSpec> rooms,
      List<Step> steps,
      List<Expectation> expectations) {
    this(
        name,
        about,
        seed,
        durationSeconds,
        nodes,
        cells,
        rooms,
        steps,
        expectations,
        CarryingSpace.USUAL.bytes());
  }

  /**
   * @throws BadFile if it breaks the format
   */
  public static Scenario read(Path file) throws IOException {
    return ScenarioParser.read(file);
  }

  /**
   * @throws BadFile if it breaks the format
   */
  public static Scenario parse(String json) {
    return ScenarioParser.parse(json);
  }

  public Scenario withSeed(long other) {
    return new Scenario(
        name,
        about,
        other,
        durationSeconds,
        nodes,
        cells,
        rooms,
        steps,
        expectations,
        carryingBytes);
  }

  /** The times since which nodes have been off with a part of the set-up, each once, in order. */
  public List<Double> offTimes() {
    return nodes.stream()
        .filter(node -> node.startsOff() && !node.fresh())
        .map(NodeSpec::holdsUntil)
        .distinct()
        .sorted()
        .toList();
  }

  /** The steps of one type, in order. */
  public <S extends Step> List<S> steps(Class<S> type) {
    return steps.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
