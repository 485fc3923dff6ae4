package harbor.lab;

import static harbor.lab.check.Promise.AIRTIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.check.Checker;
import harbor.lab.check.Evidence;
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
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The standard scenarios, simulated. Each leaves its record and its report in a folder. */
class AcceptanceTest {
  /** Each must keep every promise, but for its known misses. To gate another, add its line. */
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
          "small-rooms",
          "cold-start",
          "real-phones",
          "changeover",
          "late-arrival",
          "overnight",
          "doors-open",
          "uplink");

  /** The limits that gates are known to miss, with the figures of the build's own seed. */
  private static final Map<String, List<KnownMiss>> MISSES =
      Map.of(
          "corridor",
          List.of(new KnownMiss(AIRTIME, "c1 7.", "up to 7.6 times on 3 seeds of 8, for 7")));

  private static final Path OUT = Path.of("target/acceptance");

  @BeforeAll
  static void makeTheScenarios() throws IOException, InterruptedException {
    make("make-scenarios");
    make("make-congress");
    make("make-uplink");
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
    KnownMiss.assertKeeps(run(name), MISSES.getOrDefault(name, List.of()));
  }

  private static Verdict run(String name) throws IOException, InterruptedException {
    Path file = OUT.resolve(name + ".json");
    Path folder = Files.createDirectories(OUT.resolve(name));
    Path record = folder.resolve("record.jsonl.gz");
    Scenario scenario = Scenario.read(file);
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
