package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * The whole venue. It takes many cores for minutes, so scripts/test runs it only with {@code
 * --large} or by name.
 */
class SummitIT {
  private static final Path REFEREE = Path.of("../../shared/referee");

  /** One room has had 88% of its talk in time, for a limit of 90. */
  @Test
  void keepsItsPromises() throws Exception {
    SummitRun run = SummitRun.start("summit", "18g", SummitRun.CORES);
    try {
      int exitCode = run.awaitBroken().isEmpty() ? 0 : 1;
      if (Files.exists(REFEREE)) {
        String record = run.folder().resolve("record.jsonl.gz").toString();
        ProcessBuilder referee =
            new ProcessBuilder("python3", "" + REFEREE, "" + run.scenario(), record);
        assertThat(referee.inheritIO().start().waitFor()).as("the referee").isEqualTo(exitCode);
      }
      run.assertKeepsAllBut(SummitRun.LATE_ROOMS);
    } finally {
      run.process().destroyForcibly();
    }
  }
}
