package harbor.lab.air;

import static harbor.lab.air.FloorBench.walk;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harbor.lab.air.FloorBench.Probe;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rules for broadcasts on a floor. Each frame is 125 bytes, so 0.1 s at 10 kbit/s. */
class FloorTest {
  @Test
  void withoutAFringeABroadcastEndsAtTheRange() {
    FloorBench floor = new FloorBench(Map.of(), 0, 10, 10.1);
    floor.broadcastEvery(1, 100);

    assertThat(floor.node(0).heard).isEmpty();
    assertThat(floor.node(1).heard).hasSize(100);
    assertThat(floor.node(2).heard).isEmpty();
    assertThat(floor.bytesSent()).isEqualTo(100 * 125);
  }

  @Test
  void inTheFringeTheLossRisesInAStraightLineOnTopOfTheCells() {
    FloorBench floor = new FloorBench(Map.of("fringe_m", 20, "loss", 0.2), 0, 10, 12.5, 15, 19, 20);
    floor.broadcastEvery(0.01, 10_000);

    double[] shares = {0, 0.8, 0.8 * 0.75, 0.8 * 0.5, 0.8 * 0.1, 0};
    for (int i = 0; i < shares.length; i++) {
      assertThat(floor.node(i).heard.size() / 10_000.0).isCloseTo(shares[i], within(0.02));
    }
    assertThat(floor.node(5).heard).isEmpty();
  }

  @Test
  void theFringesLossIsDrawnForEachFrameEvenWhereTheCellsComesInRuns() {
    FloorBench floor = new FloorBench(Map.of("fringe_m", 20, "loss", 0.01, "burst", 20), 0, 15);
    floor.broadcastEvery(0.01, 10_000);

    List<Integer> heard = floor.node(1).numbers();
    long runs =
        IntStream.range(1, heard.size()).filter(i -> heard.get(i) - heard.get(i - 1) > 1).count();
    assertThat((10_000.0 - heard.size()) / runs).isCloseTo(2, within(0.15));
  }

  @Test
  void aWalkerMovesInAStraightLineAtWholeSeconds() {
    // It passes 10 m at 3.1 s, and the next whole second is 4.
    FloorBench floor = new FloorBench(Map.of(), List.of(walk(0.6, "p1", 40, 10)), 0, 0);
    floor.broadcastEvery(0.1, 100);

    assertThat(floor.node(1).times()).hasSize(40).allMatch(t -> t < 4);
  }

  @Test
  void aSecondWalkBeginsWhereTheFirstHasGotTo() {
    List<Map<String, Object>> walks = List.of(walk(0, "p1", 100, 10), walk(3, "p1", 0, 3));
    FloorBench floor = new FloorBench(Map.of(), walks, 0, 0);
    floor.broadcastEvery(1, 8);

    assertThat(floor.node(1).numbers()).containsExactly(0, 1, 5, 6, 7);
  }

  @Test
  void aFrameTakesAirFromThoseInRangeAndFromNobodyElse() {
    FloorBench floor =
        new FloorBench(Map.of("channel_kbit", 10, "fringe_m", 13), 0, 8, 16, -12, -21);
    for (int i = 0; i < 10; i++) floor.node(0).broadcast(0);
    floor.node(1).broadcast(1);
    floor.node(3).broadcast(3);
    floor.pass(5);

    assertThat(floor.node(2).heard).containsExactly(new FloorBench.Heard(1, 1.1));
    assertThat(floor.node(4).heard).containsExactly(new FloorBench.Heard(3, 0.1));
  }

  @Test
  void aBroadcastThatWouldWaitOverTwoSecondsForTheAirIsDroppedAndCounted() {
    FloorBench floor = new FloorBench(Map.of("channel_kbit", 10), 0, 5);
    floor.broadcastEvery(0, 30);
    floor.pass(10);

    assertThat(floor.node(1).numbers()).isEqualTo(IntStream.range(0, 21).boxed().toList());
    assertThat(floor.bytesSent()).isEqualTo(30 * 125);
  }

  @Test
  void aBroadcastGoesNoFasterThanTheLinkOrTheBroadcastRate() {
    for (Map<String, Object> keys :
        List.<Map<String, Object>>of(
            Map.of("link_kbit", 10, "broadcast_kbit", 50),
            Map.of("link_kbit", 50, "broadcast_kbit", 10))) {
      FloorBench floor = new FloorBench(keys, 0, 5);
      floor.broadcastEvery(0, 30);
      floor.pass(10);

      assertThat(floor.node(1).times()).hasSize(21).startsWith(0.1, 0.2).endsWith(2.1);
    }
  }

  @Test
  void aBroadcastWaitsForTheLeastGapHoweverShortTheLastWas() {
    FloorBench floor = new FloorBench(Map.of("link_kbit", 100, "broadcast_ms", 250), 0, 5);
    floor.broadcastEvery(0, 30);
    floor.pass(10);

    assertThat(floor.node(1).times()).hasSize(9).startsWith(0.01, 0.26).endsWith(2.01);
  }

  @Test
  void aNodeWhoseOwnBacklogIsOverTwoSecondsMissesBroadcasts() {
    // Two senders that are hidden from each other put 4 s on the one between them.
    FloorBench floor = new FloorBench(Map.of("channel_kbit", 10), 0, 9, 18, -5);
    for (int i = 0; i < 20; i++) {
      floor.node(0).broadcast(i);
      floor.node(2).broadcast(i);
    }
    floor.pass(10);

    assertThat(floor.node(1).numbers()).containsExactly(19, 19);
    assertThat(floor.node(3).heard).hasSize(20);
  }

  @Test
  void aBroadcastArrivesHalfARoundTripLater() {
    FloorBench floor = new FloorBench(Map.of("rtt_ms", 2000), 0, 5);
    floor.broadcastEvery(0, 100);
    floor.pass(2);

    assertThat(floor.node(1).times()).hasSize(100).allMatch(t -> t >= 0.9 && t <= 1.1);
  }

  @Test
  void whatHasNotLeftIsLostWithThePower() {
    FloorBench floor = new FloorBench(Map.of("channel_kbit", 10), 0, 5);
    floor.broadcastEvery(0, 10);
    floor.pass(0.35);
    floor.node(0).station.switchOff();
    floor.pass(5);

    assertThat(floor.node(1).numbers()).containsExactly(0, 1, 2);
  }

  @Test
  void aPhoneInAPocketHearsHalfASecondInFiveAtAPhaseOfItsOwn() {
    FloorBench floor = new FloorBench(Map.of(), 0, 1, 2);
    List<Probe> pocketed = List.of(floor.node(1), floor.node(2));
    pocketed.forEach(probe -> floor.pocket(probe, true));
    floor.broadcastEvery(0.05, 1_000);

    for (Probe probe : pocketed) {
      assertThat(probe.heard).hasSize(100);
      assertThat(probe.numbers().stream().map(number -> number % 100).distinct()).hasSize(10);
      assertThat(probe.numbers())
          .filteredOn(n -> !probe.numbers().contains(n + 1))
          .hasSizeBetween(10, 11);
    }
    assertThat(floor.node(1).numbers()).isNotEqualTo(floor.node(2).numbers());
  }

  @Test
  void aPhoneKnowsItsScreenAndStillBroadcastsFromAPocket() {
    FloorBench floor = new FloorBench(Map.of(), 0, 1);
    floor.pocket(floor.node(0), true);
    floor.pocket(floor.node(0), true);
    floor.pocket(floor.node(1), true);
    floor.pocket(floor.node(1), false);
    floor.broadcastEvery(0.05, 100);

    assertThat(floor.node(0).station.isScreenOn()).isFalse();
    assertThat(floor.node(0).screens).containsExactly(false);
    assertThat(floor.node(1).screens).containsExactly(false, true);
    assertThat(floor.node(1).heard).hasSize(100);
  }
}
