package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.commit.Request;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which clock dates an event, on a node whose wall clock differs from the venue's time. */
class DatingTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;

  private final Conference venue = new Conference(3);

  @Test
  void aModeratorWhoseFastClockHasPutTheRoomAheadBansFromTheTrueTime() {
    Peer gateway = venue.gateway("gateway");
    Peer ana = venue.member("ana");
    Peer olga = new Peer(venue, venue.organiser, 2 * HOUR);
    Event early = olga.post("Said before her node has learnt the time");
    venue.meet(gateway, ana, venue.member("ben"), olga);
    Event before = ana.post("Before");
    gateway.publish(before);
    venue.pass(MINUTE);
    olga.act(new Action.Ban(ana.device.user()));
    venue.pass(MINUTE);
    gateway.publish(ana.post("After"));

    venue.meet(gateway, olga);

    assertThat(olga.timeline()).containsExactly(early, before);
  }

  /** A fast clock and a later act are the same bytes. */
  @Test
  void aFastClockThatHadNobodyToAskLetsTalkFromAfterItsBanBeRestored() {
    Peer gateway = venue.gateway("gateway");
    Peer ana = venue.member("ana");
    venue.meet(gateway, ana);
    Peer olga = new Peer(venue, venue.organiser, 10 * MINUTE);
    Event ban = olga.act(new Action.Ban(ana.device.user()));
    venue.pass(5 * MINUTE);
    Event afterTheBan = ana.post("After the ban");
    gateway.publish(afterTheBan);
    venue.pass(10 * MINUTE);
    gateway.publish(ana.post("After its date too"));

    gateway.publish(ban);
    venue.pass(3 * MINUTE);

    assertThat(gateway.timeline()).containsExactly(afterTheBan);
  }

  @ParameterizedTest
  @ValueSource(longs = {-14 * HOUR, 14 * HOUR})
  void aGatewayDatesItsGuestsTalkByTheTimeThatTheHomeServerGave(long skewMillis) {
    venue.home();
    Peer gateway = new Peer(venue, venue.enrol("gateway", Role.GATEWAY), skewMillis);
    venue.internet.connect(gateway);
    venue.pass(MINUTE);

    assertDatedTruly(guestsPostAt(gateway));
  }

  @Test
  void aWrongHomeServerDoesNotMisdateTheGuestsOfAGatewayWhoseClockAPhoneBearsOut() {
    venue.internet.serve(new Peer(venue, venue.enrol("home", Role.HOME), -14 * HOUR));
    Peer gateway = venue.gateway("gateway");
    Peer ana = venue.member("ana");
    venue.air.hall(gateway, ana);
    venue.pass(MINUTE);
    ana.post("Hello");
    venue.pass(MINUTE);
    venue.internet.connect(gateway);
    venue.pass(MINUTE);

    assertDatedTruly(guestsPostAt(gateway));
  }

  @Test
  void aFastPhoneThatHasLearntTheTimeDatesItsTalkByItWhereTheOrderRunsAhead() {
    Peer ana = new Peer(venue, venue.enrol("ana", Role.ATTENDEE), 2 * HOUR);
    ana.act(new Action.Join());
    venue.meet(venue.gateway("gateway"), venue.member("ben"), venue.member("cy"), ana);

    assertDatedTruly(ana.post("Hello"));
  }

  private RoomEvent guestsPostAt(Peer host) {
    Device guest = venue.enrol("guest", Role.ATTENDEE);
    host.tell(each -> each.host(guest.enrolment(), refusal -> {}));
    submit(host, guest, new Action.Join());
    return submit(host, guest, new Action.Post("Hello", null));
  }

  private RoomEvent submit(Peer host, Device guest, Action action) {
    Reply reply = new Reply();
    host.tell(each -> each.submit(new Request(guest, venue.creation.id(), action, null), reply));
    venue.within(MINUTE, reply::hasCome);
    return reply.event();
  }

  private void assertDatedTruly(Event justSigned) {
    assertThat(justSigned.clock() - venue.wallMillis()).isBetween(-2_000L, 2_000L);
  }
}
