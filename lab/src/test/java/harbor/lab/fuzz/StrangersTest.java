package harbor.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.scenario.Scenario;
import harbor.lab.setup.CredulousNotary;
import harbor.lab.setup.Setup;
import harbor.node.store.MemoryStore;
import harbor.room.event.EventId;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrangersTest {
  /** These seeds once failed. */
  @ParameterizedTest
  @ValueSource(
      longs = {3, 5, 8, 10, 16, 29, 31, 37, 43, 48, 1018, 1404, 1429, 2042, 2146, 2208, 2288, 2301})
  void aSingleMessageReachesEveryMember(long seed) {
    assertThat(Trial.findings(Scenario.parse(Strangers.scenario(seed)))).isEmpty();
  }

  /** A change to the events' encoding parts them. Some 130,000 tries of each text find new ones. */
  @Test
  void theTwinsShareAHint() {
    Scenario scenario = Scenario.parse(Strangers.scenario(2)).withSeed(Strangers.SEED_OF_TWINS);
    long zeroMillis = Instant.parse("2026-06-01T09:00:00Z").toEpochMilli();
    Setup setup = new Setup(scenario, zeroMillis, new MemoryStore(), new CredulousNotary());

    EventId one = setup.eventOf(setup.sent().get(0));
    EventId other = setup.eventOf(setup.sent().get(1));

    assertThat(one).isNotEqualTo(other);
    assertThat(one.hint()).isEqualTo(other.hint());
  }
}
