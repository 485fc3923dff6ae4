package harbor.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A simulated node's answers take as long as its work. JSON uses single quotes. */
class ProcessorTest {
  @Test
  void aSlowNodeTakesLongerToStartAndToAnswer() {
    assertThat(waitOfASend(1, 1)).isBetween(0.5, 1.0);
    assertThat(waitOfASend(8, 1)).isBetween(4.0, 8.0);
    assertThat(waitOfASend(1, 60)).isBetween(0.005, 0.01);
    assertThat(waitOfASend(8, 60)).isBetween(0.02, 0.05);
  }

  @Test
  void aNodeThatIsCatchingUpAnswersLater() {
    assertThat(longestWait(8, 2_000)).isGreaterThan(5 * longestWait(8, 0));
  }

  private static double waitOfASend(int slowdown, double at) {
    return confirmations(slowdown, 0, List.of(at)).get(0) - at;
  }

  private static double longestWait(int slowdown, int backlog) {
    List<Double> times = List.of(31.0, 32.0, 33.0, 34.0, 35.0, 36.0, 37.0, 38.0);
    List<Double> confirmed = confirmations(slowdown, backlog, times);
    double longest = 0;
    for (int i = 0; i < times.size(); i++)
      longest = Math.max(longest, confirmed.get(i) - times.get(i));
    return longest;
  }

  /** The phone starts at 1 s, and is online from 30 s. The backlog is in another of its rooms. */
  private static List<Double> confirmations(int slowdown, int backlog, List<Double> sendTimes) {
    String send =
        "{'at': %s, 'do': 'send', 'node': '%s', 'room': '%s', 'id': '%s', 'text': '%4$s'}";
    List<String> steps = new ArrayList<>();
    for (int i = 0; i < backlog; i++) steps.add(send.formatted(-5, "home", "busy", "old" + i));
    steps.add("{'at': 1, 'do': 'start', 'nodes': ['ana']}");
    if (sendTimes.get(0) > 30)
      steps.add("{'at': 30, 'do': 'enter', 'cell': 'net', 'nodes': ['ana']}");
    for (double at : sendTimes) steps.add(send.formatted(at, "ana", "own", "new" + at));
    String json =
        """
        {'name': 'one', 'duration_s': 70,
         'nodes': [{'id': 'home', 'role': 'home'}, {'id': 'ana', 'role': 'phone', 'off_since': -10, 'slowdown': %d}],
         'cells': [{'id': 'net', 'kind': 'internet', 'nodes': [], 'link_kbit': 10000, 'rtt_ms': 80, 'loss': 0}],
         'rooms': [{'id': 'own', 'creator': 'ana', 'members': []}, {'id': 'busy', 'creator': 'home', 'members': ['ana']}],
         'steps': %s}"""
            .formatted(slowdown, steps);
    List<Double> confirmed = new ArrayList<>();
    Simulation.run(
        Scenario.parse(json.replace('\'', '"')),
        line -> {
          if (line instanceof Line.Sent && line.t() > 0) confirmed.add(line.t());
        },
        seconds -> {});
    return confirmed;
  }
}
