package harbor.lab.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.KnownMiss;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message must reach b through strangers, in a venue too large for them to copy whole stores. */
class StrangersBetweenTest {
  private static final String FLOOR =
      "'id': 'hall', 'kind': 'bluetooth', 'mode': 'both', 'channel_kbit': 1000, 'link_kbit': 100,"
          + " 'broadcast_kbit': 14.6, 'broadcast_ms': 145, 'rtt_ms': 300, 'loss': 0, 'mtu': 244, 'range_m': 15";
  private static final String WIFI =
      "'id': 'hall', 'kind': 'wifi', 'mode': 'broadcast', 'channel_kbit': 6000, 'link_kbit': 1000,"
          + " 'rtt_ms': 20, 'loss': 0, 'mtu': 1400";
  private static final String BROADCASTS =
      "'id': 'hall', 'kind': 'bluetooth', 'mode': 'broadcast', 'channel_kbit': 1000,"
          + " 'link_kbit': 100, 'rtt_ms': 2000, 'loss': 0, 'mtu': 244";
  private static final String NET =
      "'id': 'net', 'kind': 'internet', 'link_kbit': 10000, 'rtt_ms': 80, 'loss': 0";

  /** A server has had the message, so it is no cargo. Both hang from x, and x hangs from r. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void twoMembersOfOneBranchFindEachOtherWithNoServer(int seed) {
    String scenario =
        """
        {'name': 'branch', 'seed': %d, 'duration_s': 400,
         'nodes': [{'id': 'r', 'role': 'phone', 'xy': [0, 0], 'fresh': true},
                   {'id': 'x', 'role': 'phone', 'xy': [12, 0], 'fresh': true, 'pocket': true},
                   {'id': 'a', 'role': 'phone', 'xy': [20, 10], 'pocket': true},
                   {'id': 'b', 'role': 'phone', 'xy': [20, -10], 'pocket': true},
                   {'id': 'home', 'role': 'home'}],
         'cells': [{%s, 'nodes': ['r', 'x', 'a', 'b']}, {%s, 'nodes': ['a']}],
         'rooms': [{'id': 'other', 'creator': 'a', 'members': []},
                   {'id': 'chat', 'creator': 'a', 'members': ['b']}],
         'steps': [%s,
           {'at': 1, 'do': 'start', 'nodes': ['r', 'x']},
           {'at': 20, 'do': 'exit', 'cell': 'hall', 'nodes': ['a', 'b']},
           {'at': 30, 'do': 'send', 'node': 'a', 'room': 'chat', 'id': 'last', 'text': 'at six'},
           {'at': 50, 'do': 'exit', 'cell': 'net', 'nodes': ['a']},
           {'at': 90, 'do': 'enter', 'cell': 'hall', 'nodes': ['a', 'b']}]}"""
            .formatted(seed, FLOOR, NET, pastBy("a"));

    assertThat(whenShownToB(scenario)).isLessThan(90 + 90);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aPhoneTwoStrangersAwayFromALineLearnsThatItWasDown(int seed) {
    String scenario =
        """
        {'name': 'row', 'seed': %d, 'duration_s': 2700,
         'nodes': [{'id': 'home', 'role': 'home'}, {'id': 'a', 'role': 'phone'},
                   {'id': 'x', 'role': 'phone', 'xy': [0, 0], 'fresh': true},
                   {'id': 'y', 'role': 'phone', 'xy': [12, 0], 'fresh': true, 'pocket': true},
                   {'id': 'b', 'role': 'phone', 'xy': [24, 0], 'pocket': true}],
         'cells': [{%s, 'nodes': ['x', 'y', 'b']}, {%s, 'nodes': ['x', 'a']}],
         'rooms': [{'id': 'other', 'creator': 'home', 'members': []},
                   {'id': 'chat', 'creator': 'home', 'members': ['a', 'b']}],
         'steps': [%s,
           {'at': 1, 'do': 'start', 'nodes': ['x', 'y']},
           {'at': 1800, 'do': 'exit', 'cell': 'net', 'nodes': ['x']},
           {'at': 1805, 'do': 'send', 'node': 'a', 'room': 'chat', 'id': 'last', 'text': 'at six'},
           {'at': 1850, 'do': 'enter', 'cell': 'net', 'nodes': ['x']}]}"""
            .formatted(seed, FLOOR, NET, pastBy("home"));

    assertThat(whenShownToB(scenario)).isLessThan(1850 + 60);
  }

  @ParameterizedTest
  @CsvSource({"gateway, home", "home, gateway"})
  void aGatewayWithNoLineIsLevelledThroughAStrangersPhone(String roleOfA, String roleOfB) {
    String gateway = roleOfA.equals("gateway") ? "a" : "b";
    String scenario =
        """
        {'name': 'bridge', 'seed': 1, 'duration_s': 400,
         'nodes': [{'id': 'a', 'role': '%s'}, {'id': 'b', 'role': '%s'},
                   {'id': 'x', 'role': 'phone'}, {'id': 'copy', 'role': 'gateway'}],
         'cells': [{%s, 'nodes': ['%s']}, {%s, 'nodes': ['x', 'copy']}],
         'rooms': [{'id': 'other', 'creator': 'a', 'members': []},
                   {'id': 'chat', 'creator': 'a', 'members': ['b']}],
         'steps': [%s,
           {'at': 30, 'do': 'send', 'node': 'a', 'room': 'chat', 'id': 'last', 'text': 'at six'},
           {'at': 200, 'do': 'enter', 'cell': 'hall', 'nodes': ['x']}]}"""
            .formatted(roleOfA, roleOfB, WIFI, gateway, NET, pastBy("a"));

    assertThat(whenShownToB(scenario)).isLessThan(200 + 60);
  }

  @Test
  void aQueryCrossesACrowdsHubToAGatewayThatFewHear() {
    List<Double> waits =
        IntStream.rangeClosed(1, 16)
            .mapToObj(seed -> enterAHallWithAGatewayAtItsDoor(seed) - 160)
            .toList();

    KnownMiss.assertBelowButOnce(waits, 60, 70);
  }

  private static double enterAHallWithAGatewayAtItsDoor(int seed) {
    List<String> crowd = IntStream.range(0, 20).mapToObj(i -> "'p" + i + "'").toList();
    List<String> pairs = new ArrayList<>();
    for (int i = 0; i < crowd.size(); i++) {
      List<String> heard = new ArrayList<>(crowd.subList(0, i));
      heard.addAll(i < 17 ? List.of("'b'") : List.of("'b'", "'g'"));
      for (String other : heard) pairs.add(List.of(crowd.get(i), other).toString());
    }
    String scenario =
        """
        {'name': 'door', 'seed': %d, 'duration_s': 300,
         'nodes': [%s, {'id': 'b', 'role': 'phone', 'off_since': -800},
                   {'id': 'g', 'role': 'gateway'}, {'id': 'home', 'role': 'home'}],
         'cells': [{%s, 'nodes': [%s, 'b', 'g'], 'pairs': %s}, {%s, 'nodes': ['g']}],
         'rooms': [{'id': 'other', 'creator': 'home', 'members': []},
                   {'id': 'chat', 'creator': 'home', 'members': ['b']}],
         'steps': [%s,
           {'at': -700, 'do': 'send', 'node': 'home', 'room': 'chat', 'id': 'last', 'text': 'six'},
           {'at': 0, 'do': 'exit', 'cell': 'hall', 'nodes': ['g', 'p17', 'p18', 'p19']},
           {'at': 80, 'do': 'enter', 'cell': 'hall', 'nodes': ['p17', 'p18', 'p19']},
           {'at': 120, 'do': 'enter', 'cell': 'hall', 'nodes': ['g']},
           {'at': 160, 'do': 'start', 'nodes': ['b']}]}"""
            .formatted(
                seed,
                crowd.stream()
                    .map("{'id': %s, 'role': 'phone'}"::formatted)
                    .collect(Collectors.joining(",")),
                BROADCASTS,
                String.join(",", crowd),
                pairs,
                NET,
                pastBy("home"));

    return whenShownToB(scenario);
  }

  private static String pastBy(String author) {
    String step =
        "{'at': %d, 'do': 'send', 'node': '%s', 'room': '%s', 'id': 'm%d', 'text': 'hi %<d'}";
    return IntStream.range(0, 4_510)
        .mapToObj(i -> step.formatted(10 * i - 46_000, author, i < 4_500 ? "other" : "chat", i))
        .collect(Collectors.joining(","));
  }

  private static double whenShownToB(String json) {
    List<Line> lines = new ArrayList<>();
    Simulation.run(Scenario.parse(json.replace('\'', '"')), lines::add, time -> {});
    for (Line line : lines)
      if (line instanceof Line.Shown shown && shown.node().equals("b") && shown.id().equals("last"))
        return shown.t();
    return Double.POSITIVE_INFINITY;
  }
}
