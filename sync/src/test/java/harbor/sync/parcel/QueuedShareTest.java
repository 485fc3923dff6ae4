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

/** A gateway with hundreds of peers repeats a lost share only when its backfill has a turn. */
class QueuedShareTest {
  @Test
  void aShareThatAConnectionBringsHalfAMinuteLateStillCompletesItsParcel() {
    Rig rig = new Rig(Samples.ANA, List.of());
    Tap tap = rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_400);
    List<Event> events = List.of(Samples.numbered(1), Samples.numbered(2));
    FecBlock parcel = FecBlock.of(events, 200, false);

    rig.hear(tap, Samples.GATEWAY, new Item.Share(1, 2, 0, parcel.share(0)));
    rig.pass(30_000);
    rig.hear(tap, Samples.GATEWAY, new Item.Share(1, 2, 1, parcel.share(1)));
    rig.pass(100);

    assertThat(events).allMatch(event -> rig.shelf.holds(event.id()));
  }
}
