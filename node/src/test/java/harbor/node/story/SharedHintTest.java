package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.sync.frame.Item;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node lacks an event, and holds another with the same hint. The numbers that make such pairs
 * were found by trying one after another.
 */
class SharedHintTest {
  private final Conference venue = new Conference(1);
  private final long yesterday = venue.wallMillis() - 86_400_000;
  private final RawEvents hall = new RawEvents(venue.creation.id());
  private final Device joe = device(102, 0);
  private final Peer home = venue.home();
  private final Peer ana = new Peer(venue, device(101, 0));

  @ParameterizedTest(name = "with its event number {0} under a held hint")
  @CsvSource({"0, 14761, 90259", "1, 52887, 169757", "2, 8920, 8397"})
  void anInvitationComesWithAllThatItNeeds(int which, int variant, int twinsClock) {
    List<Event> invitation = invitation(which, variant);
    ana.publish(twinOf(invitation.get(which), twinsClock));
    invitation.forEach(home::publish);
    makeTheVenueBusy();

    venue.internet.connect(ana);

    venue.within(10_000, () -> isPlaced(ana, invitation.get(2)));
  }

  @Test
  void aJoinThatIsOnlyNamedAmongACrowdsComesWithTheOthers() {
    Event join = join(joe, 995);
    ana.publish(twinOf(join, 254_299));
    ana.publish(join(ana.device, 0));
    makeTheVenueBusy();
    venue.internet.connect(ana);
    venue.pass(600_000);
    venue.internet.jam(item -> item instanceof Item.Query query && query.ofStore() == null);

    // They come to the home server as a gateway's backlog, which it only names to phones.
    Peer hallsGateway = venue.gateway("hall");
    for (int user = 200; user < 230; user++) enter(hallsGateway, device(user, 0), 0);
    enter(hallsGateway, joe, 995);
    venue.pass(60_000);
    venue.internet.connect(hallsGateway);

    venue.within(30_000, () -> isPlaced(home, join));
    venue.within(5_000, () -> isPlaced(ana, join));
  }

  /** A phone asks for it by name, and a gateway as it does while it copies a backlog. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatNewTalkRestsOnIsAskedFor(boolean isGateway) {
    Peer reader = isGateway ? venue.gateway("gateway") : ana;
    RoomEvent join = enter(home, joe, 0);
    RoomEvent missed = missed(2_081);
    reader.publish(twinOf(missed, 199_100));
    ana.publish(join(ana.device, 0));
    venue.internet.connect(reader);
    venue.within(60_000, () -> isPlaced(reader, join));
    venue.pass(60_000);
    venue.internet.jam(item -> item instanceof Item.Slice || item instanceof Item.Query);
    home.publish(missed);
    venue.pass(1_000);
    venue.internet.jam(
        item -> item instanceof Item.Query || (isGateway && item instanceof Item.Want));

    long now = venue.wallMillis();
    Event next = hall.sign(joe, missed, now, now, new Body.Message("and so"));
    home.publish(next);

    venue.within(5_000, () -> reader.shows(next));
  }

  /** Its writer's enrolment, the room's creation and the invitation. One of them is varied. */
  private List<Event> invitation(int which, int variant) {
    Device bob = which == 0 ? device(100, variant) : joe;
    long clock = yesterday + (which == 1 ? variant : 0);
    Body rules = new Body.Create(JoinRule.INVITE, PowerLevels.USUAL);
    RoomEvent creation =
        bob.sign(
            new Draft(EventId.VENUE, 0, null, clock, null, Citations.INHERITED, List.of(), rules));
    clock += 1 + (which == 2 ? variant : 0);
    Body invite = new Body.SetMembership(Kind.INVITE, ana.device.user(), null, Cut.KEEPS_NOTHING);
    return List.of(
        bob.enrolment(),
        creation,
        new RawEvents(creation.id()).sign(bob, creation, clock, clock, invite));
  }

  private RoomEvent enter(Peer host, Device guest, int variant) {
    RoomEvent join = join(guest, variant);
    host.publish(guest.enrolment());
    host.publish(join);
    return join;
  }

  private RoomEvent join(Device guest, int variant) {
    return hall.sign(guest, null, yesterday + variant, 0, new Body.Join(null));
  }

  private RoomEvent missed(int variant) {
    return hall.sign(joe, join(joe, 0), yesterday + 1 + variant, 0, new Body.Message("first"));
  }

  private Event twinOf(Event event, long clock) {
    Event twin = profile(clock);
    assertThat(twin.id().hint()).isEqualTo(event.id().hint());
    return twin;
  }

  private Event profile(long clock) {
    Body body = new Body.Profile("Twin");
    return venue.organiser.sign(
        new Draft(EventId.VENUE, 0, null, clock, null, Citations.INHERITED, List.of(), body));
  }

  /** With a gateway, since a lone server deposits its events with a phone by eight bytes. */
  private void makeTheVenueBusy() {
    venue.internet.connect(venue.gateway("gateway"));
    PartialPhoneTest.ELSEWHERE.forEach(home::publish);
    venue.pass(600_000);
  }

  private Device device(int user, int keySeed) {
    PrintedBadge badge =
        PrintedBadge.issue(
            venue.venueKey, new UserId(user), Role.ATTENDEE, "guest", new Random(user));
    return Device.enrol(badge, SigningKey.generate(new Random(1_000L * keySeed + user)));
  }

  private static boolean isPlaced(Peer node, Event event) {
    return node.replica().history().placed(event.id()) != null;
  }
}
