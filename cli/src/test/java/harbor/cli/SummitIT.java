package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * The whole venue, simulated as a user would run it. It takes many cores for minutes, so
 * scripts/test runs it only with {@code CI=true} or by name.
 */
class SummitIT {
  private static final Path OUT = Path.of("target/summit");
  private static final Path REFEREE = Path.of("../../shared/referee");
  private static final Duration TIME_MAX = Duration.ofMinutes(10);
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final long RESIDENT_KIB_MAX = 20L << 20;

  @Test
  void keepsItsPromisesWithinTenMinutesAndTwentyGibibytes() throws Exception {
    assertThat(start("python3", "../scripts/make-scenarios", OUT.toString()).waitFor()).isZero();
    String scenario = OUT.resolve("summit.json").toString();

    Process run =
        start(
            "../harbor",
            "lab",
            "run",
            scenario,
            "--mode=simulated",
            "--whole-set-up",
            "--out=" + OUT);
    FairStopwatch watch = new FairStopwatch(run.toHandle(), CORES);
    long peakKib = 0;
    try {
      while (!run.waitFor(200, TimeUnit.MILLISECONDS)) {
        assertThat(watch.read()).isLessThan(TIME_MAX);
        peakKib = Math.max(peakKib, peakResidentKib(run));
      }
    } finally {
      run.destroyForcibly();
    }

    System.out.printf("summit: %d s, and %d MiB%n", watch.read().toSeconds(), peakKib >> 10);
    assertThat(run.exitValue()).as(Files.readString(OUT.resolve("output.txt"))).isZero();
    assertThat(peakKib).isPositive().isLessThan(RESIDENT_KIB_MAX);
    if (Files.exists(REFEREE)) {
      String record = OUT.resolve("record.jsonl.gz").toString();
      assertThat(start("python3", REFEREE.toString(), scenario, record).waitFor())
          .as(Files.readString(OUT.resolve("output.txt")))
          .isZero();
    }
  }

  /** Zero once it has ended. */
  private static long peakResidentKib(Process process) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException ended) {
      return 0;
    }
  }

  private static Process start(String... command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("HARBOR_JAVA_OPTS", "-XX:ActiveProcessorCount=" + CORES);
    return builder
        .redirectOutput(Files.createDirectories(OUT).resolve("output.txt").toFile())
        .redirectError(Redirect.INHERIT)
        .start();
  }
}
