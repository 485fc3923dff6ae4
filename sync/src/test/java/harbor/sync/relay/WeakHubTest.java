package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harbor.sync.Bench;
import harbor.sync.frame.Item;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a leaf in a large crowd is sure that it needs a nearer hub. */
class WeakHubTest {
  private final Hubs hubs = new Hubs();
  private final HubRecord hub = hubs.beacon(1);

  @BeforeEach
  void joinACrowd() {
    hubs.hearLargeCrowd();
  }

  @Test
  void aFewLostFramesAreNoProof() {
    assertThat(hubs.round(1, 6).isWeak()).isFalse();
    assertThat(hubs.rounds(5, 1, 6).isWeak()).isTrue();
    assertThat(hubs.rounds(5, 1, 1).isWeak()).isFalse();
  }

  @Test
  void norIsAsMuchLossThatComesInRuns() {
    for (int round = 0; round < 60; round++)
      assertThat(hubs.round(1, round % 3 == 0 ? 0 : 9).isWeak()).isFalse();
  }

  @Test
  void norLossThatTheNeighboursShare() {
    Item.Presence report =
        new Item.Presence(
            Item.Office.LEAF, false, false, 2_000, 128, 0, Item.Partition.NONE, List.of());
    for (int round = 0; round < 200; round++) {
      hubs.table.heard(report, hubs.bench.hear(hubs.lane, Bench.device(2), report));
      hubs.round(1, Math.min(5, round / 20));
      hubs.hearLargeCrowd();
      hubs.idle(1);
    }
    hearOneShareIn(2);

    assertThat(hub.isWeak()).isFalse();
  }

  @Test
  void theSharesOfARushGiveTheRateWithoutAnyBeacon() {
    hearOneShareIn(5);

    assertThat(hub.deliveryRate()).isCloseTo(0.2, within(0.06));
    assertThat(hubs.table.suppliers()).isEmpty();
  }

  private void hearOneShareIn(int step) {
    for (int parcel = 0; parcel < 5; parcel++)
      for (int index = 0; index < 100; index += step)
        hubs.table.heardOfRush(
            new Item.Share(Item.Share.RUSH | parcel, 80, index, new byte[1]), hub.neighbour);
  }
}
