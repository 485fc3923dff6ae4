package harbor.lab.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.fuzz.Trial;
import harbor.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Venues where little is said, so that the talk itself shows nobody the way. */
class SparseTalkTest {
  private final Random random = new Random(1);
  private final List<String> nodes = new ArrayList<>();

  @Test
  void twoRoomsThatTouchThroughTwoSilentPhonesJoinUp() {
    List<String> talkers = names(80);
    for (int i = 0; i < talkers.size(); i++)
      place(talkers.get(i), i % 2 * 36 + 4 * random.nextDouble() - 2, 4 * random.nextDouble() - 2);
    place("'west'", -3, 0);
    place("'east'", 39, 0);
    List<String> everyone = new ArrayList<>(talkers);
    everyone.addAll(List.of("'west'", "'east'"));
    List<String> steps = talk(talkers, 10, 100, 5);
    steps.add("{'at': 100, 'do': 'walk', 'node': 'west', 'to': [11, 0], 'for_s': 10}");
    steps.add("{'at': 100, 'do': 'walk', 'node': 'east', 'to': [25, 0], 'for_s': 10}");
    steps.addAll(talk(talkers, 105, 200, 5));
    String cell =
        """
        'kind': 'bluetooth', 'mode': 'both', 'nodes': %s, 'channel_kbit': 1000, 'link_kbit': 100,
        'broadcast_kbit': 14.6, 'broadcast_ms': 145, 'rtt_ms': 300, 'mtu': 244, 'range_m': 15, 'fringe_m': 20
        """;

    expect(
        240,
        cell.formatted(everyone),
        talkers,
        steps,
        "'check': 'caught_up', 'since': 110, 'within_s': 60");
  }

  @Test
  void thirtyPhonesThatShareSixteenKilobitsAndWaitFiveSecondsForAnAnswerSettleDown() {
    expectThinWifiToSettle(false);
  }

  @Test
  void thoseThirtyPhonesSettleDownAfterTheirGatewayWasAway() {
    expectThinWifiToSettle(true);
  }

  private void expectThinWifiToSettle(boolean gatewayRestarts) {
    List<String> phones = names(30);
    phones.forEach(each -> nodes.add("{'id': %s, 'role': 'phone'}".formatted(each)));
    List<String> everyone = new ArrayList<>(phones);
    List<String> steps = talk(phones, 10, 200, 20);
    if (gatewayRestarts) {
      nodes.add("{'id': 'g', 'role': 'gateway'}");
      everyone.add("'g'");
      steps.add("{'at': 200, 'do': 'kill', 'nodes': ['g']}");
    }
    steps.addAll(talk(phones, 210, 400, 20));
    if (gatewayRestarts) steps.add("{'at': 400, 'do': 'start', 'nodes': ['g']}");
    steps.addAll(talk(phones, 410, 900, 20));
    String cell =
        """
        'kind': 'wifi', 'mode': 'unicast', 'nodes': %s, 'channel_kbit': 16, 'link_kbit': 16,
        'rtt_ms': 5000, 'mtu': 1400
        """;

    expect(
        1_200,
        cell.formatted(everyone),
        phones,
        steps,
        "'check': 'idle', 'cell': 'hall', 'from': 1100, 'to': 1200, 'max_bytes_per_s': 1000");
  }

  @Test
  void aHundredPhonesOnWifiKeepWithinThreeTimesTheTalkAtTwoMessagesASecond() {
    expectThreeTimesTheTalkOnWifi(0.5);
  }

  @Test
  @ExpectedToFail(
      value = "Beacons cost a fixed number of bytes a second, however little is said",
      withExceptions = AssertionError.class)
  void aHundredPhonesOnWifiKeepWithinThreeTimesTheTalkAtOneMessageInFiveSeconds() {
    expectThreeTimesTheTalkOnWifi(5);
  }

  private void expectThreeTimesTheTalkOnWifi(double gapSeconds) {
    List<String> phones = names(100);
    phones.forEach(each -> nodes.add("{'id': %s, 'role': 'phone'}".formatted(each)));
    String cell =
        """
        'kind': 'wifi', 'mode': 'broadcast', 'nodes': %s, 'channel_kbit': 1000, 'link_kbit': 1000,
        'rtt_ms': 20, 'mtu': 1400
        """;

    expect(
        200,
        cell.formatted(phones),
        phones,
        talk(phones, 60, 180, gapSeconds),
        "'check': 'airtime', 'cell': 'hall', 'from': 60, 'to': 185, 'max_ratio': 3");
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj("'p%d'"::formatted).toList();
  }

  private void place(String node, double x, double y) {
    nodes.add("{'id': %s, 'role': 'phone', 'xy': [%s, %s]}".formatted(node, x, y));
  }

  private List<String> talk(List<String> talkers, double from, double to, double gapSeconds) {
    List<String> steps = new ArrayList<>();
    String send = "{'at': %s, 'do': 'send', 'node': %s, 'room': 'r', 'id': 'm%d', 'text': '%055d'}";
    for (int i = 0; from + i * gapSeconds < to; i++) {
      double at = from + i * gapSeconds;
      String talker = talkers.get(random.nextInt(talkers.size()));
      steps.add(send.formatted(at, talker, (int) (10 * at), (int) (10 * at)));
    }
    return steps;
  }

  private void expect(
      int seconds, String cell, List<String> members, List<String> steps, String check) {
    String json =
        """
        {'name': 'sparse', 'duration_s': %d, 'nodes': %s, 'cells': [{'id': 'hall', 'loss': 0.1, %s}],
         'rooms': [{'id': 'r', 'creator': 'p0', 'members': %s}], 'steps': %s, 'expect': [{%s}]}
        """
            .formatted(seconds, nodes, cell, members, steps, check);

    assertThat(Trial.findings(Scenario.parse(json.replace('\'', '"')))).isEmpty();
  }
}
