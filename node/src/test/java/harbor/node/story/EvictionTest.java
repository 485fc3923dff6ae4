package harbor.node.story;

import static harbor.node.store.Delivery.LEFT_THIS_DEVICE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Listener;
import harbor.node.carry.CarryingSpace;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.Room;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.PowerLevels;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stranger has room for about a hundred events, and hears three hundred. */
class EvictionTest {
  private static final CarryingSpace SPACE = new CarryingSpace(50_000);
  private static final long MINUTE = 60_000;

  private final Conference venue = new Conference(3);
  private final Peer gateway = withLittleSpace(venue.gateway("gateway"));
  private Peer stranger = withLittleSpace(venue.bystander("stranger"));
  private Set<Peer> meeting = new HashSet<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsEvictedIsNotFetchedAgainAndIsNotMissed(boolean besideAServer) {
    Peer holder = besideAServer ? gateway : venue.member("member");
    List<Event> talk = talkBeside(holder);
    assertThat(talk).allMatch(holder::holds);
    assertThat(stranger.held()).hasSizeBetween(50, 200);

    for (int run = 0; run < 2; run++, stranger.restart()) {
      List<EventId> fetched = watchArrivals();
      venue.pass(70 * MINUTE);
      assertThat(fetched).isEmpty();
      assertThat(stranger.replica().status().catchingUp()).isFalse();
    }
  }

  @Test
  void aRoomThatWasEvictedComesBackWholeOnceItIsJoined() {
    talkBeside(gateway);

    stranger.act(new Action.Join());

    venue.within(3 * MINUTE, () -> stranger.timeline().equals(gateway.timeline()));
    assertThat(stranger.timeline()).hasSize(300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPledgeOutlastsAllThatAndAFalseWordOfDelivery(boolean throughAnother) {
    Peer ana = venue.member("ana");
    Event note = ana.post("My only copy");
    Set<Peer> corner = venue.air.hall(ana, stranger);
    venue.within(2 * MINUTE, () -> ana.deliveryOf(note) == LEFT_THIS_DEVICE);
    corner.clear();
    Item lie = new Item.Delivered(stranger.held().stream().map(EventId::hint).toList());
    for (int i = 0; i < 30; i++) {
      Passerby.chatterTo(stranger, venue);
      venue.pass(100);
    }
    stranger.overhear(ana.device, lie);
    assertThat(stranger.held()).hasSizeBetween(50, 200);

    Peer next = throughAnother ? venue.bystander("another") : gateway;
    venue.air.hall(stranger, next);
    if (throughAnother) venue.air.hall(next, gateway);
    venue.within((throughAnother ? 60 : 5) * MINUTE, () -> gateway.shows(note));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRoomThatIsLeftIsNoLongerFetchedAndIsWholeWhenItIsJoinedAgain(boolean restarts) {
    Set<Peer> hall = venue.air.hall(gateway, stranger);
    talkAt(gateway);
    stranger.act(new Action.Join());
    venue.pass(3 * MINUTE);
    Event mine = stranger.post("Mine");
    stranger.act(new Action.Leave());
    venue.pass(61 * MINUTE);
    if (restarts) stranger.restart();
    hall.clear();
    talkAt(gateway);
    venue.air.hall(gateway, stranger);
    venue.pass(20 * MINUTE);
    assertThat(stranger.timeline()).hasSize(301);

    stranger.act(new Action.Join());

    venue.within(3 * MINUTE, () -> stranger.timeline().equals(gateway.timeline()));
    assertThat(stranger.timeline()).hasSize(601).contains(mine);
  }

  @ParameterizedTest(name = "kicked: {0}")
  @ValueSource(booleans = {false, true})
  void whatIsSaidInAFormerRoomIsEvictedAndWhatSheCouldReadStays(boolean isKicked) {
    stranger.act(new Action.Join());
    List<Event> read = talkBeside(gateway);
    if (isKicked) kick(new Peer(venue, venue.organiser));
    else stranger.act(new Action.Leave());
    venue.pass(61 * MINUTE);
    int before = stranger.held().size();

    for (int run = 0; run < 2; run++, stranger.restart()) talkAt(gateway);

    assertThat(read).allMatch(stranger::holds);
    assertThat(stranger.held()).hasSizeLessThan(before + 200);
    stranger.act(new Action.Join());
    venue.within(3 * MINUTE, () -> stranger.timeline().equals(gateway.timeline()));
  }

  @ParameterizedTest(name = "restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aRoomIsFetchedAgainIfTheKickIsWithdrawnHoursLater(boolean restarts) {
    Peer olga = new Peer(venue, venue.organiser);
    Peer moderator = appointModerator(olga);
    Set<Peer> hall = venue.air.hall(gateway, stranger);
    talkAt(gateway);
    stranger.act(new Action.Join());
    venue.pass(3 * MINUTE);
    kick(moderator);
    venue.pass(61 * MINUTE);
    hall.clear();
    List<Event> unheard = talkAt(gateway);
    hall = venue.air.hall(gateway, stranger);
    venue.pass(20 * MINUTE);
    assertThat(unheard).filteredOn(Event::isTalk).noneMatch(stranger::holds);

    hall.clear();
    olga.act(new Action.SetPower(levelsOf(olga).with(moderator.device.user(), 0)));
    venue.meet(olga, gateway);
    if (restarts) stranger.restart();
    venue.air.hall(gateway, stranger);

    venue.within(5 * MINUTE, () -> stranger.timeline().equals(gateway.timeline()));
    assertThat(roomAt(stranger).membership(stranger.device.user())).isEqualTo(Membership.JOINED);
  }

  @ParameterizedTest(name = "restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aMemberGoesOnFetchingThoughAKickIsTheLatestEventAboutHer(boolean restarts) {
    Peer olga = new Peer(venue, venue.organiser);
    Peer moderator = appointModerator(olga);
    stranger.act(new Action.Join());
    venue.meet(stranger, gateway, olga, moderator);
    talkBeside(gateway);
    kick(moderator);
    stranger.act(new Action.Join());
    venue.pass(MINUTE);
    olga.act(new Action.Kick(stranger.device.user(), ""));
    venue.meet(olga, gateway);

    assertThatSheIsAMemberWhoFetchesHerRoom(restarts);
  }

  @ParameterizedTest(name = "banned: {0}")
  @ValueSource(booleans = {false, true})
  void anOrganiserGoesOnFetchingThoughSomeoneWhoMissedHerJoinRemovedHer(boolean isBanned) {
    Peer moderator = appointModerator(new Peer(venue, venue.organiser));
    stranger = withLittleSpace(new Peer(venue, venue.enrol("Oda", Role.ORGANISER)));
    UserId oda = stranger.device.user();
    if (!isBanned) moderator.act(new Action.Invite(oda));
    talkBeside(gateway);
    stranger.act(new Action.Join());
    venue.pass(MINUTE);
    moderator.act(isBanned ? new Action.Ban(oda, "") : new Action.Kick(oda, ""));
    venue.meet(moderator, gateway);

    assertThatSheIsAMemberWhoFetchesHerRoom(false);
  }

  private void assertThatSheIsAMemberWhoFetchesHerRoom(boolean restarts) {
    venue.pass(70 * MINUTE);
    assertThat(List.of(gateway, stranger))
        .allMatch(each -> roomAt(each).membership(stranger.device.user()) == Membership.JOINED);
    meeting.clear();
    if (restarts) stranger.restart();
    talkAt(gateway);
    venue.air.hall(gateway, stranger);

    venue.within(5 * MINUTE, () -> stranger.timeline().equals(gateway.timeline()));
  }

  private Peer appointModerator(Peer olga) {
    Peer moderator = venue.member("moderator");
    venue.meet(olga, moderator, gateway);
    olga.act(new Action.SetPower(levelsOf(olga).with(moderator.device.user(), 50)));
    venue.meet(olga, moderator, gateway);
    return moderator;
  }

  private void kick(Peer moderator) {
    venue.meet(moderator, gateway);
    Set<Peer> corner = venue.air.hall(moderator, gateway);
    venue.pass(MINUTE);
    moderator.act(new Action.Kick(stranger.device.user(), ""));
    venue.pass(MINUTE);
    corner.clear();
  }

  private PowerLevels levelsOf(Peer peer) {
    return roomAt(peer).levels();
  }

  private Room roomAt(Peer peer) {
    return requireNonNull(peer.replica().room(venue.creation.id()));
  }

  @Test
  void aRoomThatIsNoLongerFollowedIsEvictedOnceAndIsWholeWhenItIsFollowedAgain() {
    follow(true);
    venue.pass(MINUTE);
    follow(false);
    talkBeside(gateway);
    List<EventId> fetched = watchArrivals();

    venue.pass(20 * MINUTE);
    assertThat(stranger.held()).hasSizeBetween(50, 200);
    assertThat(fetched).isEmpty();

    follow(true);
    venue.within(3 * MINUTE, () -> stranger.timeline().equals(gateway.timeline()));
  }

  @Test
  void aGatewayThatLosesItsDiskGetsBackAllThatThePhoneStillHolds() {
    talkBeside(gateway);
    Set<EventId> left = stranger.held();

    gateway.restartWith(new MemoryStore());

    venue.within(5 * MINUTE, () -> gateway.held().containsAll(left));
  }

  @ParameterizedTest(name = "an old copy: {0}")
  @ValueSource(booleans = {false, true})
  void aStoreFromBeforeAnEvictionIsKnownToBeOldThoughItHoldsMore(boolean isPutBack) {
    venue.meet(stranger, gateway);
    MemoryStore copy;
    int count;
    do {
      copy = stranger.disk.copy();
      count = stranger.held().size();
      Passerby.chatterTo(stranger, venue);
      venue.pass(1_000);
    } while (stranger.held().size() > count);

    stranger.restartWith(isPutBack ? copy : stranger.disk.copy());

    assertThat(stranger.takesItsStoreForOld()).isEqualTo(isPutBack);
  }

  private void follow(boolean follows) {
    stranger.tell(
        replica ->
            replica.follow(
                stranger.device.user(),
                venue.creation.id(),
                follows,
                refusal -> assertThat(refusal).isNull()));
  }

  private List<EventId> watchArrivals() {
    List<EventId> fetched = new ArrayList<>();
    stranger
        .replica()
        .listen(
            new Listener() {
              @Override
              public void stored(List<Arrival> arrivals, long tookMillis) {
                arrivals.forEach(each -> fetched.add(each.event().id()));
              }
            });
    return fetched;
  }

  private List<Event> talkBeside(Peer holder) {
    meeting = venue.air.hall(holder, stranger);
    return talkAt(holder);
  }

  /** Thirty people come by in turn. */
  private List<Event> talkAt(Peer holder) {
    List<Event> talk = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      List<Event> said = Passerby.chatter(venue);
      said.forEach(holder::publish);
      talk.addAll(said);
    }
    venue.pass(5 * MINUTE);
    return talk;
  }

  private static Peer withLittleSpace(Peer peer) {
    peer.space = SPACE;
    peer.restart();
    return peer;
  }
}
