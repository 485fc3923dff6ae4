package harbor.lab.air;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Conditions;
import harbor.sync.link.Link;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InternetTest {
  /** What each write costs more. */
  private static final int HEADERS = 80;

  private static final Conditions GOOD = conditions(1e9, 100, 0);

  private final Bench bench =
      new Bench(
          new CellSpec(
              "net",
              Link.Medium.INTERNET,
              Link.Mode.UNICAST,
              Link.STREAM_MTU,
              List.of("ana", "ben"),
              null,
              GOOD));
  private final Bench.Probe ana = bench.ana;
  private final Bench.Probe home = bench.home;

  @Test
  void diallingTakesThreeRoundTripsAndASecondCallMeanwhileDoesNothing() {
    ana.link().dial();
    bench.pass(0.1);
    dial(ana);

    assertThat(ana.peers).hasSize(1);
    assertThat(home.peers).hasSize(1);
    assertThat(ana.lastCameSeconds).isBetween(0.27, 0.33);
    assertThat(bench.bytesSent().get("net")).isGreaterThan(2_000);
  }

  @Test
  void aCallFromOutsideTheCellFailsAfterFiveSeconds() {
    bench.air.exit("net", List.of("ana"));
    dial(ana);
    bench.air.enter("net", List.of("ana"));
    dial(ana);
    bench.pass(3);
    assertThat(ana.peers).isEmpty();

    dial(ana);
    assertThat(ana.peers).hasSize(1);
  }

  @Test
  void aHomeServerThatIsPausedOrOffTakesNoCall() {
    home.station.setPaused(true);
    dial(ana);
    home.station.switchOff();
    dial(bench.ben);

    assertThat(ana.peers).isEmpty();
    assertThat(bench.ben.peers).isEmpty();
  }

  @Test
  void eachDirectionHasItsOwnSpeedAndNothingIsDropped() {
    dial(ana);
    bench.air.tune("net", conditions(8, 0, 0));
    bench.bytesSent();

    for (int i = 0; i < 4; i++) ana.send(ana.onlyPeer(), i, 2_000 - HEADERS);
    home.send(home.onlyPeer(), 9, 2_000 - HEADERS);
    bench.pass(20);

    assertThat(home.times()).containsExactly(3.0, 5.0, 7.0, 9.0);
    assertThat(ana.heard).containsExactly(new Bench.Heard(9, ana.onlyPeer(), 3));
    assertThat(bench.bytesSent()).isEqualTo(Map.of("net", 10_000L));
  }

  @Test
  void aLossHoldsUpAllBehindItForOneMoreRoundTrip() {
    dial(ana);

    bench.air.tune("net", conditions(1e9, 100, 1));
    ana.send(ana.onlyPeer(), 0, 100);
    bench.air.tune("net", GOOD);
    for (int i = 1; i < 50; i++) ana.send(ana.onlyPeer(), i, 100);
    bench.pass(1);

    assertThat(home.numbers()).hasSize(50).isSorted();
    assertThat(home.times()).allSatisfy(t -> assertThat(t).isBetween(1.145, 1.155));
  }

  @Test
  void lossIsDrawnForEach1400Bytes() {
    dial(ana);
    bench.air.tune("net", conditions(1e9, 100, 0.1));

    for (int i = 0; i < 2_000; i++) {
      ana.send(ana.onlyPeer(), i, 14_000 - HEADERS);
      bench.pass(1);
    }

    // Ten segments all get through with a chance of 0.9^10 = 0.35.
    assertThat(home.times().stream().filter(t -> t % 1 < 0.1).count()).isBetween(640L, 760L);
  }

  @Test
  void leavingStallsAStreamSilentlyAndForGood() {
    dial(ana);
    long stalled = ana.onlyPeer();

    home.send(home.onlyPeer(), 1, 100);
    bench.air.exit("net", List.of("ana"));
    bench.air.enter("net", List.of("ana"));
    ana.send(stalled, 2, 100);
    bench.pass(60);
    assertThat(ana.heard).isEmpty();
    assertThat(home.heard).isEmpty();
    assertThat(ana.peers).containsExactly(stalled);

    ana.link().hangUp(stalled);
    dial(ana);
    assertThat(ana.peers).as("the new stream has a new number").hasSize(2);
    assertThat(home.peers).as("the home server never hears of the hang-up").hasSize(2);
  }

  @Test
  void aRestartOfTheHomeServerIsJustAsSilent() {
    dial(ana);

    home.station.switchOff();
    home.station.switchOn(home);
    ana.send(ana.onlyPeer(), 1, 100);
    bench.pass(60);

    assertThat(home.heard).isEmpty();
    assertThat(ana.peers).hasSize(1);
  }

  @Test
  void hangingUpALiveStreamIsHeardAfterItsLastFrame() {
    dial(ana);

    ana.send(ana.onlyPeer(), 1, 100);
    home.send(home.onlyPeer(), 2, 100);
    ana.link().hangUp(ana.onlyPeer());
    bench.pass(1);

    assertThat(home.numbers()).containsExactly(1);
    assertThat(home.peers).isEmpty();
    assertThat(ana.heard).isEmpty();
  }

  private void dial(Bench.Probe caller) {
    caller.link().dial();
    bench.pass(1);
  }

  private static Conditions conditions(double linkKbit, double rttMillis, double loss) {
    return new Conditions(Double.POSITIVE_INFINITY, linkKbit, rttMillis, loss, 0);
  }
}
