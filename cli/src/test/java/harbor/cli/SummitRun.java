package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A scenario of 3,000 phones, simulated as a user would run it. Only virtual time counts. */
record SummitRun(String name, Path scenario, Path folder, Process process) {
  /** The checker's line for a late catch-up. */
  static final String LATE_CATCH_UP = "BROKEN: caught_up (?!.*\\binf s).*";

  /** Its line for single rooms whose talk is late. */
  static final String LATE_ROOMS = "BROKEN: latency \\(\\d+\\): room .*";

  /** That line shows only its first cases, so each class of path is checked by its figure. */
  private static final Pattern WAITS =
      Pattern.compile("(Wi-Fi|Bluetooth)( \\+ internet)?, .* p90 (\\S+) s, .*");

  /** What it grows to anyway, by a full collection for each step (journal/test-suite.md). */
  private static final String FIRST_HEAP = "-Xms10g -Xmn3g -XX:MetaspaceSize=256m";

  static final int CORES = Runtime.getRuntime().availableProcessors();

  static SummitRun start(String name, String heap, int threads)
      throws IOException, InterruptedException {
    Path folder = Files.createDirectories(Path.of("target", name));
    Process maker = command(folder, "python3", "../scripts/make-scenarios", "" + folder).start();
    assertThat(maker.waitFor()).as("the exit code of make-scenarios").isZero();
    Path scenario = folder.resolve(name + ".json");
    ProcessBuilder run =
        command(
            folder,
            "../harbor",
            "lab",
            "run",
            "" + scenario,
            "--mode=simulated",
            "--out=" + folder);
    String options = "%s -Xmx%s -XX:ActiveProcessorCount=%d".formatted(FIRST_HEAP, heap, threads);
    run.environment().put("HARBOR_JAVA_OPTS", options);
    return new SummitRun(name, scenario, folder, run.start());
  }

  /** The broken promises. A run that has not got as far as its summing up is an error. */
  List<String> awaitBroken() throws IOException, InterruptedException {
    int exitCode = process.waitFor();
    List<String> lines = output();
    String end = name + " (simulated): " + (exitCode == 0 ? "every promise held" : "broken: ");
    if (lines.isEmpty() || !lines.get(lines.size() - 1).startsWith(end))
      throw new IOException("%s gave no verdict, and exited with %d".formatted(name, exitCode));
    return lines.stream().filter(line -> line.startsWith("BROKEN")).toList();
  }

  /** Any other broken promise fails the test. If one of these shows, it is expected to fail. */
  void assertKeepsAllBut(String... knownMisses) throws IOException, InterruptedException {
    List<String> broken = awaitBroken();
    assertThat(broken).allMatch(line -> List.of(knownMisses).stream().anyMatch(line::matches));
    assertThat(output())
        .map(WAITS::matcher)
        .filteredOn(Matcher::matches)
        .isNotEmpty()
        .allMatch(SummitRun::isInTime);
    assumeTrue(broken.isEmpty(), () -> "expected to fail: " + broken);
  }

  private static boolean isInTime(Matcher waits) {
    int limit = (waits.group(1).equals("Wi-Fi") ? 1 : 10) + (waits.group(2) == null ? 0 : 2);
    return !waits.group(3).equals("inf") && Double.parseDouble(waits.group(3)) <= limit;
  }

  private List<String> output() throws IOException {
    return Files.readAllLines(folder.resolve("output.txt"));
  }

  private static ProcessBuilder command(Path folder, String... command) {
    return new ProcessBuilder(command)
        .redirectOutput(folder.resolve("output.txt").toFile())
        .redirectError(Redirect.INHERIT);
  }
}
