package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests at the edge of a hub's range, where few frames get through. */
class LostSourceTest {
  private static final int HINT = 11;

  @Test
  void aLeafTurnsToItsHubWhenTheOneWhoNamedAnEventDoesNotAnswer() {
    Rig rig = new Rig(Samples.CY, List.of());
    Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
    for (int second = 0; second < 60; second++) {
      rig.hear(air, Samples.ANA, Samples.hubsBeacon());
      if (second == 30) rig.hear(air, Samples.BEN, new Item.Have(Item.Tone.LIVE, List.of(HINT)));
      rig.pass(1_000);
    }

    assertThat(air.sent(Item.Want.class))
        .filteredOn(want -> want.hints().contains(HINT))
        .extracting(Item.Want::to)
        .startsWith(Samples.BEN.id())
        .contains(Samples.ANA.id());
  }

  @Test
  void theTwoCopiesOfAShortLastPieceDoNotShareAFrame() {
    Event event = Samples.message(1, "x".repeat(100));
    Piece last = Piece.allOf(event).get(1);
    Rig rig = new Rig(Samples.ANA, List.of(event));
    Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
    rig.pass(30_000);
    air.sent().clear();

    rig.hear(
        air,
        Samples.BEN,
        new Item.Want(Samples.ANA.id(), List.of(), List.of(last), false, Item.Manner.INSISTENT));
    for (int i = 0; i < 1_000 && copiesOn(air) == 0; i++) rig.pass(10);
    assertThat(copiesOn(air)).isOne();
    rig.pass(1_000);
    assertThat(copiesOn(air)).isEqualTo(2);
  }

  private static int copiesOn(Tap air) {
    return air.sent(Item.Slice.class).size() + air.sent(Item.Bead.class).size();
  }
}
