package harbor.lab.sim;

import static harbor.lab.Scenarios.befalls;
import static harbor.lab.Scenarios.hall;
import static harbor.lab.Scenarios.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.lab.fuzz.Extra;
import harbor.lab.fuzz.Generator;
import harbor.lab.fuzz.Trial;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.time.Agenda;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelEngineTest {
  /** The first of the fuzzer's scenarios that have enough nodes to keep several threads busy. */
  static LongStream crowdedSeeds() {
    return LongStream.iterate(1, seed -> seed + 1)
        .filter(seed -> Scenario.parse(Generator.scenario(seed)).nodes().size() >= 25)
        .limit(3);
  }

  @ParameterizedTest
  @MethodSource("crowdedSeeds")
  void theRecordIsSoundAndTheSameOnAnyNumberOfThreads(long seed) {
    Scenario scenario = Scenario.parse(Generator.scenario(seed));

    List<Line> alone = record(scenario, onThreads(1));
    List<Line> shared = record(scenario, onThreads(4));

    assertThat(Trial.judge(scenario, shared).brokenLines()).isEmpty();
    assertThat(shared.subList(0, shared.size() - 1)).isEqualTo(alone.subList(0, alone.size() - 1));
  }

  @ParameterizedTest
  @EnumSource(names = {"FLOORS", "CONNECTIONS"})
  void theRecordOfAFloorIsTheSameOnAnyNumberOfThreads(Extra radio) {
    Set<Extra> extras = Set.of(radio, Extra.WALKERS, Extra.POCKETS);
    Scenario scenario =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(seed -> Scenario.parse(Generator.scenario(seed, extras)))
            .filter(drawn -> drawn.nodes().size() >= 25)
            .findFirst()
            .orElseThrow();

    List<Line> alone = record(scenario, onThreads(1));
    List<Line> shared = record(scenario, onThreads(4));

    assertThat(alone).anyMatch(line -> line instanceof Line.Air air && air.cell().equals("floor"));
    assertThat(shared.subList(0, shared.size() - 1)).isEqualTo(alone.subList(0, alone.size() - 1));
  }

  @Test
  void aFrameIsHeardWhenItWouldHaveBeenOnOneAgenda() {
    String wifi = "{'at': 0, 'do': 'tune', 'cell': 'hall', 'rtt_ms': 20, 'loss': 0}";
    Scenario scenario = hall(wifi, send(1, "ana", "m1"));

    double serial = waitSeconds(record(scenario, SerialEngine::new));
    double parallel = waitSeconds(record(scenario, onThreads(2)));

    // The flight is drawn from 9 to 11 ms.
    assertThat(parallel).isBetween(serial - 0.002, serial + 0.002);
  }

  @Test
  void whatHasNotReachedTheWorldIsLostWithThePower() {
    Scenario scenario =
        hall(send(1, "ana", "m1"), befalls(1.005, "ana", "kill"), befalls(10, "ana", "start"));

    assertThat(record(scenario, onThreads(2))).noneMatch(Line.Sent.class::isInstance);
  }

  @Test
  void aCrashOnAnyThreadEndsTheRun() {
    int[] jobs = IntStream.range(0, 1_000).toArray();
    try (Crew crew = new Crew(4)) {
      assertThatThrownBy(() -> crew.forEach(jobs, 1, job -> jobs[job + 1] = 0))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 40, 1_000})
  void eachJobIsDoneOnceHoweverThePilesFall(int count) {
    int[] jobs = new Random(count).ints(0, 5_000).distinct().limit(count).toArray();
    Queue<Integer> done = new ConcurrentLinkedQueue<>();
    try (Crew crew = new Crew(7)) {
      crew.forEach(jobs, 1, done::add);
    }
    assertThat(done).containsExactlyInAnyOrderElementsOf(IntStream.of(jobs).boxed().toList());
  }

  private static double waitSeconds(List<Line> record) {
    List<Line> shown = record.stream().filter(Line.Shown.class::isInstance).toList();
    return shown.get(1).t() - shown.get(0).t();
  }

  private static Function<Agenda, Engine> onThreads(int threads) {
    return world -> new ParallelEngine(world, threads);
  }

  private static List<Line> record(Scenario scenario, Function<Agenda, Engine> engines) {
    List<Line> record = new ArrayList<>();
    Simulation.run(scenario, record::add, seconds -> {}, engines);
    return record;
  }
}
