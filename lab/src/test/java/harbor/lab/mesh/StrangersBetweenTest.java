package harbor.lab.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message must reach b through strangers, in a venue too large for them to copy whole stores. */
class StrangersBetweenTest {
  private static final String FLOOR =
      "'id': 'hall', 'kind': 'bluetooth', 'mode': 'both', 'channel_kbit': 1000, 'link_kbit': 100,"
          + " 'broadcast_kbit': 18, 'rtt_ms': 300, 'loss': 0, 'mtu': 244, 'range_m': 15";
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
