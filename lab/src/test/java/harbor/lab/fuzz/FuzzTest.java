package harbor.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.json.Fields;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FuzzTest {
  /** About 30 CPU-seconds, once compiled. */
  private static final int SEEDS = 250;

  private static final Path KEPT = Path.of("src/test/resources/harbor/lab/fuzz");

  /** These two hold only if phones start with the whole set-up. */
  private static final int SEED_WITH_A_BLIND_JOIN = 90;

  private static final Path FILE_WITH_A_SLOW_BAN =
      KEPT.resolve("two-networks-with-no-name.json.gz");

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
          if (failure.seed() != SEED_WITH_A_BLIND_JOIN)
            failures.add(failure.replay() + ": " + failure.findings());
        });

    assertThat(failures).isEmpty();
    assertThat(Trial.findings(blindJoin().withWholeSetUp())).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A room that nobody in reach holds cannot be joined",
      withExceptions = AssertionError.class)
  void soDoTheLastTwoWithPhonesThatHoldOnlyTheirOwnRooms() throws IOException {
    assertThat(Trial.findings(blindJoin())).isEmpty();
    assertThat(Trial.findings(Scenario.read(FILE_WITH_A_SLOW_BAN))).isEmpty();
  }

  private static Scenario blindJoin() {
    return Scenario.parse(Generator.scenario(SEED_WITH_A_BLIND_JOIN));
  }

  /** The files are kept, since a seed's scenario changes with the generator. */
  @ParameterizedTest
  @MethodSource
  void whatOnceFailed(Path file) throws IOException {
    Scenario scenario = Scenario.read(file);
    if (file.equals(FILE_WITH_A_SLOW_BAN)) scenario = scenario.withWholeSetUp();
    assertThat(Trial.findings(scenario)).isEmpty();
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
