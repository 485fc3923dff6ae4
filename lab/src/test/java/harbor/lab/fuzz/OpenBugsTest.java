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
    Scenario hall = read("wide-hall");
    assertThat(Trial.findings(hall)).isEmpty();
    for (int seed = 2; seed <= 8; seed++) assertThat(Trial.findings(hall.withSeed(seed))).isEmpty();
  }

  @Test
  void aQuietHallOfPhonesThatHaveJustStartedSendsAtMostThreeTimesTheMessageBytes()
      throws IOException {
    Scenario hall = read("just-started");
    for (int seed = 1; seed <= 12; seed++)
      assertThat(Trial.findings(hall.withSeed(seed))).isEmpty();
  }

  @Test
  void talkIsInTimeSoonAfterABurstOnLossyConnections() throws IOException {
    assertThat(Trial.findings(read("burst-on-connections"))).isEmpty();
  }

  private static Scenario read(String name) throws IOException {
    return Scenario.read(Path.of("src/test/resources/harbor/lab/open", name + ".json.gz"));
  }
}
