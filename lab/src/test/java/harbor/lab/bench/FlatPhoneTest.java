package harbor.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.bench.GrowingVenue.Place;
import harbor.node.partial.Searches;
import harbor.room.Action;
import harbor.room.Directory;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nothing on a phone grows with the venue, and yet it finds and is told all that concerns it. */
class FlatPhoneTest {
  private static final int SECONDS = 180;

  private record Cost(int stored, long bytes) {}

  /** A Wi-Fi with one phone has the air to send it other rooms too. */
  static Set<Place> withoutSpareAir() {
    return EnumSet.complementOf(EnumSet.of(Place.ONLINE_ON_A_GATEWAYS_WIFI));
  }

  @ParameterizedTest
  @MethodSource("withoutSpareAir")
  void tenTimesThePeopleRoomsAndTalkCostItUnderATenthMore(Place place) {
    Cost small = costAt(place, 1);
    Cost large = costAt(place, 10);
    assertThat(large.stored())
        .as("of %d that concern it", SECONDS)
        .isBetween(SECONDS - 5, SECONDS * 11 / 10);
    assertThat(small.stored()).isBetween(SECONDS - 5, SECONDS * 11 / 10);
    assertThat(large.bytes()).isLessThan(small.bytes() * 11 / 10);
  }

  private static Cost costAt(Place place, int scale) {
    GrowingVenue venue = new GrowingVenue(place, scale, 1);
    int held = venue.phone.replica.status().eventsHeld();
    venue.bytesHeard = 0;
    venue.pass(SECONDS);
    return new Cost(venue.phone.replica.status().eventsHeld() - held, venue.bytesHeard);
  }

  @ParameterizedTest
  @MethodSource("withoutSpareAir")
  void announcementsInvitationsAndNamesReachItInSeconds(Place place) {
    GrowingVenue venue = new GrowingVenue(place, 1, 1);
    Conference all = venue.conference;
    Phone phone = venue.phone;

    EventId news =
        all.act(
            venue.announcements.members().get(0),
            venue.announcements.id(),
            new Action.Post("Lunch", null));
    assertThat(venue.await(10, () -> shows(phone, news))).as("an announcement").isLessThan(10);

    Device host = all.enrol(1).get(0);
    all.act(host, EventId.VENUE, new Action.Rename("Hanna"));
    EventId den =
        all.act(host, EventId.VENUE, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL, true));
    EventId invitation = all.act(host, den, new Action.Invite(phone.replica.device().user()));
    assertThat(venue.await(15, () -> shows(phone, invitation) && calls(phone, host, "Hanna")))
        .as("an invitation")
        .isLessThan(15);

    venue.act(phone, den, new Action.Join());
    Device guest = all.enrol(1).get(0);
    venue.pass(10);
    all.act(host, den, new Action.Invite(guest.user()));
    assertThat(venue.await(10, () -> shows(phone, guest.enrolment().id())))
        .as("a guest's key")
        .isLessThan(10);

    Device member = venue.session.members().get(19);
    all.act(member, EventId.VENUE, new Action.Rename("Mia"));
    assertThat(venue.await(10, () -> calls(phone, member, "Mia"))).as("a new name").isLessThan(10);

    Device stranger = all.enrol(1).get(0);
    all.act(stranger, EventId.VENUE, new Action.Rename("Sam"));
    venue.pass(20);
    assertThat(phone.replica.history().displayName(stranger.user())).isNull();
    all.act(stranger, venue.session.id(), new Action.Join());
    assertThat(venue.await(10, () -> calls(phone, stranger, "Sam")))
        .as("a newcomer's")
        .isLessThan(10);

    all.act(stranger, EventId.VENUE, new Action.Rename("Samuel"));
    assertThat(venue.await(10, () -> calls(phone, stranger, "Samuel")))
        .as("a second name")
        .isLessThan(10);
  }

  @Test
  void aNameThatChangesWhileItIsAwayComesAfterwards() {
    GrowingVenue venue = new GrowingVenue(Place.THREE_HOPS_FROM_A_GATEWAY, 1, 1);
    Device member = venue.session.members().get(19);
    venue.air.exit("floor", List.of("p2"));
    venue.pass(20);
    for (String name : List.of("Mia", "Maria"))
      venue.conference.act(member, EventId.VENUE, new Action.Rename(name));
    venue.pass(100);

    venue.air.enter("floor", List.of("p2"));

    assertThat(venue.await(90, () -> calls(venue.phone, member, "Maria"))).isLessThan(90);
  }

  @ParameterizedTest
  @MethodSource("withoutSpareAir")
  void itFindsARoomThatItDoesNotHoldAndStoresLittleElse(Place place) {
    GrowingVenue venue = new GrowingVenue(place, 1, 1);
    Directory directory = venue.phone.replica.history().publicRooms();
    assertThat(directory.find("cafe 17")).isEmpty();
    int listed = directory.find("").size();

    assertThat(search(venue, "CAFE 17", 20)).isEqualTo(Searches.Progress.WHOLE);

    Room room = directory.find("cafe 17").get(0).room();
    assertThat(venue.phone.replica.searches().joinedCount(room)).isEqualTo(10);
    assertThat(directory.find("")).hasSize(listed + 1);
  }

  @Test
  void itListsTheDirectoryInTheServersOrderAsFarAsItsUserScrolls() {
    GrowingVenue venue = new GrowingVenue(Place.THREE_HOPS_FROM_A_GATEWAY, 3, 1);

    search(venue, "", 35);

    assertThat(listedBy(venue.phone))
        .startsWith(listedBy(venue.home).subList(0, 35).toArray(EventId[]::new));
    assertThat(listedBy(venue.phone))
        .doesNotContainAnyElementsOf(listedBy(venue.home).subList(40, 90));
  }

  @Test
  void withNoGatewayItFindsWhatAnyPhoneInReachKeeps() {
    GrowingVenue venue = new GrowingVenue(Place.THREE_HOPS_FROM_A_GATEWAY, 1, 1);
    List<EventId> kept = listedBy(venue.home).subList(10, 12);
    for (EventId room : kept)
      venue
          .phones
          .get(kept.indexOf(room))
          .tell(keeper -> keeper.follow(keeper.device().user(), room, true, refusal -> {}));
    venue.pass(20);
    venue.air.exit("floor", List.of("gw"));
    assertThat(listedBy(venue.phone)).doesNotContainAnyElementsOf(kept);

    assertThat(search(venue, "café", 20)).isEqualTo(Searches.Progress.NO_SERVER);

    assertThat(listedBy(venue.phone)).containsAll(kept);
  }

  @Test
  void aPhoneOnWifiTakesTheWholeVenueFromHomeOnlyWhileItsGatewayHasNoLine() {
    GrowingVenue venue = new GrowingVenue(Place.ONLINE_ON_A_GATEWAYS_WIFI, 1, 1);
    venue.bytesFromHome = 0;
    venue.pass(SECONDS);
    assertThat(venue.bytesFromHome)
        .as("the whole venue is 11 times its own rooms")
        .isLessThan(2 * costAt(Place.ONLINE_ALONE, 1).bytes());
    venue.air.exit("net", List.of("gw"));
    venue.pass(15);

    EventId room = venue.conference.convene(venue.conference.enrol(2)).id();

    assertThat(venue.await(5, () -> shows(venue.gateway, room))).isLessThan(5);
  }

  private static Searches.Progress search(GrowingVenue venue, String term, int count) {
    Searches searches = venue.phone.replica.searches();
    venue.await(20, () -> searches.seekRooms(term, count) != Searches.Progress.ASKING);
    return searches.seekRooms(term, count);
  }

  private static List<EventId> listedBy(Phone node) {
    return node.replica.history().directory().stream().map(Room::id).toList();
  }

  private static boolean shows(Phone node, EventId id) {
    return node.replica.history().placed(id) != null;
  }

  private static boolean calls(Phone node, Device person, String name) {
    return name.equals(node.replica.history().displayName(person.user()));
  }
}
