package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostPushTest {
  /** The first sweep takes it to be on its way, and so does not offer it. */
  @Test
  void anOwnEventThatASweepFindsMissingIsSoonLookedForAgain() {
    Row row = new Row();
    List<Event> held = PullTest.withRoom(List.of(PullTest.said(1)));
    Rig phone = row.add(Samples.CY, held, PullTest.ROOM);
    Rig gateway = row.add(Samples.GATEWAY, held);
    row.lie = item -> item instanceof Item.Slice slice && !slice.bulk() ? new Item.Pulse(0) : item;
    row.start();
    Event said = PullTest.said(2);
    phone.shelf.add(said);
    phone.sync.stored(List.of(new Arrival(said, null, false, false, 0)));

    row.pass(3_000);
    assertThat(gateway.sync.heldCount()).isEqualTo(held.size());
    row.pass(12_000);
    assertThat(gateway.sync.heldCount()).isEqualTo(held.size() + 1);
  }
}
