package harbor.lab.mesh;

import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.KnownMiss;
import harbor.lab.check.Checker;
import harbor.lab.check.Evidence;
import harbor.lab.check.Promise;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.params.IntRangeSource;

/**
 * Two halls with a Wi-Fi each, and a foyer between them. In each, 18 of 24 phones have only
 * Bluetooth connections, on a channel that carries two thirds of a copy of the talk for each. Every
 * phone is in one of twelve rooms, which span both halls. JSON uses single quotes.
 */
@Execution(CONCURRENT)
class BasinTest {
  private static final int PHONES = 24;
  private static final int ON_WIFI = 6;
  private static final int ROOMS = 12;
  private static final int PER_SECOND = 8;
  private static final int TALK_FROM = 10;
  private static final int TALK_TO = 70;

  private record Timed(double at, String keys) {}

  private final Random random = new Random(1);
  private final List<String> phones =
      IntStream.range(0, 2 * PHONES).mapToObj("'p%d'"::formatted).toList();
  private final List<String> east = phones.subList(0, PHONES);
  private final List<String> west = phones.subList(PHONES, 2 * PHONES);
  private final List<Timed> steps = new ArrayList<>();

  private int seed = 1;
  private List<KnownMiss> misses = List.of();

  private final Map<String, Double> talkedAt = new HashMap<>();
  private final List<Double> waits = new ArrayList<>();

  @Test
  void membersAreServedInTimeAndOtherRoomsComeWhenTheyAreJoined() {
    expectInTime(0.7);
  }

  @ParameterizedTest(name = "seed {0}")
  @IntRangeSource(from = 1, to = 10, closed = true)
  void nineInTenOfEveryRoomsMessagesComeInTime(int seed) {
    this.seed = seed;
    expectInTime(
        0.9,
        new KnownMiss(Promise.LATENCY, "room ", "on 8 seeds of 10, with 75% in time at worst"),
        new KnownMiss(Promise.LATENCY, "Bluetooth 10.", "on seed 10: 10.17 s, for 10"),
        new KnownMiss(
            Promise.CAUGHT_UP, "on 3 seeds of 10: at worst 23.5 s for 20, and 43.2 s for 30"));
  }

  private void expectInTime(double share, KnownMiss... misses) {
    this.misses = List.of(misses);
    // Each joins alone, and must then find its feeder anew.
    step(240, "'do': 'exit', 'cell': 'east', 'nodes': %s".formatted(east));
    for (int i = ON_WIFI; i < PHONES - 2; i++)
      step(241, "'do': 'join', 'node': %s, 'room': 'r%d'".formatted(east.get(i), (i + 1) % ROOMS));
    step(250, "'do': 'enter', 'cell': 'east', 'nodes': %s".formatted(east));
    expect(
        "{'check': 'latency', 'to': 70, 'share': %s}".formatted(share),
        "{'check': 'caught_up', 'since': 70, 'within_s': 20}",
        "{'check': 'caught_up', 'since': 250, 'within_s': 30}");
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 6})
  void aRushThatFillsTheChannelForAMinuteLetsOtherRoomsPass(int seed) {
    this.seed = seed;
    for (int i = 0; i < 240; i++) say(20 + i / 40.0, phones.get(i % phones.size()), "all");
    expect("{'check': 'caught_up', 'since': 70, 'within_s': 100}");
    // Behind the rush they would wait for a minute. On one seed in five they wait 10 to 13 s.
    KnownMiss.assertBelow(waits.get(waits.size() * 9 / 10), 10, 20);
  }

  @ParameterizedTest(name = "seed {0}")
  @IntRangeSource(from = 9, to = 40, closed = true)
  void soItDoesOnEverySeed(int seed) {
    aRushThatFillsTheChannelForAMinuteLetsOtherRoomsPass(seed);
  }

  @Test
  void phonesFindOtherFeedersWhenTheirsLoseTheWifi() {
    step(25, "'do': 'exit', 'cell': 'east-wifi', 'nodes': %s".formatted(east.subList(2, 4)));
    step(25, "'do': 'exit', 'cell': 'east', 'nodes': %s".formatted(east.subList(4, 5)));
    expect("{'check': 'caught_up', 'since': 70, 'within_s': 90}");
  }

  private void expect(String... figures) {
    for (int i = 0; i < (TALK_TO - TALK_FROM) * PER_SECOND; i++) {
      int talker = random.nextInt(phones.size());
      say(TALK_FROM + (double) i / PER_SECOND, phones.get(talker), "r" + talker % ROOMS);
    }
    Scenario scenario = scenario(List.of(figures));
    List<Line> lines = new ArrayList<>();
    Simulation.run(scenario, lines::add, seconds -> {});
    Verdict verdict = Checker.judge(Evidence.of(scenario, lines));
    for (Line line : lines) {
      if (line instanceof Line.Shown shown && talkedAt.containsKey(shown.id()))
        waits.add(shown.t() - talkedAt.getOrDefault(shown.id(), 0.0));
    }
    waits.sort(null);
    KnownMiss.assertKeeps(verdict, misses);
  }

  private void say(double at, String phone, String room) {
    String keys = "'do': 'send', 'node': %s, 'room': '%s', 'id': 'm%d', 'text': '%050d'";
    if (!room.equals("all")) talkedAt.put("m" + steps.size(), at);
    step(at, keys.formatted(phone, room, steps.size(), steps.size()));
  }

  private void step(double at, String keys) {
    steps.add(new Timed(at, keys));
  }

  private Scenario scenario(List<String> figures) {
    List<String> foyer =
        List.of(east.get(0), east.get(1), east.get(23), west.get(0), west.get(1), west.get(23));
    List<String> cells =
        List.of(
            connections("east", east, 170),
            connections("west", west, 170),
            connections("foyer", foyer, 1_000),
            wifi("east-wifi", east.subList(0, ON_WIFI)),
            wifi("west-wifi", west.subList(0, ON_WIFI)));
    List<String> rooms = new ArrayList<>(List.of(room("all", phones)));
    for (int i = 0; i < ROOMS; i++) {
      List<String> members = new ArrayList<>();
      for (int at = i; at < phones.size(); at += ROOMS) members.add(phones.get(at));
      rooms.add(room("r" + i, members));
    }
    steps.sort(Comparator.comparingDouble(Timed::at));
    String json =
        """
        {'name': 'halls', 'seed': %d, 'duration_s': 300, 'nodes': %s, 'cells': %s, 'rooms': %s,
         'steps': %s, 'expect': %s}"""
            .formatted(
                seed,
                phones.stream().map("{'id': %s, 'role': 'phone'}"::formatted).toList(),
                cells,
                rooms,
                steps.stream()
                    .map(each -> "{'at': %s, %s}".formatted(each.at(), each.keys()))
                    .toList(),
                figures);
    return Scenario.parse(json.replace('\'', '"'));
  }

  private static String room(String id, List<String> members) {
    return "{'id': '%s', 'creator': %s, 'members': %s}"
        .formatted(id, members.get(0), members.subList(1, members.size()));
  }

  private String connections(String id, List<String> nodes, int channelKbit) {
    Set<Set<String>> pairs = new LinkedHashSet<>();
    for (int i = 0; i < 3; i++) {
      List<String> ring = new ArrayList<>(nodes);
      Collections.shuffle(ring, random);
      for (int at = 0; at < ring.size(); at++)
        pairs.add(new TreeSet<>(List.of(ring.get(at), ring.get((at + 1) % ring.size()))));
    }
    return """
        {'id': '%s', 'nodes': %s, 'kind': 'bluetooth', 'mode': 'unicast', 'pairs': %s,
         'channel_kbit': %d, 'link_kbit': 100, 'rtt_ms': 2000, 'loss': 0.1, 'mtu': 244}"""
        .formatted(id, nodes, pairs, channelKbit);
  }

  private static String wifi(String id, List<String> nodes) {
    return """
        {'id': '%s', 'nodes': %s, 'kind': 'wifi', 'mode': 'broadcast', 'channel_kbit': 6000,
         'link_kbit': 1000, 'rtt_ms': 20, 'loss': 0.1, 'mtu': 1400}"""
        .formatted(id, nodes);
  }
}
