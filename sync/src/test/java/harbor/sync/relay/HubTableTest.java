package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Bench;
import harbor.sync.frame.Item.Office;
import harbor.sync.link.Power;
import java.util.List;
import org.junit.jupiter.api.Test;

class HubTableTest {
  private final Hubs hubs = new Hubs();
  private final HubTable table = hubs.table;

  @Test
  void madeUpNamesPushOutTheirOwnKindAndNotTheHubsThatWork() {
    HubRecord parent = hubs.rounds(5, 1, 0);
    HubRecord established = hubs.rounds(3, 2, 0);
    HubRecord repairing = hubs.beacon(3);
    repairing.noteRepair();
    for (int name = 100; name < 1_000; name++) {
      hubs.bench.pass(1);
      hubs.beacon(name);
    }
    assertThat(all()).hasSizeLessThan(100).contains(parent, established, repairing);
    assertThat(table.parent()).isSameAs(parent);
  }

  @Test
  void aHubIsFollowedAgainAfterMadeUpNamesHavePushedItOutOfTheCrowd() {
    hubs.rounds(5, 1, 0);
    for (int name = 100; name < 5_000; name++) hubs.bench.hear(hubs.lane, Bench.device(name));
    assertThat(hubs.lane.neighbourTable.has(Bench.device(1))).isFalse();
    HubRecord hub = hubs.rounds(30, 1, 0);
    assertThat(table.parent()).isSameAs(hub);
  }

  @Test
  void theParentIsKeptAgainstItsEqualAndLeftForAMuchBetterOne() {
    HubRecord first = hubs.rounds(10, 1, 1);
    for (int round = 0; round < 20; round++) {
      hubs.round(1, 1);
      hubs.round(2, 0);
      assertThat(table.parent()).isSameAs(first);
    }
    for (int round = 0; round < 20; round++) {
      hubs.round(1, 4);
      hubs.round(2, 0);
    }
    assertThat(table.parent()).isSameAs(hubs.beacon(2));
  }

  @Test
  void aHubThatRepairsIsPreferredToAClearerOneThatDoesNot() {
    hubs.rounds(10, 1, 0);
    HubRecord working = hubs.rounds(3, 2, 1);
    hubs.lane.traffic.add(10);
    working.noteRepair();
    table.review();
    assertThat(table.parent()).isSameAs(working);
  }

  @Test
  void aSilentHubIsFirstGivenUpAndLaterForgotten() {
    hubs.rounds(5, 1, 0);
    hubs.idle(60);
    assertThat(table.parent()).isNull();
    hubs.idle(600);
    assertThat(all()).isEmpty();
  }

  @Test
  void aHubIsLeftBehindOnlyIfItFallsSilentInOfficeWhileAnotherIsHeard() {
    hubs.hearLargeCrowd();
    hubs.rounds(5, 1, 0);
    hubs.rounds(5, 2, 0);
    hubs.beacon(2, Office.LEAF);
    hubs.idle(40);
    assertThat(table.leftBehindCount()).isZero();

    hubs.rounds(5, 3, 0);
    assertThat(table.leftBehindCount()).isOne();
  }

  @Test
  void aFaintHubIsAliveButOutOfReach() {
    HubRecord faint = hubs.rounds(30, 1, 7);
    assertThat(table.alive()).containsExactly(faint);
    assertThat(table.inReach()).isEmpty();
  }

  @Test
  void whereAllLinksSlowlyWorsenTheParentStaysInReach() {
    for (int lost = 0; lost <= 6; lost++)
      for (int round = 0; round < 60; round++) {
        hubs.round(1, lost);
        hubs.idle(1);
      }
    assertThat(table.parent()).isNotNull();
  }

  @Test
  void aSleepingHubServesOnlyItsLike() {
    HubRecord sleeper = hubs.beacon(1, Office.SLEEPING_HUB);
    assertThat(table.inReach()).isEmpty();
    hubs.bench.context.setPower(Power.SCREEN_OFF);
    assertThat(table.inReach()).containsExactly(sleeper);
  }

  private List<HubRecord> all() {
    return table.where(hub -> true);
  }
}
