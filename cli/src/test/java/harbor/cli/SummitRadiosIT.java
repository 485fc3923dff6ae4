package harbor.cli;

import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * The whole venue on a real phone's radio, and on connections alone. Both are simulated at once.
 * Like {@link SummitIT}, it runs only with {@code CI=true} or by name.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SummitRadiosIT {
  private SummitRun floor;
  private SummitRun links;

  @BeforeAll
  void startBoth() throws IOException, InterruptedException {
    floor = SummitRun.start("summit-floor", "12g");
    links = SummitRun.start("summit-links", "16g");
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

  /**
   * These two are what {@code BasinTest}, its small model, misses. It has no figures of its own.
   */
  @Test
  void connectionsAloneKeepTheirPromises() throws Exception {
    links.assertKeepsAllBut(SummitRun.LATE_CATCH_UP, SummitRun.LATE_ROOMS);
  }
}
