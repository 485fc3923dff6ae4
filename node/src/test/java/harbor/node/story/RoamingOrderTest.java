package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Request;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Whoever speaks at two hosts that cannot hear each other is ordered by time, and by no one clock.
 */
class RoamingOrderTest {
  private static final long HOUR = 3_600_000;

  private final Conference venue = new Conference(7);
  private final PrintedBadge badge = venue.print("guest", Role.ATTENDEE);
  private final Peer home = venue.home();

  @ParameterizedTest
  @ValueSource(longs = {60_000, -60_000, 1_000 * HOUR})
  void aGatewayWhoseClockIsWrongTakesItsTimeFromTheHomeServer(long skewMillis) {
    Peer gateway = cutOffGateway(skewMillis);

    assertRoamsInOrder(gateway, home, gateway);
  }

  @Test
  void andKeepsItThroughARestartAlone() {
    Peer gateway = cutOffGateway(HOUR);
    gateway.restart();

    assertRoamsInOrder(gateway, home, gateway);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aHostsClockThatJumpsMovesNoOrderEvenAfterARestart(long jumpMillis) {
    Peer gateway = cutOffGateway(0);
    gateway.skewMillis = jumpMillis;
    venue.pass(60_000);
    gateway.restart();

    assertRoamsInOrder(gateway, home, gateway);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFastPhoneInTheFirstHallDoesNotPutItAhead(boolean fastFromItsFirstStart) {
    Peer gateway = cutOffGateway(0);
    gateway.timeline();
    Peer phone =
        new Peer(venue, venue.enrol("fast", Role.ATTENDEE), fastFromItsFirstStart ? HOUR : 0);
    venue.air.hall(gateway, phone);
    venue.pass(20_000);
    phone.skewMillis = HOUR;
    phone.act(new Action.Join());
    RoomEvent odd = phone.post("What time is it?");
    venue.within(60_000, () -> gateway.holds(odd));

    assertThat(odd.clock()).as("it shows its own time").isGreaterThan(venue.wallMillis());
    assertRoamsInOrder(gateway, home);
  }

  @Test
  void aHostAtWhichNobodyHadOpenedTheRoomStillKnowsThatItsClockIsAhead() {
    Peer fast = new Peer(venue, venue.organiser, HOUR);
    Event odd = fast.post("From the future");
    Peer gateway = cutOffGateway(0);
    gateway.timeline();
    for (Peer host : List.of(gateway, home)) host.publish(odd);
    venue.pass(600_000);

    assertRoamsInOrder(gateway, home);
  }

  @Test
  void aHostThatLosesItsStoreStillKnowsHowFarARoomsClockIsAhead() {
    Event odd = new Peer(venue, venue.organiser, HOUR).post("From the future");
    Peer gateway = cutOffGateway(0);
    for (Peer host : List.of(gateway, home)) {
      host.timeline();
      host.publish(odd);
    }
    venue.pass(600_000);
    gateway.restartWith(new MemoryStore());
    List.of(venue.organiser.enrolment(), venue.creation, odd).forEach(gateway::publish);

    assertRoamsInOrder(home, gateway);
  }

  @Test
  @ExpectedToFail("The first host must follow what it has shown, and the second cannot know of it")
  void aFastClockThatHadNobodyToAskDoesNotPutTheFirstHallAhead() {
    Peer gateway = cutOffGateway(0);
    gateway.publish(new Peer(venue, venue.organiser, HOUR).post("From the future"));

    assertRoamsInOrder(gateway, home);
  }

  @Test
  void aSlowGatewayThatIsToldTheTimeAfterARestartDoesNotAddItToARoomsLead() {
    venue.pass(HOUR);
    Event recent = new Peer(venue, venue.organiser).post("On time");
    home.publish(recent);
    Peer gateway = new Peer(venue, venue.enrol("gateway", Role.GATEWAY), -1_000 * HOUR);
    List.of(venue.organiser.enrolment(), venue.creation).forEach(gateway::publish);
    gateway.timeline();
    gateway.publish(recent);
    gateway.restart();
    venue.internet.connect(gateway);
    venue.pass(30_000);
    venue.internet.cut();
    venue.pass(180_000);

    assertRoamsInOrder(gateway, home);
    gateway.restart();
    assertThat(gateway.act(new Action.Join()).advance()).isLessThan(1_001 * HOUR);
  }

  @Test
  @ExpectedToFail("The lead that made up for the slow clock is added to the right time")
  void aSlowClockThatIsSetRightWhileTheNodeIsOffPutsNoRoomAhead() {
    venue.pass(HOUR);
    Event recent = new Peer(venue, venue.organiser).post("On time");
    home.publish(recent);
    Peer gateway = new Peer(venue, venue.enrol("gateway", Role.GATEWAY), -1_000 * HOUR);
    gateway.timeline();
    gateway.publish(recent);
    gateway.switchOff();
    gateway.skewMillis = 0;
    gateway.restart();
    venue.pass(180_000);

    assertRoamsInOrder(gateway, home);
  }

  @Test
  void aClockThatIsSetRightWhileTheNodeRunsCountsOnceANeighbourAgrees() {
    Peer gateway = cutOffGateway(0);
    Peer phone = new Peer(venue, venue.enrol("slow", Role.ATTENDEE), -HOUR);
    phone.skewMillis = 0;
    venue.meet(gateway, phone);

    assertThat(phone.act(new Action.Join()).advance()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aStrangerCannotMoveAGatewaysTimeNorPutAPhonesAhead(long lieMillis) {
    Peer victim = lieMillis > 0 ? venue.bystander("ana") : venue.gateway("gateway");
    Item lie = new Item.TimeAnswer(home.device.id(), 0, venue.wallMillis() + lieMillis);
    int tag = Frame.tagOf(victim.device.venue());
    byte[] frame = new Frame(tag, venue.organiser.id(), false, List.of(lie)).encode();
    victim.tell(each -> each.heard(victim.radio, Link.EVERYONE, frame));

    assertThat(victim.act(new Action.Join()).advance()).isZero();
  }

  @Test
  void aPhoneThatAStrangerHasPutBehindComesRightOnceOthersTalk() {
    Peer victim = venue.bystander("ana");
    Item lie = new Item.TimeAnswer(home.device.id(), 0, venue.wallMillis() - HOUR);
    int tag = Frame.tagOf(victim.device.venue());
    byte[] frame = new Frame(tag, venue.organiser.id(), false, List.of(lie)).encode();
    victim.tell(each -> each.heard(victim.radio, Link.EVERYONE, frame));
    Peer gateway = cutOffGateway(0);
    venue.air.hall(gateway, victim);
    venue.pass(30_000);
    gateway.act(new Action.Join());
    for (int i = 0; i < 3; i++) {
      venue.pass(10_000);
      gateway.post("Talk");
    }

    // No event has set the clock of the venue's own room.
    Reply reply = new Reply();
    Request rename = new Request(victim.device, EventId.VENUE, new Action.Rename("Ana"), null);
    victim.tell(each -> each.submit(rename, reply));
    venue.within(10_000, reply::hasCome);
    assertThat(reply.event().advance()).isZero();
  }

  private Peer cutOffGateway(long skewMillis) {
    venue.pass(HOUR);
    Peer gateway = new Peer(venue, venue.enrol("gateway", Role.GATEWAY), skewMillis);
    venue.internet.connect(gateway);
    venue.pass(30_000);
    venue.internet.cut();
    venue.pass(180_000);
    return gateway;
  }

  private void assertRoamsInOrder(Peer... hosts) {
    Set<Peer> joined = new HashSet<>();
    List<Long> times = new ArrayList<>();
    for (Peer host : hosts) {
      Device device = Device.enrol(badge, SigningKey.generate(venue.random));
      host.tell(each -> each.host(device.enrolment(), refusal -> assertThat(refusal).isNull()));
      if (joined.add(host)) ask(host, device, new Action.Join());
      Event said = ask(host, device, new Action.Post("At " + host, null));
      times.add(requireNonNull(host.disk.events().placed(said.id())).time());
      venue.pass(2_000);
    }
    assertThat(times).isSorted();
  }

  private Event ask(Peer host, Device author, Action action) {
    Reply reply = new Reply();
    host.tell(each -> each.submit(new Request(author, venue.creation.id(), action, null), reply));
    venue.within(10_000, reply::hasCome);
    return reply.event();
  }
}
