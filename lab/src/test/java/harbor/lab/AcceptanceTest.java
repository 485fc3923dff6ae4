package harbor.lab;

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
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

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
          "room",
          "crowd-both",
          "pockets",
          "wifi-slow",
          "wifi-filtered");

  private static final Path OUT = Path.of("target/acceptance");

  @BeforeAll
  static void makeTheScenarios() throws IOException, InterruptedException {
    Process maker =
        new ProcessBuilder("python3", "../scripts/make-scenarios", OUT.toString())
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    assertThat(maker.waitFor()).as("the exit code of make-scenarios").isZero();
  }

  @ParameterizedTest(name = "{0}")
  @FieldSource("GATES")
  @Execution(CONCURRENT)
  void keepsItsPromises(String name) throws IOException, InterruptedException {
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

    assertThat(verdict.broken().keySet())
        .withFailMessage("%s%nSee lab/%s", String.join("\n", verdict.lines()), folder)
        .isEmpty();
    if (Referee.isPresent()) Referee.assertAgrees(verdict, file, record);
  }
}
