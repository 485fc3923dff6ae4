package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Stands;
import harbor.sync.Tap;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stranger to a room has two children. One offers an event, and the gateway asks for it. */
class RelayedOfferTest {
  private static final long OFFERER = Rig.PEER + 1;
  private static final long SIBLING = Rig.PEER + 2;
  private static final Event SAID = PullTest.said(1);
  private static final List<Integer> HINTS = List.of(SAID.id().hint());
  private static final int ROOM = PullTest.ROOM.hint();

  private final Rig relay = new Rig(Samples.ANA, List.of());
  private final Tap radio =
      relay.attach(new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true));

  @Test
  void itIsNamedToAnotherChildThatWantsTheRoom() {
    passOfferUp(ROOM);
    assertThat(radio.sent(Item.Have.class))
        .anyMatch(have -> have.tone() == Item.Tone.OWED && have.hints().equals(HINTS));
    assertThat(relay.sync.heldCount()).isOne();
  }

  @Test
  void itIsOnlyPassedOnIfNoOtherChildDoes() {
    passOfferUp(ROOM + 1);
    assertThat(radio.sent(Item.Have.class)).isEmpty();
    assertThat(relay.sync.heldCount()).isZero();
  }

  private void passOfferUp(int siblingsRoom) {
    hear(Rig.PEER, Samples.GATEWAY, Stands.well(1, AirPlan.LISTENERS_FEED));
    relay.sync.peerCame(radio, OFFERER);
    relay.sync.peerCame(radio, SIBLING);
    hear(OFFERER, Samples.CY, Stands.CHILD, Stands.rooms(List.of(ROOM)));
    hear(SIBLING, Samples.BEN, Stands.CHILD, Stands.rooms(List.of(siblingsRoom)));

    Question offer = new Question.Surplus(ROOM, HINTS);
    hear(OFFERER, Samples.CY, new Item.Query(null, 7, 0, false, 0, offer));
    assertThat(radio.roomQueries()).as("it goes on").anyMatch(it -> it.question().equals(offer));
    hear(Rig.PEER, Samples.GATEWAY, new Item.Get(null, false, HINTS));
    hear(OFFERER, Samples.CY, new Item.Slice(null, SAID.bytes(), true, false, 0));
    assertThat(radio.sent(Item.Slice.class)).as("the gateway's copy").hasSize(1);
  }

  private void hear(long peer, Device sender, Item... items) {
    Frame frame = new Frame(Frame.tagOf(sender.venue()), sender.id(), false, List.of(items));
    relay.sync.heard(radio, peer, frame.encode());
    relay.pass(2_000);
  }
}
