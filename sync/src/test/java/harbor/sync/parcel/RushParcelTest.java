package harbor.sync.parcel;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leaf whose parent is Ben, and which overhears Cy. */
class RushParcelTest {
  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap tap = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
  private int parcelCount;

  @BeforeEach
  void followBen() {
    rig.hear(tap, Samples.BEN, Samples.hubsBeacon());
    rig.pass(1_000);
  }

  @Test
  void itAsksOnlyItsParentForMoreAndOnlyByCount() {
    hearRush();
    hearShares(Samples.BEN, 17, 1);
    hearShares(Samples.CY, 15, 1);
    rig.pass(10_000);

    assertThat(tap.sent(Item.Shortage.class))
        .containsOnly(new Item.Shortage(Samples.BEN.id(), Item.Share.RUSH | 1, 3));
  }

  @Test
  void itDoesNotAskForAParcelOfWhichItHearsTooLittle() {
    hearRush();
    hearShares(Samples.BEN, 5, 6);
    rig.pass(10_000);

    assertThat(tap.sent(Item.Shortage.class)).isEmpty();
  }

  @Test
  void itAsksByNameOnlyOnceItsParentHasFinished() {
    hearRush();
    hearOfAnEventWhileBenSendsParcels();
    assertThat(tap.sent(Item.Want.class)).isEmpty();

    rig.pass(8_000);
    assertThat(tap.sent(Item.Want.class)).isNotEmpty();
  }

  @Test
  void parcelsOfARushThatNobodyHasSignedNeitherDelayNorBuyRequests() {
    hearOfAnEventWhileBenSendsParcels();

    assertThat(tap.sent(Item.Want.class)).isNotEmpty();
    assertThat(tap.sent(Item.Shortage.class)).isEmpty();
  }

  private void hearOfAnEventWhileBenSendsParcels() {
    rig.hear(tap, Samples.CY, new Item.Have(Item.Tone.LIVE, List.of(7)));
    for (int second = 0; second < 12; second++) {
      hearShares(Samples.BEN, 17, 1);
      rig.pass(1_000);
    }
  }

  private void hearRush() {
    for (int i = 0; i < 60; i++) {
      rig.hear(tap, Samples.CY, new Item.Slice(null, Samples.numbered(i).bytes(), false, false, 0));
      rig.pass(10);
    }
  }

  private void hearShares(Device sender, int count, int step) {
    int parcel = Item.Share.RUSH | ++parcelCount;
    for (int i = 0; i < count; i++)
      rig.hear(tap, sender, new Item.Share(parcel, 20, i * step, new byte[50]));
  }
}
