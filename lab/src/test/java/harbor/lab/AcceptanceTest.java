package harbor.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.check.Checker;
import harbor.lab.check.Evidence;
import harbor.lab.check.Promise;
import harbor.lab.check.Referee;
import harbor.lab.check.Verdict;
import harbor.lab.record.RecordWriter;
import harbor.lab.report.Report;
import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The standard scenarios, simulated. Each leaves its record and its report in a folder. */
class AcceptanceTest {
  /** Each must keep every promise. To gate another, add its line. */
  static final List<String> GATES =
      List.of(
          "tiny",
          "mule",
          "custody",
          "faults",
          "hostile",
          "wrong-clocks",
          "newcomers",
          "gateways",
          "crowd",
          "crowd-quiet",
          "crowd-wifi",
          "crowd-links",
          "small-frames",
          "forty",
          "rejoin",
          "rejoin-bridge",
          "corridor",
          "keynote",
          "keynote-narrow",
          "keynote-hall",
          "room",
          "crowd-both",
          "pockets",
          "wifi-slow",
          "wifi-filtered",
          "packed",
          "hall",
          "guest-wifi",
          "small-rooms");

  /** These miss a limit, and keep it only if phones start with the whole set-up. */
  static final List<String> MISSES = List.of("late-arrival");

  /** After a scenario's name. */
  private static final String WHOLE = "-with-the-whole-set-up";

  private static final Map<String, FutureTask<Verdict>> RUNS = new ConcurrentHashMap<>();

  private static final Path OUT = Path.of("target/acceptance");

  @BeforeAll
  static void makeTheScenarios() throws IOException, InterruptedException {
    make("make-scenarios");
    make("make-congress");
  }

  private static void make(String script) throws IOException, InterruptedException {
    Process maker =
        new ProcessBuilder("python3", "../scripts/" + script, OUT.toString())
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    assertThat(maker.waitFor()).as("the exit code of %s", script).isZero();
  }

  @ParameterizedTest(name = "{0}")
  @FieldSource("GATES")
  @Execution(CONCURRENT)
  void keepsItsPromises(String name) throws Exception {
    assertKeeps(name, (promise, flaw) -> true);
  }

  @ParameterizedTest(name = "{0}")
  @FieldSource("MISSES")
  @Execution(CONCURRENT)
  void keepsItsPromisesWithTheWholeSetUp(String name) throws Exception {
    keepsItsPromises(name + WHOLE);
  }

  @Test
  @Execution(CONCURRENT)
  @ExpectedToFail(value = "The newest talk comes late", withExceptions = AssertionError.class)
  void latecomersAmongStrangersSoonShowTheNewestTalk() throws Exception {
    keepsItsPromises("late-arrival");
  }

  @Test
  @Execution(CONCURRENT)
  @ExpectedToFail(
      value = "The newest talk comes late, and backfill delays new talk",
      withExceptions = AssertionError.class)
  void soDoPhonesThatWereOffOvernight() throws Exception {
    keepsItsPromises("overnight");
  }

  /** All but the limits that only the scenario sets: catching up, air, and each room's share. */
  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"real-phones"})
  @Execution(CONCURRENT)
  void keepsThePromisesOfTheBrief(String name) throws Exception {
    assertKeeps(
        name,
        (promise, flaw) ->
            promise != Promise.CAUGHT_UP
                && promise != Promise.AIRTIME
                && !isOfOneRoom(promise, flaw));
  }

  /** The newest talk comes later than the scenario allows, and a single room can be late. */
  @Test
  @Execution(CONCURRENT)
  void aHallThatWasOffOvernightLosesNothingAndCatchesUpInTime() throws Exception {
    assertKeeps(
        "overnight" + WHOLE,
        (promise, flaw) -> promise != Promise.RECENT && !isOfOneRoom(promise, flaw));
  }

  /** While everyone walks, single rooms are within a few points of their limit, either way. */
  @Test
  @Execution(CONCURRENT)
  void theChangeoverKeepsItsPromisesForTheFloorAsAWhole() throws Exception {
    assertKeeps("changeover", (promise, flaw) -> !isOfOneRoom(promise, flaw));
  }

  /** One test for both, since each does on some seeds. */
  @Test
  @Execution(CONCURRENT)
  void crowdedFloorsKeepTheScenariosOwnLimitsToo() throws Exception {
    for (String name : List.of("real-phones", "changeover"))
      assertKeeps(name, (promise, flaw) -> true);
  }

  private static boolean isOfOneRoom(Promise promise, String flaw) {
    return promise == Promise.LATENCY && flaw.startsWith("room ");
  }

  private static void assertKeeps(String name, BiPredicate<Promise, String> counts)
      throws Exception {
    FutureTask<Verdict> run = RUNS.computeIfAbsent(name, each -> new FutureTask<>(() -> run(each)));
    run.run();
    Verdict verdict = run.get();
    assertThat(verdict.broken().entrySet())
        .withFailMessage("%s%nSee lab/%s", String.join("\n", verdict.lines()), OUT.resolve(name))
        .noneMatch(
            broken ->
                broken.getValue().stream().anyMatch(flaw -> counts.test(broken.getKey(), flaw)));
  }

  private static Verdict run(String name) throws IOException, InterruptedException {
    Path file = OUT.resolve(name.replace(WHOLE, "") + ".json");
    Path folder = Files.createDirectories(OUT.resolve(name));
    Path record = folder.resolve("record.jsonl.gz");
    Scenario scenario = Scenario.read(file);
    if (name.endsWith(WHOLE)) scenario = scenario.withWholeSetUp();
    try (RecordWriter lines = new RecordWriter(record)) {
      Simulation.run(scenario, lines, seconds -> {});
    }

    Evidence run = Evidence.read(scenario, record);
    Verdict verdict = Checker.judge(run);
    Report.write(run, verdict, folder.resolve("report.html"));

    if (Referee.isPresent()) Referee.assertAgrees(verdict, file, record);
    return verdict;
  }
}
