package harbor.lab.mesh;

import harbor.lab.check.Checker;
import harbor.lab.check.Evidence;
import harbor.lab.check.Verdict;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Two halls, each with a gateway, Wi-Fi, a foyer and four sessions. Of each session's ten phones,
 * two are also heard in the foyer, and four others are on Wi-Fi. One door of the second hall is
 * heard in both foyers. All are in the rooms "talk" and "keynote". JSON uses single quotes.
 */
final class Halls {
  static final int SESSIONS = 4;
  static final List<String> GATEWAYS = List.of("'g0'", "'g1'");

  private static final int SEATS = 10;
  private static final String BLUETOOTH =
      "'kind': 'bluetooth', 'link_kbit': 100, 'rtt_ms': 2000, 'mtu': 244";
  private static final String WIFI = "'kind': 'wifi', 'link_kbit': 1000, 'rtt_ms': 20, 'mtu': 1400";

  private record Timed(double at, String keys) {}

  private record Message(double at, String room) {}

  private final int seed;
  private final Random random = new Random(1);
  private final List<Timed> steps = new ArrayList<>();
  private final Map<String, Message> messages = new HashMap<>();
  private final List<Line> lines = new ArrayList<>();

  /** The seed is the simulation's, and leaves the talk as it is. */
  Halls(int seed) {
    this.seed = seed;
  }

  static List<String> seats(int hall, int from, int to) {
    return IntStream.range(0, SESSIONS)
        .boxed()
        .flatMap(session -> seats(hall, session, from, to).stream())
        .toList();
  }

  static List<String> seats(int hall, int session, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(seat -> "'h%ds%dp%d'".formatted(hall, session, seat))
        .toList();
  }

  static List<String> phones() {
    return joined(seats(0, 0, SEATS), seats(1, 0, SEATS));
  }

  Halls step(double at, String keys) {
    steps.add(new Timed(at, keys));
    return this;
  }

  Halls talk(String room, List<String> talkers, int from, int to, int perSecond) {
    for (int i = from * perSecond; i < to * perSecond; i++) {
      String id = "m" + messages.size();
      double at = (double) i / perSecond;
      String talker = talkers.get(random.nextInt(talkers.size()));
      String text = id + Long.toHexString(random.nextLong()).repeat(3);
      messages.put(id, new Message(at, room));
      String keys = "'do': 'send', 'node': %s, 'room': '%s', 'id': '%s', 'text': '%s'";
      step(at, keys.formatted(talker, room, id, text));
    }
    return this;
  }

  /** Returns the complaints: none if nothing was lost and all views agree. */
  List<String> run(int seconds) {
    Scenario scenario = scenario(seconds);
    Simulation.run(scenario, lines::add, progress -> {});
    Verdict verdict = Checker.judge(Evidence.of(scenario, lines));
    return verdict.held() ? List.of() : verdict.lines();
  }

  /** All bytes in the cells whose names so begin, for each byte of the messages. */
  double ratio(String cells) {
    double air = 0;
    double sent = 0;
    for (Line line : lines) {
      if (line instanceof Line.Air each && each.cell().startsWith(cells))
        air += (double) each.bytes();
      else if (line instanceof Line.Sent each) sent += each.bytes();
    }
    return air / sent;
  }

  /** Within how many seconds nine in ten were shown, of a room's messages since then. */
  double p90Seconds(String room, int since) {
    List<Double> delays = new ArrayList<>();
    for (Line line : lines) {
      if (!(line instanceof Line.Shown shown)) continue;
      Message message = messages.get(shown.id());
      if (message != null && message.room().equals(room) && message.at() >= since)
        delays.add(shown.t() - message.at());
    }
    delays.sort(null);
    return delays.get(delays.size() * 9 / 10);
  }

  /** When the last phone showed the last message that was sent before then. */
  double caughtUpAt(int sentBefore) {
    double last = 0;
    for (Line line : lines) {
      if (!(line instanceof Line.Shown shown) || shown.node().equals("home")) continue;
      Message message = messages.get(shown.id());
      if (message != null && message.at() < sentBefore) last = Math.max(last, shown.t());
    }
    return last;
  }

  private Scenario scenario(int seconds) {
    List<String> cells = new ArrayList<>();
    for (int hall = 0; hall < 2; hall++) {
      List<String> gateway = GATEWAYS.subList(hall, hall + 1);
      List<String> doors = joined(seats(hall, 0, 2), hall == 0 ? seats(1, 0, 0, 1) : List.of());
      cells.add(cell("foyer" + hall, BLUETOOTH, joined(doors, gateway)));
      cells.add(cell("wifi" + hall, WIFI, joined(seats(hall, 2, 6), gateway)));
      for (int session = 0; session < SESSIONS; session++)
        cells.add(cell("session" + hall + session, BLUETOOTH, seats(hall, session, 0, SEATS)));
    }
    steps.sort(Comparator.comparingDouble(Timed::at));
    String json =
        """
        {'name': 'halls', 'seed': %7$d, 'duration_s': %d,
         'nodes': [{'id': 'home', 'role': 'home'}, {'id': 'g0', 'role': 'gateway'},
                   {'id': 'g1', 'role': 'gateway'}, %s],
         'cells': [%s, {'id': 'net', 'kind': 'internet', 'nodes': %s, 'link_kbit': 10000,
                        'rtt_ms': 80, 'loss': 0}],
         'rooms': [{'id': 'talk', 'creator': 'home', 'members': %5$s},
                   {'id': 'keynote', 'creator': 'home', 'members': %5$s}],
         'steps': %6$s}
        """
            .formatted(
                seconds,
                String.join(
                    ",", phones().stream().map("{'id': %s, 'role': 'phone'}"::formatted).toList()),
                String.join(",", cells),
                GATEWAYS,
                phones(),
                steps.stream()
                    .map(each -> "{'at': %s, %s}".formatted(each.at(), each.keys()))
                    .toList(),
                seed);
    return Scenario.parse(json.replace('\'', '"'));
  }

  private static String cell(String id, String radio, List<String> nodes) {
    return "{'id': '%s', 'nodes': %s, 'mode': 'broadcast', 'channel_kbit': 1000, 'loss': 0.1, %s}"
        .formatted(id, nodes, radio);
  }

  private static List<String> joined(List<String> some, List<String> others) {
    List<String> all = new ArrayList<>(some);
    all.addAll(others);
    return all;
  }
}
