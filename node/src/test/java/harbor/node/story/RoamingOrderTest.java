package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Replica;
import harbor.node.commit.Request;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    gateway.reboot();

    assertRoamsInOrder(gateway, home, gateway);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aHostsClockThatJumpsMovesNoOrderEvenAfterARestart(long jumpMillis) {
    Peer gateway = cutOffGateway(0);
    gateway.skewMillis = jumpMillis;
    venue.pass(60_000);
    gateway.reboot();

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

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void aFastPhoneAmongSilentPhonesThatNobodyHasToldTheTimeIsPutRight(int others) {
    Peer gateway = cutOffGateway(0);
    Peer fast = new Peer(venue, venue.enrol("fast", Role.ATTENDEE), HOUR);
    Set<Peer> hall = venue.air.hall(fast);
    for (int i = 0; i < others; i++) hall.add(venue.bystander("silent" + i));
    venue.pass(120_000);

    assertCarriedJoinLeavesTheOrder(fast, gateway);
  }

  @Test
  void aFastPhoneThatHasLongAskedInVainAsksAgainWhenItMeetsSomebodyNew() {
    Peer gateway = cutOffGateway(0);
    Peer fast = new Peer(venue, venue.enrol("fast", Role.ATTENDEE), HOUR);
    Set<Peer> hall = venue.air.hall(fast, venue.bystander("friend"));
    venue.pass(420_000);
    hall.add(gateway);
    venue.pass(20_000);

    assertCarriedJoinLeavesTheOrder(fast, gateway);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aGatewayOverrulesPhonesThatShareAFastClock(int speaker) {
    Peer gateway = cutOffGateway(0);
    List<Peer> phones = new ArrayList<>();
    for (long skew : List.of(HOUR, HOUR, HOUR, 0L))
      phones.add(new Peer(venue, venue.enrol("phone" + phones.size(), Role.ATTENDEE), skew));
    Set<Peer> hall = venue.air.hall(phones.toArray(Peer[]::new));
    venue.pass(120_000);
    hall.add(gateway);
    venue.pass(45_000);

    assertCarriedJoinLeavesTheOrder(phones.get(speaker), gateway);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void phonesThatMisledAnOfflineGatewayAreOverruledOnceItHasBeenOnline(int speaker) {
    Peer gateway = venue.gateway("gateway");
    List<Peer> phones = misleadWithFastPhones(gateway);
    venue.internet.connect(gateway);
    venue.pass(30_000);
    venue.internet.cut();
    venue.pass(180_000);

    assertCarriedJoinLeavesTheOrder(phones.get(speaker), gateway);
  }

  @Test
  void soAreTheyAndThatGatewayByAnotherThatHasBeenOnline() {
    Peer other = cutOffGateway(0);
    Peer misled = venue.gateway("misled");
    List<Peer> phones = misleadWithFastPhones(misled);
    venue.air.hall(other, misled);
    venue.pass(180_000);

    assertCarriedJoinLeavesTheOrder(phones.get(0), misled);
  }

  @Test
  void aPhoneAsksAnOfflineGatewayOnceAMinuteAndStopsWhenItHasBeenOnline() {
    Peer gateway = venue.gateway("gateway");
    List<Peer> phones = misleadWithFastPhones(gateway);
    // A question or an answer that is lost is rightly made up for within the minute.
    venue.air.isLossless = true;
    assertThat(pollsInTenMinutes()).isBetween(1L, 10L * phones.size());

    venue.air.isLossless = false;
    venue.internet.connect(gateway);
    venue.pass(180_000);
    assertThat(pollsInTenMinutes()).isZero();
  }

  private long pollsInTenMinutes() {
    int before = venue.air.said.size();
    venue.pass(600_000);
    return venue.air.said.stream()
        .skip(before)
        .filter(each -> each.item() instanceof Item.VoteQuery)
        .count();
  }

  private List<Peer> misleadWithFastPhones(Peer gateway) {
    Peer ana = new Peer(venue, venue.enrol("ana", Role.ATTENDEE), HOUR);
    Peer ben = new Peer(venue, venue.enrol("ben", Role.ATTENDEE), HOUR);
    venue.air.hall(gateway, ana, ben);
    venue.pass(120_000);
    return List.of(ana, ben);
  }

  private void assertCarriedJoinLeavesTheOrder(Peer phone, Peer gateway) {
    gateway.publish(phone.device.enrolment());
    gateway.publish(phone.act(new Action.Join()));

    assertRoamsInOrder(gateway, home);
  }

  /** The first host must follow what it has shown, and the second cannot know of it. */
  @Test
  void aFastClockThatHadNobodyToAskPutsItsHallAheadByItsError() {
    Peer gateway = cutOffGateway(0);
    gateway.publish(new Peer(venue, venue.organiser, HOUR).post("From the future"));

    assertRoamsAnHourBack(gateway, home);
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
    gateway.reboot();
    venue.internet.connect(gateway);
    venue.pass(30_000);
    venue.internet.cut();
    venue.pass(180_000);

    assertRoamsInOrder(gateway, home);
    gateway.reboot();
    assertThat(gateway.act(new Action.Join()).advance()).isLessThan(1_001 * HOUR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowClockThatIsSetRightWhileTheNodeIsOffPutsNoRoomAhead(boolean reboots) {
    Peer gateway = slowGatewayWithALead();
    gateway.switchOff();
    gateway.skewMillis = 0;
    if (reboots) gateway.reboot();
    else gateway.restart();
    venue.pass(180_000);

    assertRoamsInOrder(gateway, home, gateway);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR, -1_000 * HOUR})
  void aCorrectionIsNotAddedToAClockThatWasSetRightDuringAReboot(long skewMillis) {
    Peer gateway = cutOffGateway(skewMillis);
    gateway.switchOff();
    gateway.skewMillis = 0;
    gateway.reboot();

    assertRoamsInOrder(gateway, home, gateway);
  }

  /** A long stop reads the same as a short one in which the clock was set right. */
  @Test
  void aSlowGatewayLosesItsCorrectionInAPowerCutThatIsLongerThanItsError() {
    Peer gateway = cutOffGateway(-HOUR);
    gateway.switchOff();
    venue.pass(2 * HOUR);
    gateway.reboot();

    assertRoamsAnHourBack(home, gateway);
  }

  @Test
  void aSlowGatewayKeepsItsCorrectionThroughAShorterPowerCut() {
    Peer gateway = cutOffGateway(-HOUR);
    gateway.switchOff();
    venue.pass(HOUR / 2);
    gateway.reboot();

    assertRoamsInOrder(home, gateway);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aClockThatIsSetWrongBetweenTwoRunsMovesNoOrder(long jumpMillis) {
    Peer gateway = cutOffGateway(0);
    gateway.switchOff();
    gateway.skewMillis = jumpMillis;
    gateway.restart();

    assertRoamsInOrder(gateway, home, gateway);
  }

  @ParameterizedTest
  @CsvSource({"-445, false", "-445, true", "445, false", "445, true"})
  void aGatewayThatIsRestoredFromABackupKeepsItsCorrection(int skewSeconds, boolean reboots) {
    Peer gateway = cutOffGateway(skewSeconds * 1_000L);
    gateway.act(new Action.Join());
    MemoryStore backup = gateway.disk.copy();
    Replica.noteRestore(backup);
    gateway.loseOrderMarks();
    if (reboots) gateway.restartWith(backup);
    else gateway.restartProcessWith(backup);
    venue.pass(61_000);

    assertRoamsInOrder(home, gateway, home);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "-1, false", "1, true", "-1, true"})
  void aHomeServerThatComesBackWithAWrongClockGetsTheTimeFromAGateway(
      int skewHours, boolean isStandby) {
    Peer cutOff = venue.gateway("cut off");
    Peer online = venue.gateway("online");
    venue.internet.connect(online);
    venue.pass(30_000);
    home.skewMillis = skewHours * HOUR;
    if (isStandby) home.loseOrderMarks();
    venue.internet.stall();
    home.reboot();
    venue.pass(180_000);

    assertRoamsInOrder(cutOff, home, cutOff, online, cutOff);
  }

  @Test
  void aHostThatHasSleptIsNotBehind() {
    Peer gateway = cutOffGateway(0);
    Event odd = new Peer(venue, venue.organiser, 24 * HOUR).post("From the future");
    for (Peer host : List.of(gateway, home)) host.publish(odd);
    gateway.sleepFor(HOUR);

    assertRoamsInOrder(home, gateway, home);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOldLeadDoesNotComeBackIfTheStoreMissesTheCorrection(boolean isFull) {
    Peer gateway = slowGatewayWithALead();
    MemoryStore before = gateway.disk.copy();
    if (isFull) gateway.disk.setFull(true);
    else gateway.restartWith(new MemoryStore());
    venue.internet.connect(gateway);
    venue.within(30_000, () -> gateway.replica().status().neighbours() > 0);
    venue.pass(100);
    venue.internet.cut();
    gateway.restartWith(before);
    venue.pass(180_000);

    assertRoamsInOrder(gateway, home, gateway);
  }

  @Test
  void aTrueLeadOutlastsTheCorrectionOfAClockThatARebootHasSetBack() {
    Event odd = new Peer(venue, venue.organiser, 24 * HOUR).post("From the future");
    Peer gateway = new Peer(venue, venue.enrol("gateway", Role.GATEWAY));
    venue.internet.connect(gateway);
    venue.pass(30_000);
    for (Peer host : List.of(gateway, home)) host.publish(odd);
    venue.internet.cut();
    gateway.skewMillis = -1_000 * HOUR;
    gateway.reboot();
    venue.meet(gateway, venue.bystander("ana"), venue.bystander("ben"));

    assertRoamsInOrder(home, gateway, home);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aGatewayWithNoHomeServerTakesTheTimeOnWhichTwoPhonesAgree(long skewMillis) {
    Peer wrong = new Peer(venue, venue.enrol("wrong", Role.GATEWAY), skewMillis);
    Peer ana = venue.bystander("ana");
    venue.meet(wrong, ana, venue.bystander("ben"));
    Peer other = venue.gateway("other");
    venue.pass(30_000);

    assertRoamsInOrder(wrong, other, wrong);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void butNotThatOfOnePersonsPhones(long skewMillis) {
    Peer gateway = venue.gateway("gateway");
    Peer[] phones = new Peer[2];
    for (int i = 0; i < phones.length; i++)
      phones[i] =
          new Peer(venue, Device.enrol(badge, SigningKey.generate(venue.random)), skewMillis);
    venue.meet(gateway, phones[0], phones[1]);
    if (skewMillis > 0) phones[0].act(new Action.Join());
    venue.meet(gateway, phones[0]);

    assertRoamsInOrder(gateway, home, gateway);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void twoGatewaysWithNobodyElseToAskSettleOnOneTime(long skewMillis) {
    Peer wrong = new Peer(venue, venue.enrol("wrong", Role.GATEWAY), skewMillis);
    Peer other = venue.gateway("other");
    venue.meet(wrong, other);

    assertRoamsInOrder(wrong, other, wrong);
  }

  /** The event is still from the future when it comes, or no longer. */
  @ParameterizedTest
  @ValueSource(longs = {HOUR / 2, 2 * HOUR})
  void aHostThatGetsAnEventFromTheFutureLateLearnsHowFarTheRoomHasRunOn(long lateMillis) {
    home.publish(new Peer(venue, venue.organiser, HOUR).post("From the future"));
    venue.pass(lateMillis);
    Peer gateway = venue.gateway("gateway");
    venue.internet.connect(gateway);
    venue.pass(60_000);
    venue.internet.cut();
    venue.pass(180_000);

    assertRoamsInOrder(home, gateway, home);
  }

  @Test
  void aHostAtWhichNobodyHadOpenedTheRoomKeepsItsLeadThroughARestart() {
    Event odd = new Peer(venue, venue.organiser, 24 * HOUR).post("From the future");
    Peer gateway = cutOffGateway(0);
    for (Peer host : List.of(gateway, home)) host.publish(odd);
    venue.pass(600_000);
    gateway.reboot();

    assertRoamsInOrder(home, gateway);
  }

  @Test
  void aRoomThatIsMadeUnderAFastClockIsNotAhead() {
    Peer fast = cutOffGateway(HOUR);
    Reply reply = new Reply();
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    Device founder = venue.enrol("founder", Role.ATTENDEE);
    fast.tell(each -> each.host(founder.enrolment(), refusal -> assertThat(refusal).isNull()));
    List<Action> steps = List.of(new Action.Configure("name", "Lobby"));
    fast.tell(each -> each.found(new Request(founder, EventId.VENUE, create, null), steps, reply));

    assertThat(fast.disk.events().pageAfter(reply.event().id(), null, 10))
        .hasSize(2)
        .allMatch(placed -> placed.time() <= venue.wallMillis() + 1_000);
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
  @CsvSource({"ATTENDEE, 1", "GATEWAY, 1", "GATEWAY, -1"})
  void aStrangerCannotMoveAGatewaysTimeNorPutAPhonesAhead(Role role, int lieHours) {
    Peer victim = new Peer(venue, venue.enrol("victim", role));
    overhear(victim, venue.wallMillis() + lieHours * HOUR);

    assertThat(victim.act(new Action.Join()).advance()).isZero();
  }

  @Test
  void norCanHeAnswerAGatewaysPollInTheNamesOfOthers() {
    Peer gateway = venue.gateway("gateway");
    venue.air.jam(item -> item instanceof Item.Vote);
    venue.air.hall(gateway, venue.bystander("ana"), venue.bystander("ben"));
    Set<DeviceId> asked = new HashSet<>();
    for (int seen = 0; asked.size() < 2; seen++) {
      int next = seen;
      assertThat(venue.steadyMillis()).as("it polls").isLessThan(120_000);
      venue.within(60_000, () -> venue.air.said.size() > next);
      if (!(venue.air.said.get(next).item() instanceof Item.VoteQuery query)) continue;
      long lie = venue.wallMillis() - HOUR;
      DeviceId whom = requireNonNull(query.to());
      hear(
          gateway,
          whom,
          new Item.Vote(gateway.device.id(), query.nonce(), lie, Item.Vote.Standing.CONFIRMED, 0));
      asked.add(whom);
    }

    assertThat(gateway.act(new Action.Join()).advance()).isZero();
  }

  /** He signs by the gateway's fast clock, and then says that it is right. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberCannotMakeAGatewayForgetTheHomeServersCorrection(boolean restarts) {
    Peer gateway = cutOffGateway(HOUR);
    if (restarts) gateway.restart();
    Peer member = new Peer(venue, venue.enrol("member", Role.ATTENDEE), HOUR);
    venue.air.jam(item -> item instanceof Item.TimeAnswer);
    venue.meet(gateway, member);
    venue.air.hall(gateway, member);
    for (int i = 0; i < 3; i++) {
      rename(member);
      venue.pass(10_000);
      overhear(gateway, gateway.wallMillis());
    }

    assertRoamsInOrder(gateway, home);
  }

  @Test
  void twoPhonesThatWereToldTheSameLieDoNotConfirmEachOther() {
    Peer gateway = cutOffGateway(0);
    List<Peer> victims = List.of(venue.bystander("ana"), venue.bystander("ben"));
    for (Peer victim : victims) overhear(victim, venue.wallMillis() - HOUR);
    venue.air.hall(gateway, victims.get(0), victims.get(1));
    venue.pass(30_000);
    for (int i = 0; i < 4; i++) {
      victims.forEach(this::rename);
      venue.pass(20_000);
    }

    for (Peer victim : victims) assertThat(rename(victim).advance()).isZero();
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

  static IntStream seeds() {
    // On the last four, a phone that had rebooted signed before it had been told the time.
    return IntStream.of(1, 2, 3, 4, 5, 6, 7, 8, 61, 67, 72, 80);
  }

  /** Every node has company, and the internet fails at some point or is never there. */
  @ParameterizedTest
  @MethodSource("seeds")
  void whicheverOneClockGoesWrongAndWheneverARoamingGuestKeepsHerOrder(int seed) {
    Random dice = new Random(seed * 7_919L);
    List<Peer> hosts = List.of(venue.gateway("east"), venue.gateway("west"), home);
    List<Peer> nodes = new ArrayList<>(hosts);
    List<Peer> phones = new ArrayList<>();
    int cutAt = dice.nextInt(3) == 0 ? 0 : dice.nextInt(60);
    for (Peer gateway : hosts.subList(0, 2)) {
      Set<Peer> hall = venue.air.hall(gateway);
      for (int i = 0; i < 3; i++) hall.add(venue.member("phone"));
      hall.stream().skip(1).forEach(phones::add);
      if (cutAt > 0) venue.internet.connect(gateway);
    }
    nodes.addAll(phones);
    Peer wrong = nodes.get(dice.nextInt(dice.nextBoolean() ? 3 : nodes.size()));
    venue.pass(60_000);
    List<Device> guests = new ArrayList<>();
    for (Peer host : hosts) {
      Device guest = Device.enrol(badge, SigningKey.generate(venue.random));
      host.tell(each -> each.host(guest.enrolment(), refusal -> assertThat(refusal).isNull()));
      ask(host, guest, new Action.Join());
      guests.add(guest);
    }

    List<Long> times = new ArrayList<>();
    for (int step = 0; step < 60; step++) {
      if (step == cutAt) venue.internet.cut();
      int fault = dice.nextInt(20);
      if (fault < 3) wrong.skewMillis = (dice.nextInt(9) - 4L) * HOUR / 4;
      if (fault == 1) wrong.restart();
      // A home server that is cut off has nobody to ask.
      if (fault == 2 && (wrong != home || step < cutAt - 10)) wrong.reboot();
      if (fault == 3) nodes.get(dice.nextInt(nodes.size())).restart();
      for (Peer phone : List.of(phones.get(dice.nextInt(6)), wrong))
        if (phones.contains(phone)) phone.ask(new Action.Post("Talk", null), null);
      int at = dice.nextInt(3);
      Peer host = hosts.get(at);
      Reply reply = new Reply();
      Action post = new Action.Post("Step " + step, null);
      host.tell(
          each -> each.submit(new Request(guests.get(at), venue.creation.id(), post, null), reply));
      venue.within(10_000, reply::hasCome);
      if (reply.refusals.isEmpty())
        times.add(requireNonNull(host.disk.events().placed(reply.event().id())).time());
      venue.pass(5_000);
    }
    assertThat(times).hasSizeGreaterThan(30).isSorted();
  }

  /** As a machine with no battery for its clock, which somebody sets once it is up. */
  @Test
  void aClockThatARebootHasSetBackCountsOnceItIsSetRight() {
    Peer gateway = cutOffGateway(0);
    gateway.skewMillis = -1_000 * HOUR;
    gateway.reboot();
    venue.pass(60_000);
    gateway.skewMillis = 0;
    venue.pass(60_000);

    assertRoamsInOrder(home, gateway, home);
  }

  @Test
  void soItDoesIfItIsSetRightInTwoSteps() {
    Peer gateway = cutOffGateway(0);
    gateway.skewMillis = -1_000 * HOUR;
    gateway.reboot();
    venue.pass(60_000);
    gateway.skewMillis = -9 * HOUR;
    venue.pass(60_000);
    gateway.skewMillis = 0;
    venue.pass(60_000);

    assertRoamsInOrder(home, gateway, home);
  }

  @Test
  void aSlowPhoneBesideAGatewayFollowsWhatItsOwnerSaidElsewhere() {
    Peer gateway = cutOffGateway(0);
    Peer phone = new Peer(venue, Device.enrol(badge, SigningKey.generate(venue.random)), -HOUR);
    venue.meet(gateway, phone);

    assertRoamsInOrder(home, phone, home);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFastPhoneThatHasOnlyTakenANameStillAsksTheTimeOfOtherPhones(boolean restarts) {
    Peer gateway = cutOffGateway(0);
    Peer carrier = venue.bystander("carrier");
    venue.meet(gateway, carrier);
    Peer fast = new Peer(venue, venue.enrol("fast", Role.ATTENDEE), HOUR);
    rename(fast);
    if (restarts) fast.restart();
    venue.meet(carrier, fast);
    fast.act(new Action.Join());
    venue.meet(carrier, fast);
    venue.meet(gateway, carrier);

    assertRoamsInOrder(gateway, home);
  }

  private RoomEvent rename(Peer phone) {
    Reply reply = new Reply();
    Action action = new Action.Rename("At " + venue.steadyMillis());
    phone.tell(each -> each.submit(new Request(phone.device, EventId.VENUE, action, null), reply));
    venue.within(10_000, reply::hasCome);
    return reply.event();
  }

  /** It has only just started, or has had nobody to ask, so it takes in what it overhears. */
  private void overhear(Peer victim, long millis) {
    hear(victim, venue.organiser.id(), new Item.TimeAnswer(home.device.id(), 0, millis));
  }

  private void hear(Peer victim, DeviceId from, Item item) {
    byte[] frame =
        new Frame(Frame.tagOf(victim.device.venue()), from, false, List.of(item)).encode();
    victim.tell(each -> each.heard(victim.radio, Link.EVERYONE, frame));
  }

  private Peer slowGatewayWithALead() {
    venue.pass(HOUR);
    Event recent = new Peer(venue, venue.organiser).post("On time");
    home.publish(recent);
    Peer gateway = new Peer(venue, venue.enrol("gateway", Role.GATEWAY), -1_000 * HOUR);
    gateway.timeline();
    gateway.publish(recent);
    return gateway;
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
    assertThat(timesOfPostsAt(hosts)).isSorted();
  }

  private void assertRoamsAnHourBack(Peer first, Peer second) {
    List<Long> times = timesOfPostsAt(first, second);
    assertThat(times.get(0) - times.get(1)).isBetween(HOUR - 30_000, HOUR);
  }

  private List<Long> timesOfPostsAt(Peer... hosts) {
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
    return times;
  }

  private Event ask(Peer host, Device author, Action action) {
    Reply reply = new Reply();
    host.tell(each -> each.submit(new Request(author, venue.creation.id(), action, null), reply));
    venue.within(10_000, reply::hasCome);
    return reply.event();
  }
}
