package harbor.lab.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Many cells that overlap, most of which Wi-Fi and the internet join as well. */
class HallsTest {
  private static final String NET = "'do': '%s', 'cell': 'net', 'nodes': " + Halls.GATEWAYS;

  private final Halls halls = new Halls(1);

  @Test
  void doorsStaySilentWhileWiFiJoinsTheirCells() {
    assertThat(halls.talk("talk", Halls.phones(), 5, 65, 3).run(100)).isEmpty();
    assertThat(halls.ratio("foyer") / 2).isLessThan(4.5);
    assertThat(halls.ratio("session") / (2 * Halls.SESSIONS)).isLessThan(3.5);
    assertThat(halls.ratio("wifi") / 2).isLessThan(4.7);
    assertThat(halls.p90Seconds("talk", 0)).isLessThan(5);
  }

  @Test
  void doorsTakeOverWhenTheWiFiAndTheInternetFail() {
    halls.talk("talk", Halls.phones(), 5, 85, 2).step(20, NET.formatted("exit"));
    halls.step(20, "'do': 'exit', 'cell': 'wifi1', 'nodes': " + Halls.seats(1, 2, 6));

    assertThat(halls.step(100, NET.formatted("enter")).run(130)).isEmpty();
    assertThat(halls.p90Seconds("talk", 20)).isLessThan(10);
  }

  @Test
  void aRushCrossesOneRadioWithoutHoldingUpOtherRooms() {
    halls.step(0, NET.formatted("exit")).talk("talk", Halls.phones(), 20, 70, 2);
    halls.talk("keynote", Halls.seats(0, 0, 10), 30, 37, 100);

    assertThat(halls.step(110, NET.formatted("enter")).run(130)).isEmpty();
    assertThat(halls.caughtUpAt(37)).isLessThan(37 + 33);
    assertThat(halls.p90Seconds("talk", 30)).isLessThan(7);
    assertThat(halls.ratio("session") / (2 * Halls.SESSIONS)).isLessThan(3);
  }

  @Test
  void whatTheInternetBringsBackIsPassedOnUnasked() {
    halls.step(0, NET.formatted("exit")).talk("keynote", List.of("'home'"), 5, 55, 2);
    halls.talk("talk", Halls.phones(), 40, 80, 2);

    assertThat(halls.step(60, NET.formatted("enter")).run(110)).isEmpty();
    assertThat(halls.caughtUpAt(60)).isLessThan(60 + 12);
  }

  @Test
  void aLongCatchUpIsSharedAmongTheRadiosThatHaveIt() {
    catchUpAtLength(halls);
  }

  /** On one in four of these one radio was once given most of it. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Execution(CONCURRENT)
  void soItIsOnOtherSeeds(int seed) {
    catchUpAtLength(new Halls(seed));
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(4, 30);
  }

  private static void catchUpAtLength(Halls halls) {
    halls.step(0, NET.formatted("exit")).talk("keynote", List.of("'home'"), 10, 50, 15);
    halls.talk("talk", Halls.phones(), 50, 80, 4);

    assertThat(halls.step(60, NET.formatted("enter")).run(110)).isEmpty();
    assertThat(halls.caughtUpAt(60)).isLessThan(60 + 13);
  }
}
