package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.held.HeldRooms;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which comparisons of single rooms a phone goes on with. */
class RoomRoundsTest {
  private final List<Event> events = IntStream.range(0, 20).mapToObj(Samples::numbered).toList();
  private final Rig rig = new Rig(Samples.ANA, events);
  private final Tap peer = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);

  @Test
  void aPeerThatOnlyCarriesARoomIsGivenWhatItLacks() {
    assertThat(answersToEmptySketch(true)).isNotEmpty();
  }

  @Test
  void aPeerThatIsNoChildIsGivenTheRevocationsAndNewRoomsThatItLacks() {
    assertThat(answersToEmptySketch(false)).isNotEmpty();
  }

  @Test
  void aPeerThatHasMissedAnOverdraftIsToldOfItsProof() {
    events.forEach(event -> rig.shelf.overdrawn.add(event.id()));
    rig.sync.overdrawn();
    assertThat(answersToEmptySketch(false)).isEmpty();
    List<Integer> markers = named();
    assertThat(markers).hasSize(1);

    rig.hear(peer, Samples.BEN, new Item.Want(null, markers, List.of(), true, Item.Manner.PLAIN));
    rig.pass(6_000);
    assertThat(named()).containsAll(events.stream().map(event -> event.id().hint()).toList());
  }

  private List<Integer> named() {
    return peer.sent(Item.Have.class).stream()
        .flatMap(have -> have.hints().stream())
        .distinct()
        .toList();
  }

  private List<Item.Slice> answersToEmptySketch(boolean carried) {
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
