package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * The whole venue on a real phone's radio, and on connections alone. Both are simulated at once,
 * and only virtual time counts. Like {@link SummitIT}, it runs only with {@code CI=true} or by
 * name.
 */
class SummitRadiosIT {
  private static final List<String> SCENARIOS = List.of("summit-floor", "summit-links");

  private static final Path OUT = Path.of("target/summit-radios");
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final String LATE = "BROKEN: caught_up ";
  private static final Map<String, Process> RUNS = new HashMap<>();

  @BeforeAll
  static void startBoth() throws IOException, InterruptedException {
    Process maker = command("scenarios", "python3", "../scripts/make-scenarios", "" + OUT).start();
    assertThat(maker.waitFor()).as("the exit code of make-scenarios").isZero();
    for (String name : SCENARIOS) {
      String scenario = OUT.resolve(name + ".json").toString();
      String out = "--out=" + OUT.resolve(name);
      ProcessBuilder run =
          command(
              name, "../harbor", "lab", "run", scenario, "--mode=simulated", "--whole-set-up", out);
      run.environment().put("HARBOR_JAVA_OPTS", "-Xmx12g -XX:ActiveProcessorCount=" + CORES);
      RUNS.put(name, run.start());
    }
  }

  @AfterAll
  static void endBoth() {
    RUNS.values().forEach(Process::destroyForcibly);
  }

  /** The time to catch up is the only limit that the scenario sets and the brief does not. */
  @Test
  void aRealPhonesRadioKeepsThePromisesOfTheBrief() throws Exception {
    assertThat(brokenIn("summit-floor")).allMatch(line -> line.startsWith(LATE));
  }

  @Test
  void connectionsAloneKeepThemAndEndWithTheSameViews() throws Exception {
    assertThat(brokenIn("summit-links")).allMatch(line -> line.startsWith(LATE));
  }

  /** One test for both, since {@code summit-floor} does on some seeds. */
  @Test
  void bothCatchUpWithinTheirScenariosOwnLimits() throws Exception {
    for (String name : SCENARIOS)
      assertThat(verdictOf(name)).noneMatch(line -> line.startsWith(LATE));
  }

  private static List<String> brokenIn(String name) throws IOException, InterruptedException {
    return verdictOf(name).stream().filter(line -> line.startsWith("BROKEN")).toList();
  }

  /** A run that has not got as far as its summing up is an error, and no failed assertion. */
  private static List<String> verdictOf(String name) throws IOException, InterruptedException {
    int exitCode = Objects.requireNonNull(RUNS.get(name)).waitFor();
    List<String> lines = Files.readAllLines(OUT.resolve(name + ".txt"));
    String end = name + " (simulated): " + (exitCode == 0 ? "every promise held" : "broken: ");
    if (lines.isEmpty() || !lines.get(lines.size() - 1).startsWith(end))
      throw new IOException("%s gave no verdict, and exited with %d".formatted(name, exitCode));
    return lines;
  }

  private static ProcessBuilder command(String name, String... command) throws IOException {
    return new ProcessBuilder(command)
        .redirectOutput(Files.createDirectories(OUT).resolve(name + ".txt").toFile())
        .redirectError(Redirect.INHERIT);
  }
}
