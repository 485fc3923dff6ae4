package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation.Reason;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** So much has been said elsewhere that phones hold only their own rooms. */
class PartialPhoneTest {
  static final List<Event> ELSEWHERE = talkElsewhere();

  private final Conference venue = new Conference(1);
  private final Peer home = venue.home();
  private final Peer ana = venue.member("ana");

  @BeforeEach
  void makeTheVenueBusy() {
    ELSEWHERE.forEach(home::publish);
    venue.pass(600_000);
  }

  /**
   * The same seed gives the same venue. The talker's badge is beyond those that the tests print.
   */
  private static List<Event> talkElsewhere() {
    Conference same = new Conference(1);
    for (int i = 0; i < 20; i++) same.print("nobody", Role.ATTENDEE);
    Peer talker = same.bystander("talker");
    Event room = talker.actIn(EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
    List<Event> events = new ArrayList<>(List.of(talker.device.enrolment(), room));
    for (int i = 0; i < 4_600; i++) events.add(say(talker, room.id()));
    return events;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredServerGetsBackARoomThatOnlyAPhoneHolds(boolean throughAStranger) {
    Runnable restore = home.snapshot();
    Peer online = throughAStranger ? venue.bystander("stranger") : ana;
    goOnline(ana);
    EventId lunch = newRoom(ana);
    List<Event> said = new ArrayList<>();
    for (int i = 0; i < 60; i++) said.add(say(ana, lunch));
    said.add(ana.actIn(EventId.VENUE, new Action.Rename("Ana Lopez")));
    venue.pass(600_000);
    assertThat(said).allMatch(home::holds);

    if (throughAStranger) {
      Peer offline = withoutItsLine(ana);
      goOnline(online);
      venue.air.hall(offline, online);
    }
    restore.run();
    venue.internet.stall();

    venue.within(300_000, () -> said.stream().allMatch(each -> isPlaced(home, each)));
  }

  @Test
  void aRestoredServerGetsBackARoomThatThePhonesUserHasLeft() {
    Runnable restore = home.snapshot();
    goOnline(ana);
    EventId lunch = newRoom(ana);
    Event said = say(ana, lunch);
    ana.actIn(lunch, new Action.Leave(""));
    venue.pass(2 * 3_600_000);

    restore.run();
    venue.internet.stall();

    venue.within(300_000, () -> isPlaced(home, said));
  }

  @Test
  void anErasureBindsOnAPhoneThatLacksItsSubjectsOtherRooms() {
    Erasure erasure = new Erasure();

    erasure.order();

    venue.within(15_000, () -> !ana.shows(erasure.message));
  }

  @Test
  void aPhoneThatCouldNotGetASanctionsPastAsksAgainAfterARestart() {
    Erasure erasure = new Erasure();
    venue.internet.jam(item -> item instanceof Item.Get || item instanceof Item.Want);
    Event order = erasure.order();
    ana.publish(order);
    venue.pass(180_000);
    ana.restart();
    venue.pass(30_000);
    assertThat(ana.shows(erasure.message)).isTrue();
    assertThat(ana.replica().status().catchingUp()).isTrue();

    venue.internet.jam(item -> false);

    venue.within(120_000, () -> !ana.shows(erasure.message));
    venue.within(180_000, () -> !ana.replica().status().catchingUp());
  }

  @Test
  void aPhoneThatOnlyListensLearnsThatItsRelayWasCutOff() {
    Peer ben = venue.member("ben");
    Peer stranger = venue.bystander("stranger");
    goOnline(ben);
    goOnline(stranger);
    venue.air.hall(ana, stranger);
    venue.pass(3_600_000);

    for (int outage = 0; outage < 3; outage++) {
      stranger.switchOff();
      Event said = ben.post("meet at six");
      venue.pass(10_000);
      stranger.restart();
      venue.within(90_000, () -> ana.shows(said));
      venue.pass(3_600_000);
    }
  }

  @Test
  void withNoServerInvitationsComeFromTheirWritersThroughAStranger() {
    expectInvitationsToCrossAStranger(0);
  }

  @Test
  @ExpectedToFail(
      value = "sy2: a crowd of 16 radios or more floods no question",
      withExceptions = AssertionError.class)
  void soTheyDoInACrowd() {
    expectInvitationsToCrossAStranger(16);
  }

  private void expectInvitationsToCrossAStranger(int radiosInRange) {
    venue.internet.connect(venue.gateway("hall"));
    Peer stranger = venue.bystander("stranger");
    List<Peer> phones = new ArrayList<>(List.of(stranger, ana));
    for (int i = 0; i < 2; i++) phones.add(venue.member("writer"));
    phones.forEach(this::goOnline);
    phones.subList(0, 2).replaceAll(this::withoutItsLine);
    List<Event> said = new ArrayList<>();
    for (Peer writer : phones.subList(2, phones.size())) {
      Action direct = new Action.Create(JoinRule.INVITE, PowerLevels.USUAL);
      EventId room = writer.actIn(EventId.VENUE, direct).id();
      said.add(writer.actIn(room, new Action.Invite(ana.device.user())));
      said.add(say(writer, room));
    }
    venue.pass(600_000);
    assertThat(said).allMatch(home::holds);
    phones.subList(2, phones.size()).replaceAll(this::withoutItsLine);
    // The phones are partial, and no spare air carries one's whole store to another.
    ELSEWHERE.forEach(phones.get(2)::publish);
    venue.air.jam(item -> item instanceof Item.Query query && query.ofStore() != null);
    venue.pass(600_000);

    for (Peer phone : phones.subList(1, phones.size())) venue.air.hall(phones.get(0), phone);
    venue.air.radiosInRange = radiosInRange;

    venue.within(300_000, () -> said.stream().allMatch(each -> isPlaced(phones.get(1), each)));
  }

  @Test
  void aRoomThatWasLeftLongAgoIsNoLongerKeptUnlessItIsFollowed() {
    EventId hall = venue.creation.id();
    Peer ben = venue.member("ben");
    ana.act(new Action.Leave(""));
    venue.pass(2 * 3_600_000);
    Event said = ben.post("she has gone");
    goOnline(ben);
    venue.pass(600_000);
    goOnline(ana);
    assertThat(ana.replica().followers().isKeptHere(hall)).isFalse();

    ana.tell(replica -> replica.follow(ana.device.user(), hall, true, refusal -> {}));

    venue.within(30_000, () -> ana.shows(said) && ana.replica().followers().isKeptHere(hall));
  }

  @Test
  void aRoomThatIsJoinedOfflinePassesForWholeOnlyOnceItHasBeenFetched() {
    EventId lunch = newRoom(home);
    Event said = say(home, lunch);
    venue.pass(600_000);
    goOnline(ana);
    assertThat(listedBy(ana)).contains(lunch);
    Peer offline = withoutItsLine(ana);
    venue.pass(60_000);

    offline.actIn(lunch, new Action.Join());
    offline.restart();
    venue.pass(60_000);
    assertThat(offline.replica().followers().isKeptHere(lunch)).isFalse();
    assertThat(offline.replica().followers().isKeptHere(venue.creation.id())).isTrue();

    goOnline(offline);
    assertThat(offline.holds(said)).isTrue();
    assertThat(withoutItsLine(offline).replica().followers().isKeptHere(lunch)).isTrue();
  }

  @Test
  void anotherPhoneThatLacksTheRoomDoesNotVouchForIt() {
    joinOfflineBesideAnother(true, false);
  }

  @Test
  void norDoesOneThatHasJoinedItToo() {
    joinOfflineBesideAnother(false, true);
  }

  private void joinOfflineBesideAnother(boolean restarts, boolean joinsToo) {
    EventId lunch = newRoom(home);
    Event said = say(home, lunch);
    venue.pass(600_000);
    List<Peer> phones = new ArrayList<>();
    for (Peer each : List.of(ana, venue.member("sam"))) {
      goOnline(each);
      assertThat(listedBy(each)).contains(lunch);
      phones.add(withoutItsLine(each));
    }
    Peer joiner = phones.get(0);
    venue.pass(60_000);
    joiner.actIn(lunch, new Action.Join());
    if (restarts) joiner.restart();

    venue.air.hall(joiner, phones.get(1));
    venue.pass(60_000);
    if (joinsToo) phones.get(1).actIn(lunch, new Action.Join());
    venue.pass(900_000);
    assertThat(joiner.replica().followers().isKeptHere(lunch)).isFalse();

    goOnline(joiner);
    assertThat(joiner.holds(said)).isTrue();
    assertThat(joiner.replica().followers().isKeptHere(lunch)).isTrue();
  }

  @Test
  void aPhoneIsNotCatchingUpWhileItTakesALoneServersDeposits() {
    EventId lunch = newRoom(home);
    for (int i = 0; i < 1_500; i++) say(home, lunch);
    venue.pass(600_000);
    venue.internet.connect(ana);
    venue.within(120_000, () -> ana.replica().status().eventsHeld() > 700);

    venue.within(
        120_000,
        () -> {
          assertThat(ana.replica().status().catchingUp()).isFalse();
          return ana.replica().status().eventsHeld() > 1_400;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyALevelGatewayEndsACatchUpThatTheLineBrokeOff(boolean isLevel) {
    EventId lunch = newRoom(home);
    goOnline(ana);
    ana.actIn(lunch, new Action.Join());
    Peer gateway = venue.gateway("hall");
    venue.internet.connect(gateway);
    venue.pass(120_000);
    ana.switchOff();
    if (!isLevel) gateway = withoutItsLine(gateway);
    for (int i = 0; i < 400; i++) say(home, lunch);
    venue.pass(600_000);
    venue.internet.jam(item -> item instanceof Item.Get || item instanceof Item.Want);
    ana.restart();
    venue.pass(8_000);
    venue.internet.cut();
    venue.pass(90_000);
    assertThat(ana.replica().status().catchingUp()).isTrue();

    venue.air.hall(ana, gateway);
    venue.pass(240_000);

    assertThat(ana.replica().status().catchingUp()).isEqualTo(!isLevel);
  }

  @Test
  void aRoomThatAServerNoLongerListsLeavesThePhonesDirectory() {
    EventId lunch = newRoom(home);
    goOnline(ana);
    assertThat(listedBy(ana)).contains(lunch);
    ana.switchOff();
    home.actIn(lunch, new Action.SetJoinRule(JoinRule.INVITE));
    venue.pass(600_000);

    ana.restart();

    assertThat(listedBy(ana)).contains(venue.creation.id()).doesNotContain(lunch);
  }

  @Test
  void butNotOneThatItWouldListOnALaterPage() {
    goOnline(ana);
    for (int i = 0; i < 30; i++) {
      newRoom(home);
      venue.pass(10_000);
    }
    venue.pass(60_000);

    assertThat(listedBy(ana)).hasSizeGreaterThan(30);
  }

  @Test
  void aLatePhoneKnowsTheOrganisers() {
    Device olga = venue.enrol("Olga Lindqvist", Role.ORGANISER);
    home.publish(olga.enrolment());
    venue.pass(600_000);

    goOnline(ana);

    assertThat(ana.replica().history().displayName(olga.user())).isEqualTo("Olga Lindqvist");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andWhoElseBearsTheNameOfSomeoneInItsRooms(boolean isOnlineAtTheTime) {
    Device zoe = venue.enrol("Zoe Okafor", Role.ATTENDEE);
    home.publish(zoe.enrolment());
    findNamesakesOn(home);
    venue.pass(600_000);
    Peer mal = venue.member("mal");
    goOnline(mal);
    // Spare air would bring this venue's few enrolments, and not a real one's thousands.
    venue.internet.jam(item -> item instanceof Item.Query query && query.ofStore() != null);
    if (isOnlineAtTheTime) goOnline(ana);
    mal.actIn(EventId.VENUE, new Action.Rename("Zoe Okafor"));
    venue.pass(600_000);

    if (!isOnlineAtTheTime) goOnline(ana);

    assertThat(ana.holds(zoe.enrolment())).isTrue();
  }

  @ParameterizedTest(name = "after {0} other names")
  @ValueSource(ints = {0, 1, 20})
  void evenIfItWasOffWhenAnOutsiderTookThatName(int earlierNames) {
    findNamesakesOn(home);
    Peer ben = venue.member("ben");
    Peer outsider = venue.bystander("outsider");
    goOnline(ben);
    goOnline(ana);
    ana.switchOff();
    for (int i = 0; i < earlierNames; i++)
      outsider.actIn(EventId.VENUE, new Action.Rename("name " + i));
    outsider.actIn(EventId.VENUE, new Action.Rename("ben"));
    goOnline(outsider);
    venue.pass(600_000);
    venue.internet.jam(item -> item instanceof Item.Query query && query.ofStore() != null);

    ana.restart();
    findNamesakesOn(ana);

    venue.within(
        120_000, () -> "ben".equals(ana.replica().history().displayName(outsider.device.user())));
  }

  private static void findNamesakesOn(Peer node) {
    History history = node.replica().history();
    BiPredicate<UserId, UserId> areAlike =
        (one, other) ->
            !one.equals(other)
                && Objects.equals(history.displayName(one), history.displayName(other));
    Function<UserId, Stream<UserId>> finder =
        user -> history.users().stream().filter(other -> areAlike.test(user, other)).sorted();
    node.tell(replica -> replica.searches().findNamesakesBy(finder));
  }

  @Test
  void aJoinThatRestsOnAnotherRoomsEventsIsPlacedThoughItComesUnasked() {
    Peer mal = venue.bystander("mal");
    EventId other = newRoom(mal);
    for (int i = 0; i < 3; i++) mal.actIn(other, new Action.Configure("topic", "number " + i));
    Event elsewhere = mal.actIn(other, new Action.Configure("topic", "the last"));
    goOnline(mal);
    venue.pass(600_000);
    goOnline(ana);
    venue.pass(600_000);
    Citations after = new Citations(null, null, List.of(elsewhere.id()));
    Body body = venue.bystander("sam").act(new Action.Join()).body();
    Event join =
        mal.device.sign(
            new Draft(
                venue.creation.id(), 0, null, venue.wallMillis(), null, after, List.of(), body));

    home.publish(join);

    assertThat(isPlaced(home, join)).isTrue();
    venue.within(10_000, () -> ana.holds(join));
    for (int second = 0; !isPlaced(ana, join); second++, venue.pass(1_000)) {
      assertThat(second).isLessThan(50);
      assertThat(ana.replica().backfill().hasWaitingEvent(venue.creation.id())).isTrue();
      assertThat(ana.replica().status().catchingUp()).isFalse();
    }
    assertThat(ana.replica().backfill().hasWaitingEvent(venue.creation.id())).isFalse();
  }

  @Test
  void aGatewayWhoseLineBrokeOffACatchUpEndsThatThroughAnOnlinePhone() {
    Peer gateway = venue.gateway("hall");
    venue.internet.connect(gateway);
    venue.pass(120_000);
    gateway.switchOff();
    EventId lunch = newRoom(home);
    for (int i = 0; i < 400; i++) say(home, lunch);
    venue.pass(600_000);
    venue.internet.jam(item -> item instanceof Item.Get || item instanceof Item.Want);
    gateway.restart();
    venue.pass(8_000);
    Peer offline = withoutItsLine(gateway);
    offline.publish(venue.enrol("guest", Role.ATTENDEE).enrolment());
    venue.internet.jam(item -> false);
    goOnline(ana);
    assertThat(offline.replica().status().catchingUp()).isTrue();

    venue.air.hall(offline, ana);

    venue.within(300_000, () -> !offline.replica().status().catchingUp());
    assertThat(offline.held()).containsAll(home.held());
  }

  @Test
  void aPhoneStopsFetchingARoomLongAfterItsUserWasKicked() {
    EventId lunch = newRoom(home);
    goOnline(ana);
    ana.actIn(lunch, new Action.Join());
    venue.pass(60_000);
    home.actIn(lunch, new Action.Kick(ana.device.user(), ""));
    venue.pass(60_000);
    ana.switchOff();
    venue.pass(2 * 3_600_000);
    // Or the server would ask Ana to hold the second copy.
    goOnline(venue.bystander("ben"));
    Event said = say(home, lunch);
    venue.pass(600_000);

    ana.restart();
    venue.pass(60_000);

    assertThat(ana.holds(said)).isFalse();
  }

  /** Eve has written in Ana's room, and has acted in twelve others. */
  private final class Erasure {
    final Peer eve = venue.member("eve");
    final Peer olga = new Peer(venue, venue.organiser);
    final Event message = eve.post("hello");

    Erasure() {
      for (int i = 0; i < 12; i++) {
        EventId room = newRoom(eve);
        for (int topic = 0; topic < 3; topic++)
          eve.actIn(room, new Action.Configure("topic", "number " + topic));
      }
      venue.meet(eve, olga);
      goOnline(eve);
      venue.pass(600_000);
      goOnline(ana);
      venue.pass(600_000);
      assertThat(ana.shows(message)).isTrue();
    }

    Event order() {
      Event order = olga.actIn(EventId.VENUE, new Action.Retire(eve.device.user(), Reason.ERASED));
      home.publish(order);
      assertThat(isPlaced(home, order)).isTrue();
      return order;
    }
  }

  private void goOnline(Peer phone) {
    venue.internet.connect(phone);
    venue.pass(60_000);
    assertThat(phone.held()).hasSizeLessThan(1_000);
  }

  private Peer withoutItsLine(Peer phone) {
    phone.switchOff();
    Peer offline = new Peer(venue, phone.device);
    offline.restartWith(phone.disk.copy());
    return offline;
  }

  private List<EventId> listedBy(Peer phone) {
    phone.tell(replica -> replica.searches().seekRooms("", 20));
    venue.pass(15_000);
    return phone.replica().searches().rooms("").stream().map(each -> each.room().id()).toList();
  }

  private static EventId newRoom(Peer creator) {
    return creator.actIn(EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL)).id();
  }

  private static Event say(Peer author, EventId room) {
    return author.actIn(room, new Action.Post("hello", null));
  }

  private static boolean isPlaced(Peer node, Event event) {
    return node.replica().history().placed(event.id()) != null;
  }
}
