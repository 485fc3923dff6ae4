package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Stands;
import harbor.sync.Tap;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Root;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ana hangs from Ben in a tree that has left the broadcasts. Cy walks up from another branch. */
class NewChildTest {
  private static final long CY = 2;

  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap radio =
      rig.attach(new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true));

  @Test
  void talkThatCameFromTheSideGoesUpOnceItsSourceHasBecomeAChild() {
    rig.sync.peerCame(radio, CY);
    rig.hear(radio, Samples.BEN, Stands.well(1, AirPlan.SILENT));
    cySays(stand(Item.Role.NONE));
    Event talk = Samples.numbered(1);
    Item.Have name = new Item.Have(Item.Tone.LIVE, List.of(talk.id().hint()));
    cySays(new Item.Slice(null, talk.bytes(), false, false, 0));
    assertThat(radio.sent()).doesNotContain(name).noneMatch(Item.Slice.class::isInstance);

    cySays(stand(Item.Role.PARENT), name);

    assertThat(radio.sent()).contains(name);
  }

  private static Item stand(Item.Role role) {
    return new Item.Stand(Root.well(1), List.of(7, 8), role, AirPlan.SILENT);
  }

  private void cySays(Item... items) {
    Frame frame =
        new Frame(Frame.tagOf(Samples.CY.venue()), Samples.CY.id(), false, List.of(items));
    rig.sync.heard(radio, CY, frame.encode());
    rig.pass(1_000);
  }
}
