package harbor.lab.mesh;

import harbor.lab.check.Checker;
import harbor.lab.check.Evidence;
import harbor.lab.check.Verdict;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Phones in Bluetooth cells and in one room, who talk for a while. JSON uses single quotes. */
final class Floor {
  static final int TALK_FROM = 10;
  static final int TALK_TO = 130;

  private record Timed(double at, String keys) {}

  /**
   * @param ratio all bytes on the air, for each byte of the messages
   * @param complaints empty if nothing was lost and all views agree
   */
  record Outcome(double ratio, double p90Seconds, List<String> complaints) {}

  final List<String> phones;
  final Random random = new Random(1);
  private final int seed;
  private final List<String> cells = new ArrayList<>();
  private final List<Timed> steps = new ArrayList<>();
  private final Map<String, Integer> sentAt = new HashMap<>();

  Floor(int count) {
    this(count, 1);
  }

  /** The seed is the simulation's, and leaves the talk as it is. */
  Floor(int count, int seed) {
    this.seed = seed;
    phones = IntStream.range(0, count).mapToObj(i -> "'p" + i + "'").toList();
  }

  Floor cell(String id, List<String> nodes, String keys) {
    cells.add(
        """
        {'id': '%s', 'nodes': %s, 'kind': 'bluetooth', 'channel_kbit': %d, 'link_kbit': 100,
         'rtt_ms': 2000, 'mtu': 244, %s}"""
            .formatted(id, nodes, Math.max(1_000, 10 * nodes.size()), keys));
    return this;
  }

  /** One cell of connections, about six for each phone. */
  void connect(String losses) {
    Set<Set<String>> pairs = new LinkedHashSet<>();
    for (int i = 0; i < 3; i++) {
      List<String> ring = new ArrayList<>(phones);
      Collections.shuffle(ring, random);
      for (int at = 0; at < ring.size(); at++)
        pairs.add(new TreeSet<>(List.of(ring.get(at), ring.get((at + 1) % ring.size()))));
    }
    cell("hall", phones, "'mode': 'unicast', 'pairs': " + pairs + ", " + losses);
  }

  Floor step(double at, String keys) {
    steps.add(new Timed(at, keys));
    return this;
  }

  /** One message a second. */
  Outcome talk(List<String> talkers) {
    for (int at = TALK_FROM; at < TALK_TO; at++) {
      sentAt.put("m" + at, at);
      String keys = "'do': 'send', 'node': %s, 'room': 'talk', 'id': 'm%d', 'text': '%060d'";
      step(at, keys.formatted(talkers.get(random.nextInt(talkers.size())), at, at));
    }
    Scenario scenario = scenario();
    List<Line> lines = new ArrayList<>();
    Simulation.run(scenario, lines::add, seconds -> {});
    Verdict verdict = Checker.judge(Evidence.of(scenario, lines));
    double air = 0;
    double messages = 0;
    List<Double> delays = new ArrayList<>();
    for (Line line : lines) {
      if (line instanceof Line.Air each) air += (double) each.bytes();
      else if (line instanceof Line.Sent each) messages += each.bytes();
      else if (line instanceof Line.Shown each && talkers.contains("'" + each.node() + "'"))
        delays.add(each.t() - sentAt.getOrDefault(each.id(), 0));
    }
    delays.sort(null);
    return new Outcome(
        air / messages,
        delays.get(delays.size() * 9 / 10),
        verdict.held() ? List.of() : verdict.lines());
  }

  private Scenario scenario() {
    steps.sort(Comparator.comparingDouble(Timed::at));
    String json =
        """
        {'name': 'floor', 'seed': %d, 'duration_s': %d, 'nodes': %s, 'cells': %s,
         'rooms': [{'id': 'talk', 'creator': 'p0', 'members': %s}], 'steps': %s}
        """
            .formatted(
                seed,
                TALK_TO + 70,
                phones.stream().map("{'id': %s, 'role': 'phone'}"::formatted).toList(),
                cells,
                phones.subList(1, phones.size()),
                steps.stream()
                    .map(each -> "{'at': %s, %s}".formatted(each.at(), each.keys()))
                    .toList());
    return Scenario.parse(json.replace('\'', '"'));
  }
}
