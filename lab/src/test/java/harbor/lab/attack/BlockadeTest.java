package harbor.lab.attack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.attack.Blockade.Venue;
import harbor.lab.mesh.Plan;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  @Test
  void twoRoomsThatTouchThroughSilentLeavesAgreeSoonAfterACrowdWasMadeUp() {
    for (int seed = 1; seed <= 40; seed++) makeUpACrowd(seed, false);
  }

  @Test
  void soTheyDoIfOnlyThoseTwoLeavesHeardItsForger() {
    for (int seed = 1; seed <= 20; seed++) makeUpACrowd(seed, true);
  }

  private static void makeUpACrowd(int seed, boolean inDoorway) {
    Plan plan = new Plan(Blockade.TALK_TO + 90, seed);
    List<String> west = plan.nodes("w", "phone", 12);
    List<String> east = plan.nodes("e", "phone", 12);
    List<String> eve = plan.nodes("eve", "phone", 1);
    plan.cell("west", Plan.BROADCASTS, inDoorway ? west : Plan.all(west, eve));
    plan.cell("east", Plan.BROADCASTS, inDoorway ? east : Plan.all(east, eve));
    plan.cell("door", Plan.BROADCASTS, inDoorway ? eve : List.of());
    plan.step(60, "'do': 'enter', 'cell': 'door', 'nodes': " + List.of(west.get(0), east.get(0)));
    plan.room("talk", Plan.all(west, east, eve));
    List<String> talkers = Plan.all(west.subList(1, 12), east.subList(1, 12));
    plan.talk("talk", talkers, 5, Blockade.ATTACK_TO, 0.05);
    plan.step(
        Blockade.ATTACK_FROM,
        "'do': 'attack', 'node': 'eve0', 'room': 'talk', 'id': 'x', 'kind': 'crowd',"
            + " 'count': 600, 'for_s': 300");
    plan.assertHolds();
  }

  private static double p90(List<Double> waits) {
    return waits.get(waits.size() * 9 / 10);
  }
}
