package harbor.lab.attack;

import harbor.lab.check.Checker;
import harbor.lab.check.Evidence;
import harbor.lab.check.Verdict;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A Bluetooth hall for 300 s: the phones p0 to p11 and eve, all in one room, which p0 made and eve
 * and p1 moderate. An annex stands empty, and a newcomer is off. JSON uses single quotes.
 */
final class Siege {
  static final int PHONES = 12;
  static final int END_SECONDS = 300;
  static final List<String> WEST = List.of("p6", "p7", "p8", "p9", "p10", "p11", "eve");

  private static final String RADIO =
      "'kind': 'bluetooth', 'mode': 'broadcast', 'channel_kbit': 1000, 'link_kbit': 100,"
          + " 'rtt_ms': 2000, 'loss': 0.1, 'mtu': 244";

  private record Timed(double at, String keys) {}

  private final List<Timed> steps = new ArrayList<>();
  private final List<Line> lines = new ArrayList<>();
  private int seed = 1;
  private String expectations = "";
  private List<String> broken = List.of();

  Siege seed(int seed) {
    this.seed = seed;
    return this;
  }

  /** One message a second, named by its time, from each phone in turn. */
  Siege talk(int from, int to) {
    for (int at = from; at < to; at++) send(at, "p" + Math.floorMod(at, PHONES));
    return this;
  }

  Siege send(int at, String node) {
    return chat(at, node, "send", "'id': 'm%d', 'text': 'a few words at %d s'".formatted(at, at));
  }

  /** As {@link #talk}, with one message of that length every so many seconds. */
  Siege lecture(int from, int to, int everySeconds, int textBytes) {
    for (int at = from; at < to; at += everySeconds) {
      String keys = "'id': 'm%d', 'text': '%s'".formatted(at, at + "x".repeat(textBytes));
      chat(at, "p" + Math.floorMod(at, PHONES), "send", keys);
    }
    return this;
  }

  Siege chat(int at, String node, String deed, String keys) {
    return step(at, "'do': '%s', 'node': '%s', 'room': 'talk', %s".formatted(deed, node, keys));
  }

  /** Eve's messages are named x.0, x.1, and so on. Her victim, if she needs one, is p5. */
  Siege attack(int at, String kind, int count, int seconds) {
    String keys = "'id': 'x', 'kind': '%s', 'count': %d, 'for_s': %d, 'target': 'p5'";
    return chat(at, "eve", "attack", keys.formatted(kind, count, seconds));
  }

  Siege walk(int at, List<String> nodes, String from, String to) {
    step(at, "'do': 'exit', 'cell': '%s', 'nodes': %s".formatted(from, names(nodes)));
    return step(at, "'do': 'enter', 'cell': '%s', 'nodes': %s".formatted(to, names(nodes)));
  }

  /** Five phones stay in the hall and five go to the annex. Eve, p5 and p6 are heard in both. */
  Siege spreadOut(int at) {
    walk(at, List.of("p7", "p8", "p9", "p10", "p11"), "hall", "annex");
    return step(at, "'do': 'enter', 'cell': 'annex', 'nodes': ['p5', 'p6', 'eve']");
  }

  Siege newcomerJoins(int at) {
    step(at, "'do': 'start', 'nodes': ['new']");
    return step(at, "'do': 'join', 'node': 'new', 'room': 'talk'");
  }

  Siege expect(String keys) {
    expectations += (expectations.isEmpty() ? "{" : ", {") + keys + "}";
    return this;
  }

  Siege run() {
    Scenario scenario = scenario();
    Simulation.run(scenario, lines::add, seconds -> {});
    Verdict verdict = Checker.judge(Evidence.of(scenario, lines));
    broken = verdict.held() ? List.of() : verdict.lines();
    return this;
  }

  /** Empty if the checker found every promise kept. */
  List<String> complaints() {
    return broken;
  }

  <L extends Line> Stream<L> lines(Class<L> type) {
    return lines.stream().filter(type::isInstance).map(type::cast);
  }

  int strikes() {
    return lines(Line.Attacked.class).mapToInt(Line.Attacked::count).sum();
  }

  /** The room as p0 sees it in the end. */
  Line.View view() {
    return lines(Line.View.class)
        .filter(view -> view.t() >= END_SECONDS && view.node().equals("p0"))
        .findFirst()
        .orElseThrow();
  }

  List<String> evesMessages() {
    return view().messages().stream().filter(id -> id.startsWith("x.")).toList();
  }

  long evesBytes(int from, int to) {
    return lines(Line.Attacked.class)
        .filter(line -> from < line.t() && line.t() <= to)
        .mapToLong(Line.Attacked::bytes)
        .sum();
  }

  long honestBytes(int from, int to) {
    Stream<Line.Air> air = lines(Line.Air.class).filter(line -> from < line.t() && line.t() <= to);
    return air.mapToLong(Line.Air::bytes).sum() - evesBytes(from, to);
  }

  private Siege step(int at, String keys) {
    steps.add(new Timed(at, keys));
    return this;
  }

  private Scenario scenario() {
    List<String> members = new ArrayList<>(List.of("eve"));
    for (int i = 0; i < PHONES; i++) members.add("p" + i);
    List<String> nodes = members.stream().map("{'id': '%s', 'role': 'phone'}"::formatted).toList();
    List<String> sorted =
        steps.stream()
            .sorted(Comparator.comparingDouble(Timed::at))
            .map(step -> "{'at': %s, %s}".formatted(step.at(), step.keys()))
            .toList();
    String inHall = names(Stream.concat(members.stream(), Stream.of("new")).toList());
    String json =
        """
        {'name': 'siege', 'seed': %d, 'duration_s': %d,
         'nodes': [%s, {'id': 'new', 'role': 'phone', 'fresh': true}],
         'cells': [{'id': 'hall', 'nodes': %s, %s}, {'id': 'annex', 'nodes': [], %s}],
         'rooms': [{'id': 'talk', 'creator': 'p0', 'moderators': ['p1', 'eve'], 'members': %s}],
         'steps': %s, 'expect': [%s]}
        """
            .formatted(
                seed,
                END_SECONDS,
                String.join(",", nodes),
                inHall,
                RADIO,
                RADIO,
                names(members),
                sorted,
                expectations);
    return Scenario.parse(json.replace('\'', '"'));
  }

  private static String names(List<String> nodes) {
    return nodes.stream().map(node -> "'" + node + "'").toList().toString();
  }
}
