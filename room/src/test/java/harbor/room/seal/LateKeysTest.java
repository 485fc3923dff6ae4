package harbor.room.seal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail("a leave has no cut, so an invitation that cites her old join counts")
  void someoneWhoHasLeftCannotInviteAnAccomplice() throws Refused {
    EventId oldJoin = requireNonNull(hall.room().member(ben.user())).since().id();
    hall.act(ben, new Action.Leave());
    hall.add(cleo.enrolment());
    hall.forge(
        ben, oldJoin, new Body.SetMembership(Kind.INVITE, cleo.user(), null, Cut.KEEPS_NOTHING));

    assertThat(hall.read(cleo, hall.post(ana, "secret"))).isEqualTo("NO_KEY");
  }

  @Test
  @ExpectedToFail("an epoch that is older than the invitation cannot be granted")
  void anInviteeReadsALaterMessageWhoseWriterHadNotHeardOfTheInvitation() throws Refused {
    hall.post(ben, "before");
    Hall far = hall.split();
    hall.act(ana, new Action.Invite(cleo.user()));
    hall.act(cleo, new Action.Join());
    RoomEvent racing = far.post(ben, "after");
    hall.hear(far);

    hall.grant(ben);

    assertThat(hall.read(cleo, racing)).isEqualTo("after");
  }

  @Test
  @ExpectedToFail("each new device makes an epoch, which is then granted to every later one")
  void inviteesWhoSignInOnlyAsTheyJoinCostSharesInProportionToTheirNumber() throws Refused {
    List<Device> crowd = invite(20);
    for (Device each : crowd) {
      hall.act(each, new Action.Join());
      hall.grant(ana);
      hall.post(ana, "welcome");
    }

    assertThat(hall.shares().size()).isLessThanOrEqualTo(3 * crowd.size());
  }
}
