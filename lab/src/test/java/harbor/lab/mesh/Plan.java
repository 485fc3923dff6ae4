package harbor.lab.mesh;

import harbor.lab.KnownMiss;
import harbor.lab.RecordHash;
import harbor.lab.check.Checker;
import harbor.lab.check.Evidence;
import harbor.lab.check.Verdict;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Builds a small venue, simulates it, and holds it to its promises. JSON uses single quotes. */
public final class Plan {
  private static final String RADIO =
      "'kind': 'bluetooth', 'channel_kbit': 1000, 'link_kbit': 100, 'loss': 0.1, 'mtu': 244";
  private static final String FLOOR = RADIO + ", 'mode': 'both', 'range_m': 15, 'fringe_m': 20";

  public static final String BROADCASTS = RADIO + ", 'mode': 'broadcast', 'rtt_ms': 2000";
  public static final String CONNECTIONS = RADIO + ", 'mode': 'unicast', 'rtt_ms': 2000";
  public static final String QUICK_BROADCASTER = FLOOR + ", 'rtt_ms': 2000";
  public static final String ANDROID =
      FLOOR + ", 'rtt_ms': 300, 'broadcast_kbit': 14.6, 'broadcast_ms': 145";
  public static final String GUEST_WIFI =
      "'kind': 'wifi', 'mode': 'unicast', 'channel_kbit': 20000, 'link_kbit': 1000, 'rtt_ms': 20,"
          + " 'loss': 0.1, 'mtu': 1400";
  public static final String INTERNET =
      "'kind': 'internet', 'link_kbit': 10000, 'rtt_ms': 80, 'loss': 0.01";

  private record Timed(double at, String keys) {}

  private final int seconds;
  private final int seed;
  private final Random random = new Random(1);
  private final List<String> nodes = new ArrayList<>();
  private final List<String> cells = new ArrayList<>();
  private final List<String> rooms = new ArrayList<>();
  private final List<Timed> steps = new ArrayList<>();
  private final List<String> figures = new ArrayList<>();
  private final List<Line> lines = new ArrayList<>();

  public Plan(int seconds) {
    this(seconds, 1);
  }

  /** The seed is the simulation's, and leaves the talk as it is. */
  public Plan(int seconds, int seed) {
    this.seed = seed;
    this.seconds = seconds;
  }

  @SafeVarargs
  public static List<String> all(List<String>... groups) {
    List<String> all = new ArrayList<>();
    for (List<String> group : groups) all.addAll(group);
    return all;
  }

  /** Nodes that stand on no floor. */
  public List<String> nodes(String prefix, String role, int count) {
    return add(prefix, count, () -> "'role': '%s'".formatted(role));
  }

  /** They are off, and hold nothing, until they are started. */
  public List<String> freshPhones(String prefix, int count) {
    return add(prefix, count, () -> "'role': 'phone', 'fresh': true");
  }

  /** They hold their part of the set-up, and wait to be started. */
  public List<String> phonesThatAreOff(String prefix, int count) {
    return add(prefix, count, () -> "'role': 'phone', 'off_since': -1");
  }

  /** Nodes that stand in a square of this side, about a point on a floor's x axis. */
  public List<String> nodes(String prefix, String role, int count, double x, double side) {
    return add(prefix, count, () -> "'role': '%s', 'xy': %s".formatted(role, near(x, side)));
  }

  public void cell(String id, String radio, List<String> members) {
    cells.add("{'id': '%s', %s, 'nodes': %s}".formatted(id, radio, members));
  }

  public void room(String id, List<String> members) {
    rooms.add(
        "{'id': '%s', 'creator': %s, 'members': %s}"
            .formatted(id, members.get(0), members.subList(1, members.size())));
  }

  public void step(double at, String keys) {
    steps.add(new Timed(at, keys));
  }

  public void befall(double at, String what, List<String> whom) {
    step(at, "'do': '%s', 'nodes': %s".formatted(what, whom));
  }

  public void walk(double at, List<String> whom, double x) {
    for (String node : whom)
      step(at, "'do': 'walk', 'node': %s, 'to': %s, 'for_s': 10".formatted(node, near(x, 2)));
  }

  public void join(double at, List<String> whom, String room) {
    for (String node : whom)
      step(at, "'do': 'join', 'node': %s, 'room': '%s'".formatted(node, room));
  }

  public void talk(String room, List<String> talkers, double from, double to, double perSecond) {
    talk(room, talkers, from, to, perSecond, 40);
  }

  public void talk(
      String room, List<String> talkers, double from, double to, double perSecond, int textBytes) {
    for (int i = 0; i < (to - from) * perSecond; i++) {
      byte[] text = new byte[textBytes / 2];
      random.nextBytes(text);
      step(
          from + random.nextDouble() * (to - from),
          "'do': 'send', 'node': %s, 'room': '%s', 'id': 'm%d', 'text': '%s'"
              .formatted(
                  talkers.get(random.nextInt(talkers.size())),
                  room,
                  steps.size(),
                  HexFormat.of().formatHex(text)));
    }
  }

  /** The rest of the conference: the rooms other0 to other9, which only the talkers are in. */
  public void otherRooms(List<String> talkers, double from, double to, double perSecond) {
    for (int i = 0; i < 10; i++) {
      room("other" + i, talkers);
      talk("other" + i, talkers, from, to, perSecond / 10);
    }
  }

  public void expect(String keys) {
    figures.add("{" + keys + "}");
  }

  public void expectCaughtUp(int since, int withinSeconds) {
    expect("'check': 'caught_up', 'since': %d, 'within_s': %d".formatted(since, withinSeconds));
  }

  public void assertHolds(KnownMiss... misses) {
    KnownMiss.assertKeeps(run(), List.of(misses));
  }

  /** It prints a hash of the record, so that two logs show a run that did not repeat. */
  public Verdict run() {
    steps.sort(Comparator.comparingDouble(Timed::at));
    String json =
        """
        {'name': 'plan', 'seed': %d, 'duration_s': %d, 'nodes': %s, 'cells': %s, 'rooms': %s,
         'steps': %s, 'expect': %s}"""
            .formatted(
                seed,
                seconds,
                nodes,
                cells,
                rooms,
                steps.stream()
                    .map(each -> "{'at': %s, %s}".formatted(each.at(), each.keys()))
                    .toList(),
                figures);
    Scenario scenario = Scenario.parse(json.replace('\'', '"'));
    Simulation.run(scenario, lines::add, time -> {});
    System.out.printf(
        "%d nodes, %d steps, seed %d: record %s%n",
        nodes.size(), steps.size(), seed, RecordHash.of(lines));
    return Checker.judge(Evidence.of(scenario, lines));
  }

  /** After the run. */
  public <L extends Line> Stream<L> lines(Class<L> type) {
    return lines.stream().filter(type::isInstance).map(type::cast);
  }

  /** After the run. */
  public long airBytes(String cell, int from, int to) {
    return lines(Line.Air.class)
        .filter(air -> air.cell().equals(cell) && from < air.t() && air.t() <= to)
        .mapToLong(Line.Air::bytes)
        .sum();
  }

  private List<String> add(String prefix, int count, Supplier<String> keys) {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      names.add("'" + prefix + i + "'");
      nodes.add("{'id': %s, %s}".formatted(names.get(i), keys.get()));
    }
    return names;
  }

  private List<Double> near(double x, double side) {
    return List.of(x + (random.nextDouble() - 0.5) * side, (random.nextDouble() - 0.5) * side);
  }
}
