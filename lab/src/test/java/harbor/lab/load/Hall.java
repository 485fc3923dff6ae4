package harbor.lab.load;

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
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Phones in one room, on one broadcast channel that loses a tenth. JSON uses single quotes. */
final class Hall {
  /** A message with its envelope, on average. */
  static final int MESSAGE_BYTES = 170;

  private record Timed(double at, String keys) {}

  private final int phones;
  private final String radio;
  private final Random random = new Random(1);
  private final List<Timed> steps = new ArrayList<>();
  private final List<String> expectations = new ArrayList<>();
  private final List<Line> lines = new ArrayList<>();
  private int seed = 1;

  private Hall(int phones, String radio) {
    this.phones = phones;
    this.radio = radio + ", 'mode': 'broadcast', 'loss': 0.1";
  }

  static Hall bluetooth(int phones, int channelKbit, int linkKbit, int roundTripMillis) {
    String radio =
        "'kind': 'bluetooth', 'channel_kbit': %d, 'link_kbit': %d, 'rtt_ms': %d, 'mtu': 244";
    return new Hall(phones, radio.formatted(channelKbit, linkKbit, roundTripMillis));
  }

  static Hall wifi(int phones, int channelKbit) {
    String radio =
        "'kind': 'wifi', 'channel_kbit': %d, 'link_kbit': 1000, 'rtt_ms': 20, 'mtu': 1400";
    return new Hall(phones, radio.formatted(channelKbit));
  }

  /** Of the links and the nodes. The talk stays the same. */
  Hall withSeed(int seed) {
    this.seed = seed;
    return this;
  }

  /** At random times, by any of the first {@code talkers} phones. */
  Hall talk(int from, int to, double perSecond, int talkers) {
    for (int i = 0; i < perSecond * (to - from); i++) {
      String text = steps.size() + " " + "x".repeat(random.nextInt(100));
      String keys = "'do': 'send', 'node': 'p%d', 'room': 'talk', 'id': 'm%d', 'text': '%s'";
      double at = from + random.nextInt(1_000 * (to - from)) / 1_000.0;
      steps.add(new Timed(at, keys.formatted(random.nextInt(talkers), steps.size(), text)));
    }
    return this;
  }

  /** The last {@code count} phones are out of range for a while. */
  Hall away(int from, int to, int count) {
    return away(from, to, names(phones - count, phones));
  }

  /** So is the hub, which a rehearsal finds: it is the one who sends most. */
  Hall hubAway(int from, int to) {
    Map<String, Long> frames = new HashMap<>();
    List<Line> rehearsal = new ArrayList<>();
    Simulation.run(scenario(from), rehearsal::add, each -> {});
    for (Line line : rehearsal) {
      if (line instanceof Line.Air air)
        air.senders().forEach((node, count) -> frames.merge(node, count.longValue(), Long::sum));
    }
    String hub = Collections.max(frames.entrySet(), Map.Entry.comparingByValue()).getKey();
    return away(from, to, List.of("'" + hub + "'"));
  }

  private Hall away(int from, int to, List<String> nodes) {
    String keys = "'do': '%s', 'cell': 'hall', 'nodes': " + nodes;
    steps.add(new Timed(from, keys.formatted("exit")));
    steps.add(new Timed(to, keys.formatted("enter")));
    return this;
  }

  Hall expect(String keys) {
    expectations.add("{" + keys + "}");
    return this;
  }

  /** Returns the promises that were broken. */
  List<String> run(int seconds) {
    Scenario scenario = scenario(seconds);
    Simulation.run(scenario, lines::add, each -> {});
    Verdict verdict = Checker.judge(Evidence.of(scenario, lines));
    return verdict.held() ? List.of() : verdict.lines();
  }

  /** Messages a second that were shown, counted as delivered once for all the phones together. */
  double deliveryRate(int from, int to) {
    long shown =
        lines.stream()
            .filter(line -> line instanceof Line.Shown && from < line.t() && line.t() <= to)
            .count();
    long own =
        lines.stream()
            .filter(line -> line instanceof Line.Sent && from < line.t() && line.t() <= to)
            .count();
    return (double) (shown - own) / (phones - 1) / (to - from);
  }

  private Scenario scenario(int seconds) {
    List<String> nodes =
        IntStream.range(0, phones).mapToObj("{'id': 'p%d', 'role': 'phone'}"::formatted).toList();
    List<String> sorted =
        steps.stream()
            .filter(step -> step.at() <= seconds)
            .sorted(Comparator.comparingDouble(Timed::at))
            .map(step -> "{'at': %s, %s}".formatted(step.at(), step.keys()))
            .toList();
    String json =
        """
        {'name': 'hall', 'seed': 1, 'duration_s': %d, 'nodes': %s,
         'cells': [{'id': 'hall', 'nodes': %s, %s}],
         'rooms': [{'id': 'talk', 'creator': 'p0', 'moderators': [], 'members': %s}],
         'steps': %s, 'expect': %s}
        """
            .formatted(
                seconds, nodes, names(0, phones), radio, names(1, phones), sorted, expectations);
    return Scenario.parse(json.replace('\'', '"')).withSeed(seed);
  }

  private static List<String> names(int from, int to) {
    return IntStream.range(from, to).mapToObj("'p%d'"::formatted).toList();
  }
}
