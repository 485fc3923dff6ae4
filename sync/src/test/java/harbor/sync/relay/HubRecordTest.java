package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harbor.sync.Bench;
import harbor.sync.frame.Item.Office;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HubRecordTest {
  private static final int HUB = 1;

  private final Hubs hubs = new Hubs();
  private final HubRecord hub = hubs.beacon(HUB);

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5})
  void theDeliveryRateIsTheShareOfFramesHeardHoweverOftenTheCountWraps(int lostOfTen) {
    hubs.rounds(20, HUB, lostOfTen);
    for (int round = 0; round < 100; round++)
      assertThat(hubs.round(HUB, lostOfTen).deliveryRate())
          .isCloseTo(1 - lostOfTen / 10.0, within(0.08));
  }

  @Test
  void aFarListenerOfABusyHubDoesNotTakeItsCountForOneThatHasGoneBack() {
    HubRecord far = hubs.rounds(10, 2, 7);
    hubs.bench.pass(3_000);
    hubs.sendUnheard(2, 143);
    for (int frame = 0; frame < 22; frame++) hubs.bench.hear(hubs.lane, Bench.device(2));
    hubs.beacon(2);

    assertThat(far.isClear()).isFalse();
  }

  /** With 150 frames the count seems to have gone back, and with 290 it has wrapped round. */
  @ParameterizedTest
  @CsvSource({"16, 150, 10", "30, 290, 30"})
  void norDoesOneInACrowdThatMissesBeaconsTakeTheLinkForAGoodOne(int seconds, int sent, int heard) {
    hubs.hearLargeCrowd();
    HubRecord far = hubs.rounds(10, 2, 8);
    hubs.bench.pass(1_000L * seconds);
    hubs.hearLargeCrowd();
    hubs.sendUnheard(2, sent);
    for (int frame = 0; frame < heard; frame++) hubs.bench.hear(hubs.lane, Bench.device(2));
    hubs.beacon(2);

    assertThat(far.deliveryRate()).isLessThan(0.35);
  }

  @Test
  void aHubThatWalksAwayBecomesUnclearAndClearAgainWhenItComesBack() {
    assertThat(hubs.rounds(200, HUB, 0).isClear()).isTrue();
    assertThat(hubs.rounds(20, HUB, 7).isClear()).isFalse();
    assertThat(hubs.rounds(20, HUB, 0).isClear()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 60, 128, 200})
  void aForgedCountThatLeapsIsIgnored(int lead) {
    hubs.rounds(20, HUB, 0);
    for (int round = 0; round < 20; round++) {
      hubs.forge(HUB, lead);
      assertThat(hub.deliveryRate()).isGreaterThan(0.9);
      assertThat(hubs.round(HUB, 0).deliveryRate()).isBetween(0.9, 1.0);
    }
  }

  @Test
  void aForgedCountThatCreepsAheadDoesNotMakeAHubSeemBadlyHeard() {
    hubs.rounds(20, HUB, 0);
    for (int step = 1; step <= 25; step++) {
      hubs.forge(HUB, 6 * step);
      if (step % 5 == 0) hubs.round(HUB, 0);
    }
    assertThat(hub.deliveryRate()).isGreaterThan(0.9);
  }

  @Test
  void aHubThatStartsItsCountAnewIsMeasuredAgain() {
    hubs.rounds(10, HUB, 0);
    hubs.restart(HUB);
    assertThat(hubs.round(HUB, 0).isClear()).isTrue();
    assertThat(hubs.rounds(40, HUB, 8).deliveryRate()).isLessThan(0.4);
  }

  @Test
  void whatWasMissedWhileNotListeningSaysNothingOfTheLink() {
    double before = hubs.rounds(20, HUB, 0).deliveryRate();
    hub.skipSample();
    assertThat(hubs.round(HUB, 7).deliveryRate()).isEqualTo(before);
    assertThat(hubs.round(HUB, 7).deliveryRate()).isLessThan(before);
  }

  @Test
  void aHubThatHasBeenAwayIsClearAsSoonAsItIsBack() {
    hubs.rounds(20, HUB, 0);
    hubs.sendUnheard(HUB, 50);
    hubs.idle(30);

    assertThat(hubs.round(HUB, 0).isEstablished()).isTrue();
  }

  @Test
  void aHubIsEstablishedOnlyOnceItHasBeenMeasured() {
    hubs.bench.pass(10_000);
    assertThat(hub.isEstablished()).isFalse();
    assertThat(hubs.rounds(5, HUB, 0).isEstablished()).isTrue();
  }

  @Test
  void underTalkOnlyRepairsProveAHubAndNotForEver() {
    assertThat(hub.isProved()).isTrue();
    hubs.lane.traffic.add(10);
    assertThat(hub.isProved()).isFalse();
    hub.noteRepair();
    assertThat(hub.isProved()).isTrue();
    for (int event = 0; event < 200; event++) hub.noteEvent();
    assertThat(hub.isProved()).isFalse();
  }

  @Test
  void aSilentHubIsMissedSoonerUnderTalk() {
    HubRecord idle = hubs.beacon(2);
    for (int event = 0; event < 10; event++) hub.noteEvent();
    hubs.bench.pass(10_000);
    assertThat(hub.isAlive(1)).isFalse();
    assertThat(idle.isAlive(1)).isTrue();
    hubs.bench.pass(60_000);
    assertThat(idle.isAlive(1)).isFalse();
  }

  @Test
  void inAQuietRoomUnansweredClaimsCountTowardsMissingAHubButNotAlone() {
    for (int name = 100; name < 120; name++) hubs.bench.hear(hubs.lane, Bench.device(name));
    hubs.bench.pass(1);
    for (int event = 0; event < 2; event++) hub.noteEvent();
    for (int claim = 0; claim < 20; claim++) hub.noteClaim();
    hubs.bench.pass(10_000);
    assertThat(hub.isAlive(1)).isTrue();

    hub.noteEvent();
    assertThat(hub.isAlive(1)).isFalse();
  }

  @Test
  void aHubThatResignsIsGoneAtOnce() {
    assertThat(hubs.beacon(HUB, Office.LEAF).isAlive(1)).isFalse();
  }
}
