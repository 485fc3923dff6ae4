package harbor.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A simulated node's answers take as long as its work. The phone starts at 1 s, and posts ten times
 * a second from 40 s to 50 s. JSON uses single quotes.
 */
class ProcessorTest {
  private static final String SEND =
      "{'at': %s, 'do': 'send', 'node': '%s', 'room': '%s', 'id': '%s', 'text': '%4$s'}";
  private static final List<Double> SEND_TIMES =
      IntStream.range(400, 500).mapToObj(tenths -> tenths / 10.0).toList();

  @Test
  void aSlowNodeTakesLongerToStart() {
    assertThat(secondOfTheFirstDial(run(1, 0, 1))).isEqualTo(2);
    assertThat(secondOfTheFirstDial(run(8, 0, 1))).isBetween(6.0, 8.0);
  }

  @Test
  void aSlowNodeTakesLongerToAnswer() {
    assertThat(waits(run(1, 0, 1))).first().matches(wait -> wait > 0.005 && wait < 0.01);
    assertThat(waits(run(8, 0, 1))).first().matches(wait -> wait > 0.02 && wait < 0.05);
  }

  @Test
  void aNodeThatIsCatchingUpAnswersLater() {
    assertThat(waits(run(1, 0, 40))).last().matches(wait -> wait < 0.02);
    assertThat(waits(run(1, 2_000, 40))).last().matches(wait -> wait > 0.04);
  }

  private static double secondOfTheFirstDial(List<Line> record) {
    return record.stream().filter(Line.Air.class::isInstance).findFirst().orElseThrow().t();
  }

  /** The shortest first. */
  private static List<Double> waits(List<Line> record) {
    List<Line> sent =
        record.stream().filter(line -> line instanceof Line.Sent && line.t() > 0).toList();
    return IntStream.range(0, SEND_TIMES.size())
        .mapToObj(i -> sent.get(i).t() - SEND_TIMES.get(i))
        .sorted()
        .toList();
  }

  /** The backlog is in another of the phone's rooms. */
  private static List<Line> run(int slowdown, int backlog, int onlineAt) {
    List<String> steps = new ArrayList<>();
    for (int i = 0; i < backlog; i++) steps.add(SEND.formatted(-5, "home", "busy", "old" + i));
    steps.add("{'at': 1, 'do': 'start', 'nodes': ['ana']}");
    steps.add("{'at': %d, 'do': 'enter', 'cell': 'net', 'nodes': ['ana']}".formatted(onlineAt));
    for (double at : SEND_TIMES) steps.add(SEND.formatted(at, "ana", "own", "new" + at));
    String json =
        """
        {'name': 'one', 'duration_s': 70,
         'nodes': [{'id': 'home', 'role': 'home'}, {'id': 'ana', 'role': 'phone', 'off_since': -10, 'slowdown': %d}],
         'cells': [{'id': 'net', 'kind': 'internet', 'nodes': [], 'link_kbit': 10000, 'rtt_ms': 80, 'loss': 0}],
         'rooms': [{'id': 'own', 'creator': 'ana', 'members': []}, {'id': 'busy', 'creator': 'home', 'members': ['ana']}],
         'steps': %s}"""
            .formatted(slowdown, steps);
    List<Line> record = new ArrayList<>();
    Simulation.run(Scenario.parse(json.replace('\'', '"')), record::add, seconds -> {});
    return record;
  }
}
