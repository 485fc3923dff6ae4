package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Fragments;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node gets on with neighbours of a later version, and with those whose radios differ. */
class WireGrowthTest {
  private final Rig rig = new Rig(Samples.CY, List.of());

  @Test
  void anExtensionIsItsMarkerItsKindItsLengthAndItsBody() {
    assertThat(HexFormat.of().formatHex(Frame.encode(new Item.Extension(300, new byte[] {7, 8}))))
        .isEqualTo("ff" + "ac02" + "02" + "0708");
  }

  @ParameterizedTest
  @EnumSource(Link.Mode.class)
  void unknownItemsAreCountedAndTheRestOfTheirFrameIsTaken(Link.Mode mode) {
    Tap tap = rig.attach(Link.Medium.WIFI, mode, 1_400);
    rig.hear(
        tap,
        Samples.BEN,
        new Item.Extension(0, new byte[0]),
        whole(Samples.numbered(1)),
        new Item.Extension(300, Frame.encode(whole(Samples.numbered(2)))),
        whole(Samples.numbered(3)));

    assertThat(rig.sync.takeArrivals())
        .extracting(arrival -> arrival.event().id())
        .containsExactly(Samples.numbered(1).id(), Samples.numbered(3).id());
    assertThat(rig.sync.outlook().unknownItems()).isEqualTo(2);
  }

  @Test
  void aNodeWithLargeFramesUnderstandsANeighbourWithSmallOnes() {
    Tap tap = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
    Event event = Samples.message(1, "x".repeat(80));
    int venueTag = Frame.tagOf(Samples.BEN.venue());
    byte[] frame = new Frame(venueTag, Samples.BEN.id(), false, List.of(whole(event))).encode();
    for (byte[] part : Fragments.split(frame, Link.MTU_MIN)) rig.sync.heard(tap, Rig.PEER, part);

    assertThat(rig.sync.takeArrivals())
        .extracting(arrival -> arrival.event().id())
        .containsExactly(event.id());
  }

  @ParameterizedTest
  @EnumSource(Link.Mode.class)
  void aLongEventIsServedOverTheSmallestLink(Link.Mode mode) {
    Event event = Samples.message(1, "x".repeat(2_000));
    Rig holder = new Rig(Samples.CY, List.of(event));
    Tap out = holder.attach(Link.Medium.BLUETOOTH, mode, Link.MTU_MIN);
    List<Integer> hints = List.of(event.id().hint());
    holder.hear(
        out,
        Samples.BEN,
        new Item.Want(Samples.CY.id(), hints, List.of(), false, Item.Manner.PLAIN));
    holder.pass(5_000);

    Tap in = rig.attach(Link.Medium.BLUETOOTH, mode, 244);
    for (Item slice : out.sent(Item.Slice.class)) rig.hear(in, Samples.BEN, slice);
    assertThat(rig.sync.takeArrivals())
        .extracting(arrival -> arrival.event().id())
        .contains(event.id());
  }

  private static Item whole(Event event) {
    return new Item.Slice(null, event.bytes(), false, false, 0);
  }
}
