package harbor.lab.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.fuzz.Trial;
import harbor.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six phones talk from 10 to 300 s, and at 60 s the node between them fails. */
class FailingNeighbourTest {
  private static final String PHONES = "'p0', 'p1', 'p2', 'p3', 'p4', 'p5'";

  @Test
  void phonesOnGuestWifiTalkPastAGatewayWithAFullDisk() {
    onGuestWifi(
        80,
        "{'at': 60.5, 'do': 'fill_disk', 'nodes': ['g']}",
        "{'at': 320, 'do': 'free_disk', 'nodes': ['g']}");
  }

  /** Such a gateway never finishes its recovery, and keeps asking for its own latest events. */
  @ParameterizedTest
  @ValueSource(doubles = {55.5, 59.5, 60.25})
  void phonesOnGuestWifiTalkPastAGatewayThatIsWipedAndThenFull(double wipedAt) {
    onGuestWifi(
        100,
        "{'at': %s, 'do': 'wipe', 'nodes': ['g']}".formatted(wipedAt),
        "{'at': 60.5, 'do': 'fill_disk', 'nodes': ['g']}",
        "{'at': 320, 'do': 'free_disk', 'nodes': ['g']}");
  }

  @Test
  void phonesOnGuestWifiTalkPastAGatewayThatAnswersPingsAndNothingElse() {
    onGuestWifi(
        150,
        "{'at': 60.5, 'do': 'attack', 'node': 'g', 'id': 'a', 'room': 'r', 'kind': 'garbage', 'count': 1}");
  }

  @Test
  void phonesOnGuestWifiTalkPastAGatewayThatSendsFramesAndNoEvents() {
    onGuestWifi(
        150,
        "{'at': 60.5, 'do': 'attack', 'node': 'g', 'id': 'a', 'room': 'r', 'kind': 'pong', 'count': 330, 'for_s': 330}");
  }

  @Test
  void bluetoothJoinsTwoHallsWhileTheHomeServerCannotStore() {
    List<String> nodes = new ArrayList<>();
    for (int i = 0; i < 6; i++)
      nodes.add(
          "{'id': 'p%d', 'role': 'phone', 'xy': [%d, %d]}".formatted(i, i < 3 ? -4 : 28, i % 3));
    nodes.add("{'id': 'between', 'role': 'phone', 'xy': [12, 0]}");
    nodes.add("{'id': 'g1', 'role': 'gateway', 'xy': [0, 0]}");
    nodes.add("{'id': 'g2', 'role': 'gateway', 'xy': [24, 0]}");
    nodes.add("{'id': 'home', 'role': 'home'}");
    String cells =
        """
        {'id': 'floor', 'kind': 'bluetooth', 'mode': 'both', 'nodes': ['g1', 'g2', 'between', %s],
         'channel_kbit': 1000, 'link_kbit': 100, 'broadcast_kbit': 14.6, 'broadcast_ms': 145, 'rtt_ms': 300, 'loss': 0.1,
         'mtu': 244, 'range_m': 15, 'fringe_m': 20},
        {'id': 'net', 'kind': 'internet', 'nodes': ['g1', 'g2'], 'link_kbit': 10000, 'rtt_ms': 80,
         'loss': 0.01}
        """;
    expectTalkInTime(
        nodes,
        cells.formatted(PHONES),
        120,
        "{'at': 60.5, 'do': 'fill_disk', 'nodes': ['home']}",
        "{'at': 320, 'do': 'free_disk', 'nodes': ['home']}");
  }

  private static void onGuestWifi(int from, String... faults) {
    List<String> nodes = new ArrayList<>(List.of("{'id': 'g', 'role': 'gateway'}"));
    for (int i = 0; i < 6; i++) nodes.add("{'id': 'p%d', 'role': 'phone'}".formatted(i));
    String cell =
        """
        {'id': 'hall', 'kind': 'wifi', 'mode': 'unicast', 'nodes': ['g', %s],
         'channel_kbit': 6000, 'link_kbit': 1000, 'rtt_ms': 20, 'loss': 0.1, 'mtu': 1400}
        """;
    expectTalkInTime(nodes, cell.formatted(PHONES), from, faults);
  }

  private static void expectTalkInTime(
      List<String> nodes, String cells, int from, String... faults) {
    TreeMap<Double, String> steps = new TreeMap<>();
    for (int at = 10; at < 300; at += 4) {
      String send =
          "{'at': %d, 'do': 'send', 'node': 'p%d', 'room': 'r', 'id': 'm%d', 'text': '%d'}";
      steps.put((double) at, send.formatted(at, at / 4 % 6, at, at));
    }
    for (String fault : faults) steps.put(Double.valueOf(fault.split("[ ,]", -1)[1]), fault);
    String json =
        """
        {'name': 'failing', 'duration_s': 400, 'nodes': %s, 'cells': [%s], 'steps': %s,
         'rooms': [{'id': 'r', 'creator': 'p0', 'members': [%s]}],
         'expect': [{'check': 'latency', 'from': %d, 'to': 300}]}
        """
            .formatted(nodes, cells, steps.values(), PHONES, from);

    assertThat(Trial.findings(Scenario.parse(json.replace('\'', '"')))).isEmpty();
  }
}
