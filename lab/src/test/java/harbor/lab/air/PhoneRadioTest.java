package harbor.lab.air;

import static harbor.lab.air.FloorBench.walk;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import harbor.lab.air.FloorBench.Probe;
import harbor.lab.air.FloorBench.Sighting;
import harbor.lab.scenario.Conditions;
import harbor.node.link.bluetooth.Radio.Duty;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of the mode "both". Each frame is 125 bytes, so 0.1 s at 10 kbit/s. */
class PhoneRadioTest {
  @Test
  void advertisementsAreHeardInRangeAtTheirIntervalWithTheCellsLossAndAreNotCounted() {
    FloorBench floor = both(Map.of("loss", 0.2, "fringe_m", 20), 0, 10, 10.5);
    floor.node(0).advertise(200);
    floor.pass(1_000);

    assertThat(floor.node(1).sightings.size()).isCloseTo(4_000, within(100));
    assertThat(floor.node(2).sightings).isEmpty();
    assertThat(floor.bytesSent()).isZero();
  }

  @Test
  void anAdvertisementHoldsTwentyBytesAndComesTenTimesASecondAtMost() {
    Probe phone = both(Map.of(), 0).node(0);

    assertThatThrownBy(() -> phone.radio().advertise(new byte[21], 100))
        .hasMessageContaining("long");
    assertThatThrownBy(() -> phone.advertise(99)).hasMessageContaining("interval");
  }

  @Test
  void theSignalGivesTheDistanceWithinAFactorOfTwoByAnErrorThatIsFixedForEachPair() {
    double[] metres = IntStream.range(0, 100).mapToDouble(i -> i == 0 ? 0 : 4).toArray();
    FloorBench floor = both(Map.of(), metres);
    floor.node(0).advertise(100);
    floor.pass(1);

    List<Probe> others = floor.nodes().subList(1, 100);
    for (Probe other : others) assertThat(signals(other)).hasSize(1);
    List<Double> guesses =
        others.stream().map(it -> Math.pow(10, (-40 - signals(it).get(0)) / 40.0)).toList();
    assertThat(guesses).allMatch(m -> m >= 2 && m <= 8).anyMatch(m -> m < 2.5).anyMatch(m -> m > 6);

    floor.node(1).advertise(100);
    floor.pass(1);
    assertThat(signals(floor.node(0))).isEqualTo(signals(floor.node(1)));
  }

  @Test
  void aNodeMayListenLessAndInAPocketItMust() {
    FloorBench floor = both(Map.of(), 0, 1, 1, 1, 1, 1);
    floor.node(2).radio().scan(Duty.MEDIUM);
    floor.node(3).radio().scan(Duty.LOW);
    floor.pocket(floor.node(4), true);
    floor.node(5).radio().scan(Duty.OFF);
    floor.node(0).advertise(100);
    floor.broadcastEvery(0.1, 2_000);

    int[] expected = {0, 2_000, 500, 200, 200, 0};
    for (int i = 0; i < expected.length; i++) {
      assertThat(floor.node(i).heard).hasSize(expected[i]);
      assertThat(floor.node(i).sightings.size()).isCloseTo(expected[i], within(expected[i] / 10));
    }
  }

  @Test
  void aBroadcastIsDoneWhenItHasLeft() {
    FloorBench floor = both(Map.of("broadcast_kbit", 10, "rtt_ms", 2000), 0, 5);
    floor.node(0).radio().broadcast(FloorBench.frame(7));
    floor.pass(2);

    assertThat(floor.node(0).doneAt).containsExactly(0.1);
    assertThat(floor.node(1).numbers()).containsExactly(7);
  }

  @Test
  void aShortBroadcastIsDoneOnlyAfterTheLeastGap() {
    FloorBench floor = both(Map.of("broadcast_kbit", 10, "broadcast_ms", 145), 0, 5);
    floor.node(0).radio().broadcast(FloorBench.frame(7));
    floor.pass(2);

    assertThat(floor.node(0).doneAt).containsExactly(0.145);
  }

  @Test
  void aDialTakesARoundTripAndOneToFourSecondsCountsAndFailsThreeTimesInTen() {
    FloorBench floor = both(Map.of("rtt_ms", 500), 0, 5);
    Probe caller = floor.node(0);
    floor.node(1).advertise(1_000);
    floor.pass(10);
    for (int i = 0; i < 900; i++) {
      var connection = caller.dial(floor.node(1));
      floor.pass(9);
      connection.close();
      floor.pass(1);
    }

    assertThat(caller.closedAt.size() / 900.0).isCloseTo(0.3, within(0.05));
    assertThat(caller.openedAt).hasSize(900 - caller.closedAt.size());
    assertThat(floor.node(1).openedAt).isEqualTo(caller.openedAt);
    assertThat(caller.openedAt.stream().map(t -> t % 10))
        .allMatch(t -> t >= 1.5 && t <= 4.5)
        .anyMatch(t -> t < 1.6)
        .anyMatch(t -> t > 4.4);
    assertThat(floor.bytesSent()).isEqualTo(900 * 200);
  }

  @Test
  void aDialFailsIfEitherEndHasSevenConnections() {
    FloorBench floor = both(Map.of(), new double[9]);
    Probe full = floor.node(0);
    Probe last = floor.node(8);
    last.advertise(100);
    for (int i = 1; i <= 7; i++) floor.connect(floor.node(i), full);
    for (int i = 0; i < 20; i++) {
      full.dial(last);
      last.dial(full);
      floor.pass(5);
    }

    assertThat(full.open).hasSize(7);
    assertThat(full.closedAt).hasSize(20);
    assertThat(last.closedAt).hasSize(20);

    full.open.get(0).close();
    floor.connect(last, full);
  }

  @Test
  void dialsCountAmongTheSeven() {
    FloorBench floor = both(Map.of(), new double[41]);
    floor.nodes().forEach(each -> each.advertise(100));
    floor.pass(1);
    for (int i = 1; i <= 40; i++) floor.node(0).dial(floor.node(i));
    floor.pass(5);

    assertThat(floor.node(0).open).isNotEmpty();
    assertThat(floor.nodes().subList(8, 41)).allMatch(each -> each.open.isEmpty());
  }

  @Test
  void aDialFailsBeyondTheFringe() {
    FloorBench floor = new FloorBench(Map.of("mode", "both"), List.of(walk(1, "p1", 11, 1)), 0, 5);
    floor.node(1).advertise(100);
    floor.pass(2);
    for (int i = 0; i < 20; i++) {
      floor.node(0).dial(floor.node(1));
      floor.pass(5);
    }

    assertThat(floor.node(0).closedAt).hasSize(20);
  }

  @Test
  void eachDirectionOfEachConnectionHasALinkOfItsOwnAndTheSenderIsHeldBack() {
    FloorBench floor = both(Map.of("link_kbit", 10, "broadcast_kbit", 1), 0, 5, 6);
    floor.connect(floor.node(1), floor.node(0));
    floor.connect(floor.node(2), floor.node(0));
    double began = floor.now();
    floor.nodes().forEach(each -> each.write(100));
    floor.pass(20);

    assertThat(floor.node(0).heard).hasSize(200);
    assertThat(floor.node(1).heard).as("what was sent to another").isEmpty();
    assertThat(floor.node(2).numbers()).isEqualTo(upTo(100));
    assertThat(floor.node(0).times().get(199) - began).isCloseTo(10, within(0.01));
    assertThat(floor.node(2).times().get(99) - began).isCloseTo(10, within(0.01));
    assertThat(floor.bytesSent()).isEqualTo(300 * 125);
    assertThatThrownBy(() -> floor.node(1).open.get(0).write(new byte[121]))
        .hasMessageContaining("long");
  }

  @Test
  void connectionsAndBroadcastsShareTheAir() {
    FloorBench floor = both(Map.of("channel_kbit", 10), 0, 5, 6);
    floor.connect(floor.node(1), floor.node(2));
    double began = floor.now();
    floor.broadcastEvery(0, 10);
    floor.node(1).write(1);
    floor.node(0).broadcast(10);
    floor.pass(5);

    assertThat(floor.node(2).numbers()).endsWith(9, 0, 10);
    assertThat(floor.node(2).times().get(11) - began).isCloseTo(1.2, within(0.001));
  }

  @Test
  void aLostFrameIsSentAndCountedAgainWhileThoseBehindItStillGo() {
    FloorBench floor = both(Map.of("link_kbit", 100, "rtt_ms", 2000, "loss", 0.2), 0, 5);
    floor.connect(floor.node(0), floor.node(1));
    double began = floor.now();
    floor.node(0).write(4_000);
    floor.pass(100);

    assertThat(floor.node(1).numbers()).isEqualTo(upTo(4_000));
    assertThat(floor.bytesSent() / 125.0).isCloseTo(5_000, within(120.0));
    assertThat(floor.node(1).times().get(3_999) - began).isBetween(49.0, 54.0);
  }

  @Test
  void aLostFrameIsRepeatedAfterATenthOfARoundTrip() {
    FloorBench floor = both(Map.of("rtt_ms", 2000), 0, 5);
    floor.connect(floor.node(0), floor.node(1));
    floor.air.tune("hall", new Conditions(1e9, 1e9, 2000, 1, 0));
    floor.node(0).write(1);
    floor.pass(1.9);

    assertThat(floor.bytesSent()).isEqualTo(10 * 125);
  }

  @Test
  void theFringeCostsAConnectionRepeats() {
    FloorBench floor =
        new FloorBench(
            Map.of("mode", "both", "fringe_m", 20), List.of(walk(100, "p1", 15, 1)), 0, 5);
    floor.connect(floor.node(0), floor.node(1));
    floor.passUntil(110);
    floor.node(0).write(2_000);
    floor.pass(10);

    assertThat(floor.node(1).numbers()).isEqualTo(upTo(2_000));
    assertThat(floor.bytesSent() / 125.0).isCloseTo(4_000, within(200.0));
  }

  @Test
  void beyondTheFringeNothingPassesAndAfterFourSecondsBothEndsAreTold() {
    List<Map<String, Object>> walks =
        List.of(walk(99, "p1", 11, 1), walk(102, "p1", 5, 1), walk(199, "p1", 11, 1));
    FloorBench floor = new FloorBench(Map.of("mode", "both"), walks, 0, 5);
    floor.connect(floor.node(0), floor.node(1));
    floor.passUntil(100);
    floor.node(0).write(2);
    floor.passUntil(200);
    floor.node(0).write(2);
    floor.pass(10);

    assertThat(floor.node(1).times())
        .as("a short absence only delays")
        .containsExactly(103.0, 103.0);
    assertThat(floor.node(0).closedAt).containsExactly(204.0);
    assertThat(floor.node(1).closedAt).containsExactly(204.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"off", "restarted", "left"})
  void aConnectionEndsFourSecondsAfterOneEndHasGone(String how) {
    FloorBench floor = both(Map.of(), 0, 5);
    floor.connect(floor.node(0), floor.node(1));
    floor.passUntil(100);
    if (how.equals("left")) floor.air.exit("hall", List.of("p1"));
    else floor.node(1).station.switchOff();
    if (how.equals("restarted")) floor.node(1).switchOn();
    floor.node(0).write(1);
    floor.pass(10);

    assertThat(floor.node(1).heard).isEmpty();
    assertThat(floor.node(0).closedAt).containsExactly(104.0);
    assertThat(floor.node(1).closedAt).isEqualTo(how.equals("left") ? List.of(104.0) : List.of());
  }

  @Test
  void aPausedEndHoldsAConnectionUpAndLosesNothing() {
    FloorBench floor = both(Map.of(), 0, 5);
    floor.connect(floor.node(0), floor.node(1));
    floor.node(1).station.setPaused(true);
    floor.node(0).write(50);
    floor.pass(60);
    assertThat(floor.node(1).heard).isEmpty();

    floor.node(1).station.setPaused(false);
    floor.pass(1);
    assertThat(floor.node(1).numbers()).isEqualTo(upTo(50));
    assertThat(floor.node(0).closedAt).isEmpty();
  }

  @Test
  void theFarEndLearnsOfACloseAfterAllThatWasWritten() {
    FloorBench floor = both(Map.of("link_kbit", 1, "rtt_ms", 200), 0, 5);
    floor.connect(floor.node(0), floor.node(1));
    floor.node(0).write(1);
    floor.node(0).open.get(0).close();
    floor.pass(3);

    assertThat(floor.node(1).closedAt).hasSize(1).isEqualTo(floor.node(1).times());
    assertThat(floor.node(1).radio().connections()).isZero();
  }

  @Test
  void aPhoneInAPocketAdvertisesIsDialledAndUsesItsConnections() {
    FloorBench floor = both(Map.of("link_kbit", 10), 0, 5);
    floor.pocket(floor.node(1), true);
    floor.connect(floor.node(0), floor.node(1));
    floor.nodes().forEach(each -> each.write(100));
    floor.pass(10.1);

    assertThat(floor.nodes()).allMatch(each -> each.numbers().equals(upTo(100)));
  }

  private static FloorBench both(Map<String, Object> cellKeys, double... metres) {
    return new FloorBench(FloorBench.both(cellKeys), metres);
  }

  private static List<Integer> signals(Probe probe) {
    return probe.sightings.stream().map(Sighting::signalDbm).distinct().toList();
  }

  private static List<Integer> upTo(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
