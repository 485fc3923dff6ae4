package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.lane.Lane;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Link;
import harbor.sync.parcel.FecSender;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The two ends of a feed on Wi-Fi without multicast, while the gateway has much in its queue. */
class FedPhoneTest {
  @Test
  void anEventThatIsLateDoesNotStartAComparisonOfEverything() {
    Rig rig = new Rig(Samples.ANA, List.of());
    Tap wifi = rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_400);
    Item level = new Item.Summary(1, List.of(new Item.Digest(Range.ALL, 0, 0)));
    rig.hear(wifi, Samples.BEN, level, Stands.well(1, AirPlan.LISTENERS_FEED));
    for (int i = 0; i < 300; i++) {
      if (i == 100) {
        wifi.sent().clear();
        rig.hear(wifi, Samples.BEN, new Item.Have(Item.Tone.BULK, List.of(77)));
      }
      rig.hear(wifi, Samples.BEN, new Item.Slice(null, elsewhere(i).bytes(), false, false, 0));
      rig.pass(200);
    }
    assertThat(wifi.sent(Item.Want.class)).hasSizeGreaterThan(2);
    assertThat(wifi.storeQueries()).isEmpty();
  }

  @Test
  void inAFloodACountOfWhatItLacksIsStillAGap() {
    Rig rig = new Rig(Samples.ANA, List.of());
    Tap feeder = rig.attach(new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true));
    Item level = new Item.Summary(1, List.of(new Item.Digest(Range.ALL, 0, 0)));
    for (int i = 0; i < 30; i++) {
      rig.hear(feeder, Samples.BEN, level, Stands.well(1, AirPlan.SILENT));
      rig.pass(1_000);
    }
    assertThat(rig.sync.progress().hasCompared()).isTrue();
    assertThat(rig.sync.progress().knowsOfGaps()).isFalse();

    rig.hear(feeder, Samples.BEN, new Item.Summary(1, List.of(new Item.Digest(Range.ALL, 29, 1))));
    rig.pass(2_000);

    assertThat(feeder.storeQueries()).as("it is left to the rooms").isEmpty();
    assertThat(feeder.roomQueries()).isNotEmpty();
    assertThat(rig.sync.progress().isTakingStock()).as("it says that it is catching up").isTrue();
  }

  @Test
  void whatAFormerChildSaidIsNamedToTheNextFeeder() {
    Rig rig = new Rig(Samples.ANA, List.of());
    Tap radio = rig.attach(new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true));
    Event said = elsewhere(0);
    List<Integer> rooms = List.of(HeldRooms.roomOf(said));
    long child = Rig.PEER + 1;
    rig.sync.peerCame(radio, child);
    for (Item item :
        List.of(
            Stands.CHILD,
            Stands.rooms(rooms),
            new Item.Slice(null, said.bytes(), false, false, 0))) {
      rig.hear(radio, Samples.BEN, Stands.well(1, AirPlan.LISTENERS_FEED));
      Frame frame =
          new Frame(Frame.tagOf(Samples.CY.venue()), Samples.CY.id(), false, List.of(item));
      rig.sync.heard(radio, child, frame.encode());
      rig.pass(2_000);
    }
    rig.sync.peerLeft(radio, child);
    rig.sync.peerLeft(radio, Rig.PEER);
    rig.pass(60_000);

    radio.sent().clear();
    rig.sync.peerCame(radio, Rig.PEER);
    for (int i = 1; i <= 30; i++) {
      rig.hear(radio, Samples.GATEWAY, Stands.well(2, AirPlan.SILENT));
      rig.hear(radio, Samples.GATEWAY, new Item.Slice(null, elsewhere(i).bytes(), false, false, 0));
      rig.pass(1_000);
    }
    assertThat(radio.sent(Item.Offer.class))
        .anyMatch(offer -> offer.hints().contains(said.id().hint()));
  }

  @Test
  void whatWasSentInAParcelIsNotTakenToBeHeld() {
    Bench bench = new Bench();
    Link wifi = new Tap(Link.Medium.WIFI, Link.Mode.UNICAST, 1_400);
    Lane lane = bench.lane(wifi, 1, new SharedChannel(wifi.medium(), bench.timers));
    Event event = Samples.numbered(1);
    new FecSender(lane, bench.context).pack(List.of(event, Samples.numbered(2)), true);
    assertThat(lane.hintLog.wasMentionedWithin(600_000, event.id().hint())).isFalse();
  }

  private static Event elsewhere(int number) {
    EventId room = new EventId((long) (2 + number % 10) << 32, 0, 0);
    Body body = new Body.Message("hello");
    return Samples.CY.sign(new Draft(room, 0, null, number, null, Samples.JOINED, List.of(), body));
  }
}
