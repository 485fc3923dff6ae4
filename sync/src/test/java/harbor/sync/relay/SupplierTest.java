package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harbor.sync.Bench;
import harbor.sync.frame.Item;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which hub a leaf relies on in a heavy rush. */
class SupplierTest {
  private final Hubs hubs = new Hubs();
  private final HubRecord first = hubs.beacon(1);

  @BeforeEach
  void joinACrowd() {
    hubs.hearLargeCrowd();
  }

  @Test
  void aHubThatWasHeardOnceDoesNotComeBackByPosting() {
    hubs.idle(40);
    hubs.hearLargeCrowd();
    rush();
    hubs.bench.hear(hubs.lane, Bench.device(1));

    assertThat(hubs.table.alive()).isEmpty();
  }

  @Test
  void aLeafMovesToABetterHubOnlyAfterTheRush() {
    hubs.rounds(10, 1, 3).noteRepair();
    hubs.beacon(2).noteRepair();
    for (int round = 0; round < 10; round++) {
      rush();
      hubs.round(1, 3);
      hubs.round(2, 1);
    }
    assertThat(hubs.table.parent()).isSameAs(first);

    for (int round = 0; round < 6; round++) {
      hubs.round(1, 3);
      hubs.round(2, 1);
    }
    assertThat(hubs.table.parent()).isSameAs(hubs.beacon(2));
  }

  @Test
  void aParentThatIsHeardFarWorseThanUsualIsNotNear() {
    hubs.rounds(10, 1, 1).noteRepair();
    assertThat(hubs.table.isNearParent()).isTrue();

    hubs.rounds(10, 1, 5);
    assertThat(hubs.table.parent()).isSameAs(first);
    assertThat(hubs.table.isNearParent()).isFalse();
  }

  @Test
  void theSharesOfARushGiveTheRateWithoutAnyBeacon() {
    for (int parcel = 0; parcel < 5; parcel++)
      for (int index = 0; index < 100; index += 5)
        hubs.table.heardOfRush(
            new Item.Share(Item.Share.RUSH | parcel, 80, index, new byte[1]), first.neighbour);

    assertThat(first.deliveryRate()).isCloseTo(0.2, within(0.06));
    assertThat(hubs.table.suppliers()).isEmpty();
  }

  private void rush() {
    for (int event = 0; event < 400; event++) hubs.lane.rush.noteTalk();
  }
}
