package harbor.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Venues that still break a promise. One that no longer does belongs with {@link FuzzTest}'s. */
class OpenBugsTest {
  @Test
  @ExpectedToFail(value = "Too many hubs repeat each event", withExceptions = AssertionError.class)
  void aWideHallSendsAtMostThreeTimesTheMessageBytes() throws IOException {
    assertKeepsEveryPromise("wide-hall");
  }

  private static void assertKeepsEveryPromise(String name) throws IOException {
    Path file = Path.of("src/test/resources/harbor/lab/open", name + ".json.gz");
    assertThat(Trial.findings(Scenario.read(file))).isEmpty();
  }
}
