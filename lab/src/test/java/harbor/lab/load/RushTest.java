package harbor.lab.load;

import harbor.lab.KnownMiss;
import harbor.lab.check.Promise;
import harbor.lab.fuzz.Trial;
import harbor.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A hall that needs several hubs says in 4 s what takes each of them over 10 s to pass on. */
class RushTest {
  private static final int PHONE_COUNT = 80;
  private static final int MESSAGE_COUNT = 900;

  private final Random random = new Random(1);
  private final List<String> steps = new ArrayList<>();

  @Test
  void announcementsAndQuietRoomsOvertakeItAndTheHallIsSoonLevel() {
    new KnownMiss(Promise.CAUGHT_UP, "54.7 s, for 45").assertSoleFinding(findings());
  }

  private List<String> findings() {
    for (int i = 0; i < MESSAGE_COUNT; i++)
      send(10 + 4.0 * i / MESSAGE_COUNT, "p" + random.nextInt(PHONE_COUNT), "keynote");
    send(14.5, "home", "keynote");
    send(15.5, "p0", "crew");
    List<String> phones = IntStream.range(0, PHONE_COUNT).mapToObj("'p%d'"::formatted).toList();
    String json =
        """
        {'name': 'rush', 'seed': 1, 'duration_s': 120,
         'nodes': [{'id': 'home', 'role': 'home'}, {'id': 'g', 'role': 'gateway', 'xy': [0, 6]}, %1$s],
         'cells': [{'id': 'hall', 'kind': 'bluetooth', 'mode': 'broadcast', 'nodes': ['g', %2$s],
                    'channel_kbit': 1000, 'link_kbit': 100, 'rtt_ms': 2000, 'loss': 0.1, 'mtu': 244,
                    'range_m': 15, 'fringe_m': 20},
                   {'id': 'net', 'kind': 'internet', 'nodes': ['g'], 'link_kbit': 10000, 'rtt_ms': 80, 'loss': 0}],
         'rooms': [{'id': 'keynote', 'creator': 'home', 'members': [%2$s]},
                   {'id': 'crew', 'creator': 'home', 'members': [%2$s]}],
         'steps': %3$s,
         'expect': [{'check': 'latency', 'from': 14.2, 'to': 15}, {'check': 'latency', 'from': 15},
                    {'check': 'caught_up', 'since': 14, 'within_s': 45}]}
        """
            .formatted(
                String.join(", ", phones.stream().map(this::placed).toList()),
                String.join(", ", phones),
                steps);

    return Trial.findings(Scenario.parse(json.replace('\'', '"')));
  }

  private String placed(String phone) {
    return "{'id': %s, 'role': 'phone', 'xy': [%d, %d]}"
        .formatted(phone, random.nextInt(32), random.nextInt(12));
  }

  private void send(double at, String node, String room) {
    steps.add(
        "{'at': %s, 'do': 'send', 'node': '%s', 'room': '%s', 'id': 'm%d', 'text': '%x%x'}"
            .formatted(at, node, room, steps.size(), random.nextLong(), random.nextLong()));
  }
}
