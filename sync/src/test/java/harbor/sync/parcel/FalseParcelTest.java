package harbor.sync.parcel;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The first share of a parcel comes every five seconds, with news in it, and the rest never. */
class FalseParcelTest {
  private static final int PARCELS = 40;

  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap tap = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

  @Test
  void newsThatIsNeverStoredSoonStopsBuyingRequests() {
    rig.rejects = true;
    for (int i = 0; i < PARCELS; i++) {
      hearStub(i);
      rig.pass(5_000);
    }

    assertThat(parcelsAskedFor()).isBetween(1L, 3L);
  }

  @Test
  void trueNewsAlwaysDoesEvenAfterFalse() {
    rig.rejects = true;
    hearStub(PARCELS);
    rig.pass(30_000);
    rig.rejects = false;
    tap.sent().clear();

    for (int i = 0; i < PARCELS; i++) {
      hearStub(i);
      rig.pass(5_000);
    }

    assertThat(parcelsAskedFor()).isEqualTo(PARCELS);
  }

  @Test
  void norDoSharesTooSmallToLookInto() {
    for (int i = 0; i < PARCELS; i++) {
      for (int each = 0; each < 20; each++) {
        byte[] event = Samples.numbered(20 * i + each).bytes();
        rig.hear(tap, Samples.CY, new Item.Slice(null, event, true, false, 0));
      }
      for (int index = 0; index < 2; index++)
        rig.hear(tap, Samples.BEN, new Item.Share(i, 3, index, new byte[3]));
      rig.pass(5_000);
    }

    assertThat(parcelsAskedFor()).isBetween(1L, 3L);
  }

  private void hearStub(int number) {
    List<Event> events = List.of(Samples.numbered(number));
    rig.hear(
        tap, Samples.BEN, new Item.Share(number, 2, 0, FecBlock.of(events, 200, false).share(0)));
  }

  private long parcelsAskedFor() {
    return tap.sent(Item.Shortage.class).stream().map(Item.Shortage::parcel).distinct().count();
  }
}
