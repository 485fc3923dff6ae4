package harbor.lab.fuzz;

import static harbor.lab.check.Promise.AIRTIME;
import static harbor.lab.check.Promise.IDLE;
import static harbor.lab.check.Promise.NO_REFUSAL_WITHOUT_CAUSE;
import static harbor.lab.check.Promise.STEPS_ANSWERED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.KnownMiss;
import harbor.lab.check.Checker;
import harbor.lab.json.Fields;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.lab.sim.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class FuzzTest {
  /** About 30 CPU-seconds, once compiled. */
  private static final int SEEDS = 250;

  private static final Path KEPT = Path.of("src/test/resources/harbor/lab/fuzz");

  /** Faults of journal/bugs/kb11-seeds-that-still-fail.md, which these draws happen to meet. */
  private static final Map<Long, KnownMiss> SEEDS_THAT_MISS =
      Map.of(
          39L, new KnownMiss(STEPS_ANSWERED, "step 56", "a ban waits for over 5 s"),
          90L, new KnownMiss(NO_REFUSAL_WITHOUT_CAUSE, "step 32", "a join waits for 120 s"));

  private static final Map<String, KnownMiss> FILES_THAT_MISS =
      Map.of(
          "wide-hall-taken-for-a-row.json.gz",
          new KnownMiss(AIRTIME, "hall ", "5.27 times, for 5, and under that on other draws"),
          "wider-count-hides-a-gap.json.gz",
          new KnownMiss(NO_REFUSAL_WITHOUT_CAUSE, "step 113", "a join waits for 120 s"));

  @Test
  void randomVenuesKeepEveryPromise() {
    List<String> failures = new ArrayList<>();
    int threads = Math.min(8, Runtime.getRuntime().availableProcessors());

    Campaign.run(
        1,
        SEEDS,
        Set.of(),
        threads,
        failure -> {
          if (!SEEDS_THAT_MISS.containsKey(failure.seed()))
            failures.add(failure.replay() + ": " + failure.findings());
        });

    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @MethodSource
  void aSeedThatMissesALimitKeepsEveryOtherPromise(long seed) {
    requireNonNull(SEEDS_THAT_MISS.get(seed))
        .assertSoleFinding(Trial.findings(Scenario.parse(Generator.scenario(seed))));
  }

  static Stream<Long> aSeedThatMissesALimitKeepsEveryOtherPromise() {
    return SEEDS_THAT_MISS.keySet().stream().sorted();
  }

  /** A {@link Trial} leaves them out. */
  @Test
  void anIdleStreamKeepsItsLimitWithItsHeaders() {
    Scenario scenario = Scenario.parse(Generator.scenario(1));
    List<Line> record = new ArrayList<>();
    Simulation.run(scenario, record::add, seconds -> {});

    KnownMiss keepAlive = new KnownMiss(IDLE, "net ", "90 B/s for one stream, for 80");
    KnownMiss.assertKeeps(Checker.judge(scenario, record), List.of(keepAlive));
  }

  /** The files are kept, since a seed's scenario changes with the generator. */
  @ParameterizedTest
  @MethodSource
  void whatOnceFailed(Path file) throws IOException {
    List<String> findings = Trial.findings(Scenario.read(file));
    KnownMiss miss = FILES_THAT_MISS.get(file.getFileName().toString());
    if (miss == null) assertThat(findings).isEmpty();
    else miss.assertSoleFinding(findings);
  }

  static Stream<Path> whatOnceFailed() throws IOException {
    try (Stream<Path> files = Files.list(KEPT)) {
      return files.sorted().toList().stream();
    }
  }

  @Test
  void aSeedAlwaysGivesTheSameScenario() {
    assertThat(Generator.scenario(7)).isEqualTo(Generator.scenario(7));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FLOORS        | "fringe_m"
          CONNECTIONS   | "mode":"both"
          WALKERS       | "do":"walk"
          POCKETS       | "do":"unpocket"
          FRAME_SIZES   | "mtu":1\\d\\d,
          OVERLOAD      | "do":"tune","cell":"\\w+","channel_kbit"
          """)
  void anExtraIsDrawnOnlyWhenItIsAskedFor(Extra extra, String sign) {
    assertThat(twentyScenarios(Set.of(extra))).containsPattern(sign);
    assertThat(twentyScenarios(EnumSet.allOf(Extra.class))).containsPattern(sign);
    assertThat(twentyScenarios(Set.of())).doesNotContainPattern(sign);
  }

  @Test
  void filteredWifiHasNoMulticast() {
    assertThat(twentyScenarios(Set.of(Extra.FILTERED_WIFI)))
        .contains("\"wifi\",\"mode\":\"unicast\"")
        .doesNotContain("\"wifi\",\"mode\":\"broadcast\"");
  }

  /** Each is parsed, so each is valid. */
  private static String twentyScenarios(Set<Extra> extras) {
    List<String> files =
        LongStream.rangeClosed(1, 20).mapToObj(seed -> Generator.scenario(seed, extras)).toList();
    files.forEach(Scenario::parse);
    return String.join("", files);
  }

  @Test
  void thoseSeedsHaveEveryKindOfTrouble() {
    String all =
        LongStream.rangeClosed(1, SEEDS)
            .mapToObj(Generator::scenario)
            .collect(Collectors.joining());
    List<String> words =
        new ArrayList<>(
            List.of("deafen", "sync_ms", "pairs", "unicast", "internet", "destroy_on_left"));
    for (Step.Fault.Kind kind : Step.Fault.Kind.values()) words.add(Fields.nameOf(kind));
    for (Step.Attack.Kind kind : Villains.KINDS) words.add(Fields.nameOf(kind));

    assertThat(words).allMatch(word -> all.contains('"' + word + '"'));
    assertThat(all.contains("\"destroy\",\"nodes\":[\"home\"]"))
        .as("the home server is lost")
        .isTrue();
  }
}
