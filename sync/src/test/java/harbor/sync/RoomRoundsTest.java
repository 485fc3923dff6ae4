package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.held.HeldRooms;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which comparisons of single rooms a phone goes on with. */
class RoomRoundsTest {
  private final List<Event> events = IntStream.range(0, 20).mapToObj(Samples::numbered).toList();
  private final Rig rig = new Rig(Samples.ANA, events);

  @Test
  void aPeerThatOnlyCarriesARoomIsGivenWhatItLacks() {
    assertThat(answersToEmptySketch(true)).isNotEmpty();
  }

  @Test
  @ExpectedToFail("The venue's own events are not among the wanted rooms, and are never adopted")
  void aPeerThatIsNoChildIsGivenTheRevocationsAndNewRoomsThatItLacks() {
    assertThat(answersToEmptySketch(false)).isNotEmpty();
  }

  private List<Item.Slice> answersToEmptySketch(boolean carried) {
    Tap peer = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
    Item sketch =
        new Item.RoomSketch(
            null, HeldRooms.VENUE, carried, 0, Item.Part.WHOLE, 0, List.of(0, 0, 0, 0));
    for (int round = 0; round < 5; round++) {
      rig.hear(peer, Samples.BEN, sketch);
      rig.pass(6_000);
    }
    return peer.sent(Item.Slice.class);
  }
}
