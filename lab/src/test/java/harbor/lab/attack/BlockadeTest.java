package harbor.lab.attack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.attack.Blockade.Venue;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A trickle of forged frames may delay talk. It must not stop it, nor outlast the forger. */
@Execution(CONCURRENT)
class BlockadeTest {
  private static final int FRAMES_PER_SECOND = 2;

  /** By then every phone is back. */
  private static final int SETTLED = 170;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "haunt, 0.1",
    "miscount, 0.1",
    "unite, 0.5",
    "outrank, 1",
    "bridge, 0.5",
    "crowd, 0.5",
    "summary, 0.5"
  })
  void talkCrossesBetweenTwoLeavesThoughNoHubIsElectedThere(String kind, double messagesPerSecond) {
    Blockade blockade =
        new Blockade(Venue.THRESHOLD, 1, messagesPerSecond).attack(kind, FRAMES_PER_SECOND);

    blockade.plan.assertHolds();

    assertThat(p90(blockade.waits(SETTLED, Blockade.ATTACK_TO - 30))).as(kind).isLessThan(90);
    assertThat(p90(blockade.waits(Blockade.ATTACK_TO + 60, Blockade.TALK_TO)))
        .as("after %s", kind)
        .isLessThan(35);
  }

  @ParameterizedTest(name = "{0} in {1}")
  @CsvSource({
    "depose, WIFI",
    "disown, DOORWAY",
    "plead, HALL",
    "scramble, HALL",
    "well, RING",
    "well, FLOOR",
    "well, GUEST_WIFI",
    "greed, FLOOR",
    "lure, RING",
    "unseat, RING",
    "flap, RING",
    "recalled, HALL",
    "asleep, HALL",
    "tour, HALL"
  })
  void talkIsInTimeDuringAndAfterOtherLies(String kind, Venue venue) {
    Blockade blockade = new Blockade(venue, 1, 1).attack(kind, FRAMES_PER_SECOND);

    blockade.plan.assertHolds();

    assertThat(p90(blockade.waits(SETTLED, Blockade.TALK_TO))).as(kind).isLessThan(10);
  }

  private static double p90(List<Double> waits) {
    return waits.get(waits.size() * 9 / 10);
  }
}
