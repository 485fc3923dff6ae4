package harbor.room.seal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The keys of those who come to a room after it is in use, and what they cost. */
class LateKeysTest {
  private final Hall.Conference conference = new Hall.Conference(1);
  private final Device ana = conference.attendee();
  private final Device ben = conference.attendee();
  private final Device cleo = conference.attendee();
  private final Hall hall = new Hall(conference);

  @BeforeEach
  void found() throws Refused {
    hall.found(ana, ben);
  }

  private List<Device> invite(int count) throws Refused {
    List<Device> crowd = new ArrayList<>();
    for (int i = 0; i < count; i++) crowd.add(conference.attendee());
    for (Device each : crowd) hall.act(ana, new Action.Invite(each.user()));
    return crowd;
  }

  @Test
  void aRoomThatFillsKeepsOneEpoch() throws Refused {
    List<Device> crowd = invite(20);
    for (Device each : crowd) hall.add(each.enrolment());

    for (Device each : crowd) {
      hall.act(each, new Action.Join());
      assertThat(hall.read(each, hall.post(ana, "welcome"))).isEqualTo("welcome");
      assertThat(hall.read(ben, hall.post(each, "hello"))).isEqualTo("hello");
    }

    assertThat(hall.shares()).hasSize(1);
  }

  @Test
  void toFindThatNoMemberOwesAKeyTakesReadsInProportionToTheRoom() throws Refused {
    List<Device> crowd = invite(40);
    for (Device each : crowd) hall.add(each.enrolment());
    for (Device each : crowd) {
      hall.act(each, new Action.Join());
      hall.post(conference.newDeviceOf(each.user()), "hello");
    }
    int[] calls = {0};
    InvocationHandler counter =
        (proxy, method, arguments) -> {
          calls[0]++;
          return method.invoke(hall.store, arguments);
        };
    EventStore counted =
        (EventStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {EventStore.class}, counter);
    hall.history = new History(ana.venue(), counted, Notary.PLAIN, new History.Observer() {});

    for (Device each : crowd) assertThat(hall.grant(each)).isZero();

    assertThat(calls[0]).isLessThan(25 * crowd.size());
  }

  @Test
  void aWriterGivesAnInviteeTheKeyOnHearingOfHerDeviceAndMayThenBeLost() throws Refused {
    hall.act(ana, new Action.Invite(cleo.user()));
    RoomEvent report = hall.post(ana, "please help");
    assertThat(hall.grant(ana)).isZero();
    hall.add(cleo.enrolment());
    hall.grant(ana);

    hall.act(cleo, new Action.Join());

    assertThat(hall.read(cleo, report)).isEqualTo("please help");
  }

  @Test
  void aMemberWhoIsInvitedBackGetsTheNewKeyOnANewDeviceAndNoOldOne() throws Refused {
    hall.add(cleo.enrolment());
    hall.act(ana, new Action.Invite(cleo.user()));
    RoomEvent first = hall.post(ana, "first stay");
    hall.act(cleo, new Action.Join());
    hall.act(cleo, new Action.Leave());
    hall.act(ana, new Action.Invite(cleo.user()));
    RoomEvent second = hall.post(ana, "second stay");
    Device laptop = conference.newDeviceOf(cleo.user());
    hall.act(laptop, new Action.Join());

    hall.grant(ana);

    assertThat(hall.read(laptop, second)).isEqualTo("second stay");
    assertThat(hall.read(laptop, first)).isEqualTo("NO_KEY");
  }

  /** The next test shows why. */
  @Test
  void aLeaversBackdatedGuestIsListedAndReadsNothingEarlierAndAKickEndsThat() throws Refused {
    EventId oldJoin = requireNonNull(hall.room().member(ben.user())).since().id();
    hall.act(ben, new Action.Leave());
    RoomEvent before = hall.post(ana, "before");
    hall.add(cleo.enrolment());
    hall.forge(
        ben, oldJoin, new Body.SetMembership(Kind.INVITE, cleo.user(), null, Cut.KEEPS_NOTHING));

    RoomEvent after = hall.post(ana, "after");

    assertThat(hall.audience().devices()).contains(cleo.enrolment());
    assertThat(hall.grant(ana)).isZero();
    assertThat(hall.read(cleo, before)).isEqualTo("NO_KEY");
    assertThat(hall.read(cleo, after)).isEqualTo("after");
    hall.act(ana, new Action.Kick(cleo.user()));
    assertThat(hall.read(cleo, hall.post(ana, "secret"))).isEqualTo("NO_KEY");
  }

  @Test
  void aGuestReadsOnThoughHerInviterLeavesOnADeviceThatHadNotHeardOfHer() throws Refused {
    Device laptop = conference.newDeviceOf(ben.user());
    Hall far = hall.split();
    Hall rogue = hall.split();
    long before = conference.nowMillis;
    RoomEvent honest = far.act(laptop, new Action.Invite(cleo.user()));
    far.act(cleo, new Action.Join());
    hall.act(ben, new Action.Leave());
    hall.hear(far);

    assertThat(hall.read(cleo, hall.post(ana, "hello"))).isEqualTo("hello");

    conference.nowMillis = before;
    RoomEvent backdated = rogue.act(laptop, new Action.Invite(cleo.user()));
    assertThat(backdated.bytes()).isEqualTo(honest.bytes());
  }

  @Test
  void anInviteeReadsALaterMessageWhoseWriterHadNotHeardOfTheInvitation() throws Refused {
    RoomEvent before = hall.post(ben, "before");
    Hall far = hall.split();
    hall.act(ana, new Action.Invite(cleo.user()));
    hall.act(cleo, new Action.Join());
    RoomEvent racing = far.post(ben, "after");
    hall.hear(far);
    assertThat(hall.read(cleo, racing)).isEqualTo("KEY_AWAITED");

    hall.grant(ben);

    assertThat(hall.read(cleo, racing)).isEqualTo("after");
    assertThat(hall.read(cleo, before)).isEqualTo("NO_KEY");
    assertThat(hall.grant(ben)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aReturningInviteeReadsWhatRacedHerInvitationAndNothingFromHerAbsence(
      boolean hadHeardOfHerStay, boolean hasNewDevice) throws Refused {
    RoomEvent first = hall.post(ben, "first");
    Hall far = hall.split();
    hall.act(ana, new Action.Invite(cleo.user()));
    hall.act(cleo, new Action.Join());
    hall.act(cleo, new Action.Leave());
    if (hadHeardOfHerStay) far.hear(hall);
    RoomEvent away = far.post(ben, "away");
    hall.act(ana, new Action.Invite(cleo.user()));
    RoomEvent racing = far.post(ben, "back");
    hall.hear(far);
    hall.grant(ben);
    Device device = hasNewDevice ? conference.newDeviceOf(cleo.user()) : cleo;
    hall.act(device, new Action.Join());

    hall.grant(ben);

    assertThat(hall.read(device, racing)).isEqualTo("back");
    assertThat(List.of(hall.read(device, first), hall.read(device, away))).containsOnly("NO_KEY");
    assertThat(hall.grant(ben)).isZero();
  }

  /** She and a leaver's accomplice leave the same events. */
  @Test
  void aGuestGetsNoKeyForAPostWhoseWriterHadSeenHerInviterLeaveAndNotHerInvitation()
      throws Refused {
    Hall far = hall.split();
    far.act(conference.newDeviceOf(ben.user()), new Action.Invite(cleo.user()));
    far.act(cleo, new Action.Join());
    hall.act(ben, new Action.Leave());
    RoomEvent racing = hall.post(ana, "racing");
    hall.hear(far);

    assertThat(hall.grant(ana)).isZero();
    assertThat(hall.read(cleo, racing)).isEqualTo("NO_KEY");
    assertThat(hall.read(cleo, hall.post(ana, "said again"))).isEqualTo("said again");
  }

  @Test
  void aNewcomersBackdatedInvitationEarnsNoPostFromBeforeHerOwn() throws Refused {
    hall.post(ben, "first");
    long early = conference.nowMillis;
    conference.nowMillis += 5_000;
    RoomEvent before = hall.post(ben, "before");
    hall.act(ana, new Action.Invite(cleo.user()));
    EventId join = hall.act(cleo, new Action.Join()).id();
    Device accomplice = conference.attendee();
    conference.nowMillis = early;
    hall.forge(
        cleo,
        join,
        new Body.SetMembership(Kind.INVITE, accomplice.user(), null, Cut.KEEPS_NOTHING));
    hall.act(accomplice, new Action.Join());

    assertThat(hall.grant(ben)).isZero();
    assertThat(hall.read(accomplice, before)).isEqualTo("NO_KEY");
  }

  @Test
  void aPostForWhichItsAuthorGivesASecondKeyIsDamagedForAll() throws Refused {
    RoomEvent post = hall.post(ben, "yes");
    hall.add(cleo.enrolment());
    KeyShare other =
        Epoch.madeBy(ben, hall.audience(), 0).postKeyTo(post, List.of(cleo.enrolment()));
    hall.sign(ana, other.asAction(hall.roomId, post.id()));
    assertThat(hall.read(ana, post)).isEqualTo("yes");

    hall.sign(ben, other.asAction(hall.roomId, post.id()));

    assertThat(List.of(hall.read(ana, post), hall.read(cleo, post))).containsOnly("DAMAGED");
  }

  @Test
  void aMembersSecondDeviceStillMakesAnEpochInALargeRoom() throws Refused {
    Device first = invite(20).get(0);
    RoomEvent before = hall.post(ana, "before");
    hall.act(first, new Action.Join());
    hall.post(ana, "welcome");
    Device second = conference.newDeviceOf(first.user());
    hall.add(second.enrolment());

    assertThat(hall.read(second, hall.post(ana, "after"))).isEqualTo("after");
    assertThat(hall.read(second, before)).isEqualTo("NO_KEY");
  }

  @Test
  void aLargeRoomsKeysNeverTakeTheLastOfABadge() throws Refused {
    List<Device> crowd = invite(20);
    while (hall.history.affords(ana.user(), 800_000)) hall.post(ana, "x".repeat(8_000));

    assertThatThrownBy(
            () -> {
              for (int i = 0; ; i++) {
                hall.add(conference.newDeviceOf(crowd.get(i % 20).user()).enrolment());
                hall.post(ana, "welcome");
                hall.grant(ana);
              }
            })
        .hasMessageContaining("once another member has");

    hall.post(ben, "hello");
    for (int i = 0; i < 1_000; i++) hall.post(ana, "still here");
  }

  @Test
  void theLastOfThemReadsWhatEarlierOnesWroteBeforeTheyLeft() throws Refused {
    List<Device> crowd = invite(30);
    List<RoomEvent> hellos = new ArrayList<>();
    for (Device each : crowd.subList(0, 29)) {
      hall.act(each, new Action.Join());
      hellos.add(hall.post(each, "hello"));
      hall.grant(ana);
      hall.post(ana, "welcome");
    }
    for (Device each : crowd.subList(0, 6)) hall.act(each, new Action.Leave());

    hall.act(crowd.get(29), new Action.Join());
    hall.grant(ana);

    for (RoomEvent each : hellos) assertThat(hall.read(crowd.get(29), each)).isEqualTo("hello");
  }

  @Test
  void inviteesWhoSignInOnlyAsTheyJoinCostSharesInProportionToTheirNumber() throws Refused {
    List<Device> crowd = invite(20);
    for (Device each : crowd) {
      hall.act(each, new Action.Join());
      hall.grant(ana);
      assertThat(hall.read(each, hall.post(ana, "welcome"))).isEqualTo("welcome");
    }

    assertThat(hall.shares().size()).isLessThanOrEqualTo(3 * crowd.size());
  }
}
