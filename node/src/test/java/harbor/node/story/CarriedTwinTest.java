package harbor.node.story;

import static harbor.node.store.Delivery.LEFT_THIS_DEVICE;

import harbor.node.signing.Upload;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stranger carries a lost gateway's message, and the home server holds another with its hint. */
class CarriedTwinTest {
  /** An enrolment, a join, and two messages with one hint. */
  private static final List<Event> GUESTS = withTwins();

  private final RoomEvent carried = (RoomEvent) GUESTS.get(3);
  private final Conference venue = pastTheGuestsBadge();
  private final Hotspots wifi = new Hotspots(venue);
  private final Peer home = OneLoss.busy(venue.home());
  private final Peer stranger = venue.bystander("stranger");

  CarriedTwinTest() {
    Peer annexe = OneLoss.busy(venue.gateway("annexe"));
    home.importAll(GUESTS.subList(0, 3));
    annexe.importAll(GUESTS.subList(0, 2));
    wifi.network(List.of(annexe, stranger));
    venue.pass(120_000);
    Upload upload = new Upload(carried, "t", List.of(), new CompletableFuture<>());
    annexe.tell(replica -> replica.upload(upload));
    venue.within(120_000, () -> annexe.deliveryOf(carried) == LEFT_THIS_DEVICE);
    annexe.switchOff();
  }

  @ParameterizedTest(name = "a restart: {0}")
  @ValueSource(booleans = {false, true})
  void itArrivesOnceSheIsOnline(boolean restarts) {
    if (restarts) stranger.restart();

    venue.internet.connect(stranger);

    venue.within(120_000, () -> home.holds(carried));
  }

  @Test
  void andThroughAnotherStrangerWhoHoldsTheOtherToo() {
    Peer relay = venue.bystander("relay");
    relay.importAll(GUESTS.subList(0, 3));
    venue.internet.connect(relay);
    venue.pass(120_000);
    stranger.restart();

    wifi.network(List.of(stranger, relay));

    venue.within(180_000, () -> home.holds(carried));
  }

  private static Conference pastTheGuestsBadge() {
    Conference venue = new Conference(1);
    venue.enrol("guest", Role.ATTENDEE);
    return venue;
  }

  private static List<Event> withTwins() {
    Conference same = new Conference(1);
    Device guest = same.enrol("guest", Role.ATTENDEE);
    RoomEvent join = new Peer(same, guest).act(new Action.Join());
    RawEvents raw = new RawEvents(same.creation.id());
    Map<Integer, RoomEvent> tried = new HashMap<>();
    for (int i = 0; ; i++) {
      RoomEvent event = raw.sign(guest, join, join.clock() + 1, 0, new Body.Message("bus " + i));
      RoomEvent twin = tried.put(event.id().hint(), event);
      if (twin != null) return List.of(guest.enrolment(), join, twin, event);
    }
  }
}
