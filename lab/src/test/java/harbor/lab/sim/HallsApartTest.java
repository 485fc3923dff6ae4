package harbor.lab.sim;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.check.Checker;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.time.Agenda;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Halls that only the internet joins have their air simulated side by side. */
class HallsApartTest {
  private static final int HALLS = 3;
  private static final String STEPS =
      """
      {'at': 1.3, 'do': 'send', 'node': 'a0', 'room': 'all', 'id': 'm1', 'text': 'one'},
      {'at': 2.0031, 'do': 'pocket', 'nodes': ['a1', 'b2']},
      {'at': 3.0047, 'do': 'pause', 'nodes': ['b0']},
      {'at': 4.0013, 'do': 'kill', 'nodes': ['g2']},
      {'at': 5.2, 'do': 'send', 'node': 'b1', 'room': 'all', 'id': 'm2', 'text': 'two'},
      {'at': 6.0052, 'do': 'tune', 'cell': 'floor1', 'loss': 0.2},
      {'at': 7.0019, 'do': 'exit', 'cell': 'floor2', 'nodes': ['a2']},
      {'at': 9.0061, 'do': 'resume', 'nodes': ['b0']},
      {'at': 12.0023, 'do': 'start', 'nodes': ['g2']},
      {'at': 15.0043, 'do': 'enter', 'cell': '%s', 'nodes': ['a2']}
      """;

  @Test
  void theRecordIsThatOfOneAgendaForAllTheAir() {
    Scenario scenario = venue("floor2");
    List<Counted> apart = new ArrayList<>();

    List<Line> record = record(scenario, world -> counted(apart, world, true));

    assertThat(apart.get(0).halls).isEqualTo(HALLS);
    assertThat(Checker.judge(scenario, record).brokenLines()).isEmpty();
    assertThat(untilTheCost(record))
        .isEqualTo(untilTheCost(record(scenario, world -> counted(apart, world, false))));
  }

  @Test
  void aWalkerMakesOneHallOfTwo() {
    Scenario scenario = venue("floor0");
    List<Counted> engines = new ArrayList<>();

    List<Line> record = record(scenario, world -> counted(engines, world, true));

    assertThat(engines.get(0).halls).isEqualTo(HALLS - 1);
    assertThat(Checker.judge(scenario, record).brokenLines()).isEmpty();
  }

  private static Scenario venue(String walkersGoal) {
    String json =
        """
        {'name': 'halls', 'duration_s': 90, 'nodes': [{'id': 'home', 'role': 'home'}, %s],
         'cells': [{'id': 'net', 'kind': 'internet', 'nodes': ['g0', 'g1', 'g2'],
                    'link_kbit': 10000, 'rtt_ms': 80, 'loss': 0}, %s],
         'rooms': [{'id': 'all', 'creator': 'home', 'members': [%s]}], 'steps': [%s]}
        """
            .formatted(
                inEachHall(
                    """
                    {'id': 'g#', 'role': 'gateway', 'xy': [0, 0]},
                    {'id': 'a#', 'role': 'phone', 'xy': [3, #]},
                    {'id': 'b#', 'role': 'phone', 'xy': [#, 5]}"""),
                inEachHall(
                    """
                    {'id': 'floor#', 'kind': 'bluetooth', 'mode': 'both', 'range_m': 10, 'mtu': 244,
                     'nodes': ['g#', 'a#', 'b#'], 'channel_kbit': 1000, 'link_kbit': 100,
                     'rtt_ms': 300, 'loss': 0.1}"""),
                inEachHall("'a#', 'b#'"),
                STEPS.formatted(walkersGoal));
    return Scenario.parse(json.replace('\'', '"'));
  }

  private static String inEachHall(String pattern) {
    return IntStream.range(0, HALLS)
        .mapToObj(hall -> pattern.replace("#", "" + hall))
        .collect(joining(","));
  }

  private static Engine counted(List<Counted> made, Agenda world, boolean apart) {
    made.add(new Counted(new ParallelEngine(world, 3), apart));
    return made.get(made.size() - 1);
  }

  private static List<Line> record(Scenario scenario, Function<Agenda, Engine> engines) {
    List<Line> record = new ArrayList<>();
    Simulation.run(scenario, record::add, seconds -> {}, engines);
    return record;
  }

  private static List<Line> untilTheCost(List<Line> record) {
    return record.subList(0, record.size() - 1);
  }

  private static final class Counted implements Engine {
    private final Engine engine;
    private final boolean apart;
    int halls;

    Counted(Engine engine, boolean apart) {
      this.engine = engine;
      this.apart = apart;
    }

    @Override
    public Agenda newHall() {
      halls++;
      return apart ? engine.newHall() : world();
    }

    @Override
    public Agenda world() {
      return engine.world();
    }

    @Override
    public void alignHalls() {
      engine.alignHalls();
    }

    @Override
    public Berth berth(Agenda hall) {
      return engine.berth(hall);
    }

    @Override
    public long lagMicros() {
      return engine.lagMicros();
    }

    @Override
    public void runUntil(long micros) {
      engine.runUntil(micros);
    }

    @Override
    public void close() {
      engine.close();
    }
  }
}
