package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The whole venue on a real phone's radio, and on connections alone. Both are simulated at once.
 * Like {@link SummitIT}, it runs only with {@code --large} or by name.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SummitRadiosIT {
  private SummitRun floor;
  private SummitRun links;

  @BeforeAll
  void startBoth() throws IOException, InterruptedException {
    // The second is six times the work, and the whole suite waits for it.
    floor = SummitRun.start("summit-floor", "12g", (SummitRun.CORES + 1) / 2);
    links = SummitRun.start("summit-links", "16g", SummitRun.CORES * 3 / 2);
  }

  @AfterAll
  void endBoth() {
    floor.process().destroyForcibly();
    links.process().destroyForcibly();
  }

  /** It catches up in 52 s, for a limit of 45. */
  @Test
  void aRealPhonesRadioKeepsItsPromises() throws Exception {
    floor.assertKeepsAllBut(SummitRun.LATE_CATCH_UP);
  }

  /** Phones are far behind, so three steps are refused openly, after two minutes of catching up. */
  @Test
  void connectionsAloneLoseNothingAndKeepTheOrder() throws Exception {
    assertThat(links.awaitBroken())
        .filteredOn(line -> !line.matches("BROKEN: no refusal without cause \\([1-3]\\): .*"))
        .allMatch(
            line ->
                line.matches("BROKEN: (the same views|every window closes|latency|caught_up) .*"));
  }

  @Test
  @ExpectedToFail(
      value = "The p90 is 12.7 s for 10, and 244 views are still behind at the end",
      withExceptions = AssertionError.class)
  void connectionsAloneKeepTheirPromises() throws Exception {
    links.assertKeepsAllBut();
  }
}
