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
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway with no line and another server, in a venue too large for phones to hold whole. */
class GatewayWithNoLineTest {
  private static final String FLOOR =
      "'id': 'hall', 'kind': 'bluetooth', 'mode': 'both', 'channel_kbit': 1000, 'link_kbit': 100,"
          + " 'broadcast_kbit': 18, 'rtt_ms': 300, 'loss': 0, 'mtu': 244, 'range_m': 15";
  private static final String NET =
      "'id': 'net', 'kind': 'internet', 'link_kbit': 10000, 'rtt_ms': 80, 'loss': 0";

  /**
   * The gateway's only neighbours on the floor have no line. The phone that has is at the far end
   * of a row of strangers, each of whom has too many peers to search them all.
   */
  @ParameterizedTest
  @CsvSource({"gateway, home, 1", "home, gateway, 2", "gateway, gateway, 3"})
  void aGatewayWithNoLineIsLevelledAcrossACrowd(String roleOfA, String roleOfB, int seed) {
    boolean hasHome = !roleOfA.equals(roleOfB);
    String near = roleOfA.equals("gateway") ? "a" : "b";
    String far = near.equals("a") ? "b" : "a";
    List<String> crowd = IntStream.range(0, 60).mapToObj(i -> "'p" + i + "'").toList();
    String phones =
        IntStream.range(0, crowd.size())
            .mapToObj(
                i ->
                    "{'id': %s, 'role': 'phone', 'fresh': true, 'xy': [%d, %d]}"
                        .formatted(crowd.get(i), 2 * (i / 3), 2 * (i % 3)))
            .collect(Collectors.joining(","));
    String scenario =
        """
        {'name': 'across', 'seed': %d, 'duration_s': 200,
         'nodes': [%s, {'id': '%s', 'role': 'gateway', 'xy': [0, 5]},
                   {'id': '%s', 'role': '%s', 'xy': [40, 5]}, {'id': 'copy', 'role': '%s'}],
         'cells': [{%s, 'nodes': [%s, '%s']}, {%s, 'nodes': ['copy', '%s']}],
         'rooms': [{'id': 'other', 'creator': 'a', 'members': []},
                   {'id': 'chat', 'creator': 'a', 'members': ['b']}],
         'steps': [%s,
           {'at': 1, 'do': 'start', 'nodes': [%s]},
           {'at': 30, 'do': 'send', 'node': 'a', 'room': 'chat', 'id': 'last', 'text': 'at six'},
           %s]}"""
            .formatted(
                seed,
                phones,
                near,
                far,
                hasHome ? "home" : "gateway",
                hasHome ? "gateway" : "home",
                FLOOR,
                String.join(",", crowd),
                near,
                NET,
                hasHome ? "copy" : far,
                pastBy("a"),
                String.join(",", crowd),
                hasHome
                    ? "{'at': 150, 'do': 'enter', 'cell': 'net', 'nodes': ['p59']}"
                    : "{'at': 140, 'do': 'exit', 'cell': 'net', 'nodes': ['b']},"
                        + "{'at': 150, 'do': 'enter', 'cell': 'hall', 'nodes': ['b']}");

    assertThat(whenShownToB(scenario.replace("'copy', 'copy'", "'copy'"))).isLessThan(150 + 30);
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
