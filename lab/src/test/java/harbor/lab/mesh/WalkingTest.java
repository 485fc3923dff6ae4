package harbor.lab.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two broadcast cells, and between them a doorway from which both are heard. */
class WalkingTest {
  private static final String RADIO = "'mode': 'broadcast', 'loss': 0.1";
  private static final String MOVE = "'do': '%s', 'cell': '%s', 'nodes': %s";
  private static final int STAY_SECONDS = 25;

  private final Floor floor = new Floor(40);

  @Test
  void talkCrossesADoorwayInWhichNobodyStaysLong() {
    crossADoorway(floor);
  }

  /** On one in five of these a walker once took office late, or a room was left without a hub. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Execution(CONCURRENT)
  void soItDoesOnOtherSeeds(int seed) {
    crossADoorway(new Floor(40, seed));
  }

  static IntStream seeds() {
    return IntStream.concat(IntStream.rangeClosed(2, 40), IntStream.of(47));
  }

  @Test
  void soItDoesWhereBothRoomsBeginWithOneHubInTheDoorway() {
    for (int seed : new int[] {41, 93}) crossADoorway(new Floor(40, seed));
  }

  private static void crossADoorway(Floor floor) {
    List<String> west = floor.phones.subList(0, 20);
    List<String> east = new ArrayList<>(floor.phones.subList(20, 40));
    east.add(west.get(0));
    floor.cell("west", west, RADIO).cell("east", east, RADIO);
    // Each comes from the west, and goes on east once the next has stood there for 10 s.
    for (int i = 1; i * STAY_SECONDS < Floor.TALK_TO; i++) {
      String step = "'do': '%s', 'cell': '%s', 'nodes': [%s]";
      floor.step(i * STAY_SECONDS - 10, step.formatted("enter", "east", west.get(i)));
      floor.step(i * STAY_SECONDS, step.formatted("exit", "west", west.get(i - 1)));
    }

    Floor.Outcome outcome = floor.talk(floor.phones);
    assertThat(outcome.complaints()).isEmpty();
    assertThat(outcome.p90Seconds()).isLessThan(10);
  }

  /** A relief that waits until the bridge is missed comes some 10 s late, at every change. */
  @Test
  void theNextBridgeIsAtWorkBeforeTheLastHasGone() {
    List<String> west = floor.phones.subList(0, 20);
    List<String> east = new ArrayList<>(floor.phones.subList(20, 40));
    east.add(west.get(19));
    floor.cell("west", west, RADIO).cell("east", east, RADIO);
    for (int i = 1; i * 20 < Floor.TALK_TO; i++) {
      floor.step(i * 20 - 15, MOVE.formatted("enter", "east", List.of(west.get(19 - i))));
      floor.step(i * 20, MOVE.formatted("exit", "west", List.of(west.get(20 - i))));
    }

    Floor.Outcome outcome = floor.talk(floor.phones);
    assertThat(outcome.complaints()).isEmpty();
    assertThat(outcome.p90Seconds()).isLessThan(5);
  }

  @Test
  void aDoorwayThatHasComeToRestPaysForOneBridge() {
    List<String> west = floor.phones.subList(0, 20);
    floor.cell("west", west, RADIO).cell("east", floor.phones.subList(20, 40), RADIO);
    floor.step(0, MOVE.formatted("enter", "east", west.subList(16, 20)));

    Floor.Outcome outcome = floor.talk(floor.phones);
    assertThat(outcome.complaints()).isEmpty();
    assertThat(outcome.ratio()).isLessThan(10);
  }
}
