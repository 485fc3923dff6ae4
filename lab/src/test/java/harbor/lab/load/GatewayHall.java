package harbor.lab.load;

import harbor.lab.check.Checker;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Phones and a gateway in the cell "hall". The gateway's line is the cell "uplink". One more phone
 * is online, and all are in the rooms "talk" and "news". JSON uses single quotes.
 */
final class GatewayHall {
  static final String BLUETOOTH =
      "'kind': 'bluetooth', 'channel_kbit': 1000, 'link_kbit': 100, 'loss': 0.1, 'mtu': 244";
  static final String WIFI =
      "'kind': 'wifi', 'channel_kbit': 6000, 'link_kbit': 1000, 'loss': 0.1, 'mtu': 1400";

  private record Timed(double at, String json) {}

  private final Random random = new Random(1);
  private final String radio;
  private final List<String> phones;
  private final List<Timed> steps = new ArrayList<>();
  private final List<String> expectations = new ArrayList<>();
  private double longShare;

  /** On a floor they stand in a row, 12 m apart. */
  GatewayHall(int phoneCount, String radio) {
    this.radio = radio;
    this.phones = IntStream.range(0, phoneCount).mapToObj(i -> "'p" + i + "'").toList();
  }

  GatewayHall step(double at, String keys) {
    steps.add(new Timed(at, "{'at': %s, %s}".formatted(at, keys)));
    return this;
  }

  GatewayHall tune(double at, String cell, String keys) {
    return step(at, "'do': 'tune', 'cell': '%s', %s".formatted(cell, keys));
  }

  GatewayHall away(String node, String cell, double from, double to) {
    String keys = "'cell': '%s', 'nodes': ['%s']".formatted(cell, node);
    return step(from, "'do': 'exit', " + keys).step(to, "'do': 'enter', " + keys);
  }

  /** For the talk that is added after this. A long message has up to 4,000 bytes. */
  GatewayHall withLongMessages(double share) {
    longShare = share;
    return this;
  }

  /** Every second message is said online. */
  GatewayHall talk(String room, int from, int to, double perSecond) {
    for (int i = 0; i < (to - from) * perSecond; i++) {
      String node = i % 2 == 0 ? "'online'" : phones.get(random.nextInt(phones.size()));
      byte[] text = new byte[20 + (random.nextDouble() < longShare ? random.nextInt(1_950) : 0)];
      random.nextBytes(text);
      step(
          from + i / perSecond,
          "'do': 'send', 'node': %s, 'room': '%s', 'id': 'm%d', 'text': '%s'"
              .formatted(node, room, steps.size(), HexFormat.of().formatHex(text)));
    }
    return this;
  }

  GatewayHall expect(String keys) {
    expectations.add("{" + keys + "}");
    return this;
  }

  GatewayHall expectCaughtUp(int since, int withinSeconds) {
    return expect(
        "'check': 'caught_up', 'since': %d, 'within_s': %d".formatted(since, withinSeconds));
  }

  List<String> brokenPromisesAfter(int seconds) {
    return brokenPromisesAfter(seconds, 1);
  }

  List<String> brokenPromisesAfter(int seconds, int seed) {
    Scenario scenario = scenario(seconds).withSeed(seed);
    List<Line> record = new ArrayList<>();
    Simulation.run(scenario, record::add, progress -> {});
    return Checker.judge(scenario, record).brokenLines();
  }

  private Scenario scenario(int seconds) {
    steps.sort(Comparator.comparingDouble(Timed::at));
    List<String> inHall = new ArrayList<>(List.of("'gateway'"));
    inHall.addAll(phones);
    List<String> nodes = new ArrayList<>();
    for (int i = 0; i < inHall.size(); i++) {
      String place = radio.contains("range_m") ? ", 'xy': [%d, 0]".formatted(12 * i) : "";
      String role = i == 0 ? "gateway" : "phone";
      nodes.add("{'id': %s, 'role': '%s'%s}".formatted(inHall.get(i), role, place));
    }
    String line = "'kind': 'internet', 'link_kbit': 10000, 'rtt_ms': 80, 'loss': 0.01";
    String json =
        """
        {'name': 'hall', 'seed': 1, 'duration_s': %1$d,
         'nodes': [{'id': 'home', 'role': 'home'}, {'id': 'online', 'role': 'phone'}, %2$s],
         'cells': [{'id': 'hall', 'nodes': %3$s, %4$s},
                   {'id': 'uplink', 'nodes': ['gateway'], %5$s},
                   {'id': 'net', 'nodes': ['online'], %5$s}],
         'rooms': [{'id': 'talk', 'creator': 'online', 'members': %6$s},
                   {'id': 'news', 'creator': 'online', 'members': %6$s}],
         'steps': %7$s, 'expect': %8$s}
        """
            .formatted(
                seconds,
                String.join(",", nodes),
                inHall,
                radio,
                line,
                phones,
                steps.stream().map(Timed::json).toList(),
                expectations);
    return Scenario.parse(json.replace('\'', '"'));
  }
}
