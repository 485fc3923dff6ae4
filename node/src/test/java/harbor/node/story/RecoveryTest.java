package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Replica;
import harbor.node.commit.Request;
import harbor.node.folder.LagFile.Lag;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a node may say, and sign, while it is getting its history back. */
class RecoveryTest {
  private final Conference venue = new Conference(7);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");

  @Test
  void aPhoneThatHasForkedStaysOnItsNewBranch() {
    MemoryStore backup = ana.disk.copy();
    ana.publish(anHourAhead());
    Event forgotten = ana.post("Forgotten, and ordered last");
    venue.meet(ana, ben);
    ana.loseOrderMarks();
    ana.restartWith(backup);
    Event fork = ana.post("Anew");
    venue.meet(ana, ben);

    Event next = ana.post("Next");

    assertThat(requireNonNull(ana.disk.events().placed(next.id())).previous()).isEqualTo(fork.id());
    assertThat(ana.timeline()).endsWith(forgotten, next);
  }

  @Test
  void whatAForkedPhoneSaysNextIsNotShownWithoutEitherBranch() {
    MemoryStore backup = ana.disk.copy();
    Event forgotten = ana.post("Forgotten");
    venue.meet(ana, ben);
    ana.restartWith(backup);
    Event fork = ana.post("Anew");
    Event unaware = ana.post("Still alone");
    Peer cy = venue.member("cy");
    venue.meet(ana, cy);
    venue.meet(ana, ben);

    Event next = ana.post("Next");
    Event last = ana.post("Last");
    cy.publish(next);
    cy.publish(last);

    assertThat(cy.timeline()).containsExactly(fork, unaware);
    cy.publish(forgotten);
    assertThat(cy.timeline()).containsExactly(forgotten, fork, unaware, next, last);
    assertThat(last.namedNeeds()).as("once is enough").isEmpty();
  }

  @Test
  void whereTheRoomsClockIsAheadAForkStillComesAfterWhatWasForgotten() {
    ana.publish(anHourAhead());
    MemoryStore backup = ana.disk.copy();
    for (int i = 0; i < 3; i++) ana.post("Forgotten " + i);
    venue.meet(ana, ben);

    ana.restartWith(backup);
    Event fork = ana.post("Anew");
    venue.meet(ana, ben);

    assertThat(ben.timeline()).hasSize(5).endsWith(fork);
  }

  @Test
  void twoEmptyPhonesDoNotConvinceEachOtherThatThereIsNoRoom() {
    ana.restartWith(new MemoryStore());
    ben.restartWith(new MemoryStore());
    venue.meet(ana, ben);

    assertThat(ana.ask(new Action.Post("Hello", null), null).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);
    assertThat(ben.ask(new Action.Join(), null).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
  }

  @Test
  void theStatusBearsOutARefusalForAMoment() {
    venue.air.hall(ana, ben);
    venue.pass(180_000);
    assertThat(ana.replica().status().catchingUp()).isFalse();

    Reply reply = new Reply();
    EventId unknownRoom = ben.post("No room").id();
    venue.pass(30_000);
    ana.tell(
        each -> each.submit(new Request(ana.device, unknownRoom, new Action.Join(), null), reply));
    venue.within(10_000, reply::hasCome);
    assertThat(reply.refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    assertThat(ana.replica().status().catchingUp()).isTrue();

    venue.pass(3_000);
    assertThat(ana.replica().status().catchingUp()).isFalse();
  }

  @Test
  void aPhoneGoesOnSayingThatItIsBehindAfterItsNeighbourHasLeft() {
    Event lacking = ben.post("Out of reach");
    venue.pass(5_000); // Its first frame is gone before anyone is near.
    venue.air.jam(item -> Air.reveals(item, lacking));
    Set<Peer> hall = venue.air.hall(ana, ben);
    venue.pass(120_000);

    hall.clear();
    venue.pass(90_000);
    assertThat(ana.holds(lacking)).isFalse();
    assertThat(ana.replica().status().catchingUp()).isTrue();

    venue.air.jam(item -> false);
    venue.meet(ana, ben);
    assertThat(ana.holds(lacking)).isTrue();
    assertThat(ana.replica().status().catchingUp()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewPhoneDoesNotMakeAWipedGatewayForgetWhatTheHomeServerHas(boolean restarts) {
    Peer gateway = venue.gateway("gateway");
    Peer home = cutOffAmidItsCatchUp(gateway, new MemoryStore());
    if (restarts) gateway.restart();
    int missing = home.held().size() - gateway.held().size();

    Peer newcomer = venue.bystander("newcomer");
    venue.air.hall(gateway, newcomer);
    venue.pass(600_000);
    newcomer.act(new Action.Join());
    for (int i = 0; i < missing; i++) newcomer.post("Later talk makes up for nothing");
    venue.pass(600_000);

    assertThat(gateway.replica().status().catchingUp()).isTrue();
    assertThat(gateway.replica().status().eventsMissing()).isGreaterThan(missing / 2);
    home.restart();
    venue.within(300_000, () -> !gateway.replica().status().catchingUp());
    assertThat(gateway.held()).containsAll(ben.held());
  }

  @Test
  void norOneWithAnOldStore() {
    Peer gateway = venue.gateway("gateway");
    cutOffAmidItsCatchUp(gateway, gateway.disk.copy());

    venue.air.hall(gateway, venue.bystander("newcomer"));
    venue.pass(1_200_000);

    assertThat(gateway.replica().status().catchingUp()).isTrue();
  }

  @Test
  void butAPhoneThatHasItAllEndsItsCatchUpWithoutTheInternet() {
    Peer gateway = venue.gateway("gateway");
    cutOffAmidItsCatchUp(gateway, new MemoryStore());

    venue.air.hall(gateway, ben);

    venue.within(600_000, () -> !gateway.replica().status().catchingUp());
    assertThat(gateway.held()).containsAll(ben.held());
  }

  @Test
  void evenIfOneEventIsByAFastClockAndTheGatewayRestartsAndTalkGoesOn() {
    Peer gateway = venue.gateway("gateway");
    ben.publish(new Peer(venue, venue.organiser, 36_000_000).post("From the future"));
    cutOffAmidItsCatchUp(gateway, new MemoryStore());
    gateway.restart();
    ben.post("Later");

    venue.air.hall(gateway, ben);

    venue.within(600_000, () -> !gateway.replica().status().catchingUp());
    assertThat(gateway.held()).containsAll(ben.held());
  }

  @Test
  void earlierTalkThatTheHomeServerNeverSawMakesUpForNothing() {
    Peer gateway = venue.gateway("gateway");
    Peer stranger = venue.bystander("stranger");
    List.of(venue.organiser.enrolment(), venue.creation).forEach(stranger::publish);
    venue.pass(20_000);
    stranger.act(new Action.Join());
    for (int i = 0; i < 400; i++) stranger.post("Elsewhere");
    Peer home = cutOffAmidItsCatchUp(gateway, new MemoryStore());

    venue.air.hall(gateway, stranger);
    venue.pass(1_200_000);

    assertThat(gateway.held()).containsAll(stranger.held());
    assertThat(gateway.replica().status().catchingUp()).isTrue();
    home.restart();
    venue.within(300_000, () -> !gateway.replica().status().catchingUp());
    assertThat(gateway.held()).containsAll(ben.held());
  }

  @Test
  void aBanWaitsForTheHomeServerBesideANewPhoneAsLongAsItDoesAlone() {
    Peer moderator = new Peer(venue, venue.organiser);
    cutOffAmidItsCatchUp(moderator, new MemoryStore());

    venue.air.hall(moderator, venue.bystander("newcomer"));
    venue.pass(600_000);
    assertThat(banBen(moderator).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);

    venue.pass(600_000);
    assertThat(banBen(moderator).refusals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayThatLostItsKeysTooGoesOnSayingThatItIsBehind(boolean restarts) {
    Peer home = homeWithBensTalk();
    Peer gateway = venue.gateway("gateway");
    cutOffAmidItsFirstCatchUp(gateway, home);
    if (restarts) gateway.restart();

    venue.pass(1_200_000);

    assertThat(gateway.replica().status().catchingUp()).isTrue();
    home.restart();
    venue.within(300_000, () -> !gateway.replica().status().catchingUp());
    assertThat(gateway.held()).containsAll(ben.held());
  }

  @Test
  void aBanOnANewPhoneWaitsAQuarterOfAnHourForWhatTheHomeServerCounted() {
    Peer home = homeWithBensTalk();
    Peer host = new Peer(venue, venue.organiser);
    cutOffAmidItsFirstCatchUp(host, home);
    host.publish(ben.device.enrolment());
    Action ban = new Action.Ban(ben.device.user());

    venue.pass(600_000);
    assertThat(ask(host, venue.organiser, ban).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);

    venue.pass(360_000);
    assertThat(ask(host, venue.organiser, ban).refusals).isEmpty();
  }

  @Test
  void aNewGatewayIsBehindEvenIfItsCatchUpBeganBeforeAnyCount() {
    Peer home = homeWithBensTalk();
    Peer gateway = venue.gateway("gateway");
    venue.internet.jam(item -> item instanceof Item.Summary);
    cutOffAmidItsFirstCatchUp(gateway, home);

    venue.pass(1_200_000);

    assertThat(gateway.replica().status().catchingUp()).isTrue();
    venue.internet.jam(item -> false);
    home.restart();
    venue.within(300_000, () -> !gateway.replica().status().catchingUp());
    assertThat(gateway.held()).containsAll(ben.held());
  }

  @Test
  void butOneThatWasSetUpOfflineDoesNotWaitForItsOwnUpload() {
    Peer home = venue.home();
    Peer gateway = venue.gateway("gateway");
    Device guest = guestWhoTalksOffline(gateway, 300);
    venue.internet.throttle(gateway, 16_000);
    venue.internet.connect(gateway);
    // Any guest may have to wait a minute at a node that has not met another before.
    venue.pass(65_000);

    assertThat(ask(gateway, venue.organiser, new Action.Ban(guest.user())).refusals).isEmpty();
    assertThat(home.held()).as("still uploading").hasSizeBetween(5, 250);
  }

  @ParameterizedTest
  @CsvSource({"true, -600000, 0", "true, 0, 600000", "false, -600000, 0", "false, 0, 600000"})
  void aBanFromAnOldStoreKeepsWhatSheHadSeenWhateverTheClocksSay(
      boolean isPlainlyOld, long herSkewMillis, long hisSkewMillis) {
    Peer moderator = new Peer(venue, venue.organiser, herSkewMillis);
    Peer cy = new Peer(venue, venue.enrol("cy", Role.ATTENDEE), hisSkewMillis);
    cy.act(new Action.Join());
    venue.meet(moderator, cy);
    MemoryStore backup = moderator.disk.copy();
    Runnable rollBack = moderator.snapshot();
    Random noise = new Random(1);
    for (int i = 0; i < 400; i++) cy.post(new BigInteger(6_000, noise).toString(36));
    venue.meet(moderator, cy);
    venue.air.hall(moderator, cy);
    if (isPlainlyOld) moderator.restartProcessWith(backup);
    else rollBack.run();

    Action ban = new Action.Ban(cy.device.user());
    venue.within(300_000, () -> !moderator.ask(ban, null).confirmations.isEmpty());
    venue.awaitAgreement(moderator, cy);
    assertThat(cy.timeline()).hasSize(400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatIsBackInTouchIsNotLevelBeforeItHasCompared(boolean slept) {
    Peer home = homeWithBensTalk();
    Peer desk = venue.gateway("desk");
    venue.internet.connect(desk);
    venue.pass(300_000);
    assertThat(Lag.of(desk.replica())).isEqualTo(Lag.LEVEL);
    Event missed = ben.post("Said meanwhile");
    home.switchOff();
    venue.internet.stall();
    if (slept) desk.freezeFor(300_000);
    else venue.pass(300_000);
    home.restart();
    home.publish(missed);

    for (int millis = 0; millis < 300_000 && !desk.holds(missed); millis += 10) {
      assertThat(Lag.of(desk.replica())).isNotEqualTo(Lag.LEVEL);
      venue.pass(10);
    }

    venue.within(60_000, () -> Lag.of(desk.replica()) == Lag.LEVEL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayThatIsAheadAndAlsoBehindWaitsWhenItsLineFails(boolean restartsAtOnce) {
    Peer home = homeWithBensTalk();
    Peer gateway = venue.gateway("gateway");
    guestWhoTalksOffline(gateway, 500);
    int own = gateway.held().size();
    venue.internet.connect(gateway);
    while (gateway.held().size() < own + 20) venue.pass(1);
    home.switchOff();
    venue.internet.stall();
    venue.pass(1_000);
    if (restartsAtOnce) gateway.restart();

    venue.pass(300_000);

    assertThat(gateway.held()).hasSizeLessThan(own + 200);
    assertThat(gateway.replica().status().catchingUp()).isTrue();
    assertThat(ask(gateway, venue.organiser, new Action.SetJoinRule(JoinRule.INVITE)).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);
  }

  private Device guestWhoTalksOffline(Peer gateway, int count) {
    Device guest = venue.enrol("guest", Role.ATTENDEE);
    gateway.publish(guest.enrolment());
    venue.pass(15_000);
    ask(gateway, guest, new Action.Join());
    Random noise = new Random(1);
    for (int i = 0; i < count; i++)
      ask(gateway, guest, new Action.Post(new BigInteger(6_000, noise).toString(36), null));
    return guest;
  }

  private Peer homeWithBensTalk() {
    Peer home = venue.home();
    for (int i = 0; i < 300; i++) ben.post(i + "x".repeat(1_000));
    venue.meet(home, ben);
    return home;
  }

  private void cutOffAmidItsFirstCatchUp(Peer peer, Peer home) {
    venue.internet.connect(peer);
    while (peer.held().size() < 20) venue.pass(1);
    home.switchOff();
    venue.internet.stall();
    venue.pass(1_000);
    assertThat(peer.held()).hasSizeLessThan(200);
  }

  /** Returns the home server, which is off. Ben holds all that it does. */
  private Peer cutOffAmidItsCatchUp(Peer peer, MemoryStore disk) {
    Peer home = venue.home();
    for (int i = 0; i < 300; i++) ben.post(i + "x".repeat(1_000));
    venue.internet.connect(peer);
    Set<Peer> hall = venue.air.hall(peer, ben);
    venue.pass(600_000);
    hall.clear();
    assertThat(home.held()).isEqualTo(ben.held()).isEqualTo(peer.held());

    venue.internet.stall();
    peer.restartWith(disk);
    while (peer.held().size() < 20) venue.pass(1);
    home.switchOff();
    venue.internet.stall();
    venue.pass(1_000);
    assertThat(peer.held()).hasSizeLessThan(200);
    return home;
  }

  @Test
  void aWipedModeratorsBanWaitsForWhatSheHadSeen() {
    Event seen = ben.post("Seen before the wipe");
    Peer moderator = wipedModeratorWhoCannotGet(seen);
    assertThat(banBen(moderator).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);

    venue.air.jam(item -> false);
    venue.awaitAgreement(moderator, ben);
    Event ban = banBen(moderator).event();

    venue.within(60_000, () -> ben.holds(ban));
    assertThat(ben.timeline()).containsExactly(seen);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aModeratorWhoLostNothingBansThoughANeighbourIsAhead(boolean restarts) {
    Peer moderator = new Peer(venue, venue.organiser);
    Set<Peer> hall = venue.air.hall(moderator, ben);
    venue.awaitAgreement(moderator, ben);
    venue.pass(15_000);
    hall.remove(moderator);
    if (restarts) moderator.restart();
    venue.pass(1_000);
    Event late = ben.post("Fetched on her return");
    Event lacking = ben.post("Only ever spoken of");
    venue.pass(20_000);
    venue.air.jam(item -> Air.reveals(item, lacking));
    hall.add(moderator);
    venue.within(120_000, () -> moderator.holds(late));

    assertThat(banBen(moderator).confirmations).hasSize(1);
  }

  @Test
  void aBanFromAnOldDiskThatShowsNoSignOfItKeepsWhatSheHadSeen() {
    Peer moderator = new Peer(venue, venue.organiser);
    venue.meet(moderator, ben);
    MemoryStore backup = moderator.disk.copy();
    for (int i = 0; i < 200; i++) ben.post("Seen after the backup " + i);
    venue.meet(moderator, ben);
    venue.air.hall(moderator, ben);
    moderator.restartWith(backup);

    venue.within(120_000, () -> !banBen(moderator).confirmations.isEmpty());
    venue.awaitAgreement(moderator, ben);
    assertThat(ben.timeline()).hasSize(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneFromAStoreThatWasPutBackWhileTheMachineRan(boolean restartsAgain) {
    Peer moderator = new Peer(venue, venue.organiser);
    venue.meet(moderator, ben);
    MemoryStore backup = moderator.disk.copy();
    Random noise = new Random(1);
    for (int i = 0; i < 200; i++) ben.post(new BigInteger(6_000, noise).toString(36));
    venue.meet(moderator, ben);
    moderator.restartProcessWith(backup);
    if (restartsAgain) moderator.restart();
    venue.pass(60_000);
    venue.air.hall(moderator, ben);
    int held = moderator.held().size();
    venue.within(30_000, () -> moderator.held().size() > held);

    venue.within(120_000, () -> !banBen(moderator).confirmations.isEmpty());
    venue.awaitAgreement(moderator, ben);
    assertThat(ben.timeline()).hasSize(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 300})
  void evenIfTheBanIsAskedForBeforeAnyOfItHasComeBack(int secondsAlone) {
    Peer moderator = new Peer(venue, venue.organiser);
    venue.meet(moderator, ben);
    MemoryStore backup = moderator.disk.copy();
    for (int i = 0; i < 20; i++) ben.post("Seen " + i);
    venue.meet(moderator, ben);
    moderator.restartProcessWith(backup);
    venue.pass(secondsAlone * 1_000L);
    venue.air.hall(moderator, ben);
    if (secondsAlone > 60)
      venue.within(30_000, () -> moderator.replica().status().neighbours() > 0);

    venue.within(120_000, () -> !banBen(moderator).confirmations.isEmpty());
    venue.awaitAgreement(moderator, ben);
    assertThat(ben.timeline()).hasSize(20);
  }

  @Test
  void orIfNoneOfItComesForHalfAMinute() {
    Peer moderator = new Peer(venue, venue.organiser);
    venue.meet(moderator, ben);
    MemoryStore backup = moderator.disk.copy();
    for (int i = 0; i < 20; i++) ben.post("Seen " + i);
    venue.meet(moderator, ben);
    moderator.restartProcessWith(backup);
    venue.air.jam(
        item ->
            item instanceof Item.Slice || item instanceof Item.Share || item instanceof Item.Mix);
    venue.after(35_000, () -> venue.air.jam(item -> false));
    venue.air.hall(moderator, ben);

    venue.within(120_000, () -> !banBen(moderator).confirmations.isEmpty());
    venue.awaitAgreement(moderator, ben);
    assertThat(ben.timeline()).hasSize(20);
  }

  @Test
  void evenIfHerWholePhoneWasPutBackFromAnImage() {
    banFromAnImageWhoseCatchUpBeginsAfter(35_000);
  }

  @Test
  @ExpectedToFail(
      value = "pr2: a neighbour who gives nothing for a minute may be a liar",
      withExceptions = AssertionError.class)
  void howeverLateItsCatchUpBegins() {
    banFromAnImageWhoseCatchUpBeginsAfter(100_000);
  }

  @Test
  @ExpectedToFail(
      value = "pr2: only the first start after a boot doubts the disk",
      withExceptions = AssertionError.class)
  void evenIfTheAppStartsAgainAfterThatBoot() {
    banFromAnImageWhoseCatchUpBeginsAfter(
        35_000,
        moderator -> {
          venue.pass(3_000);
          moderator.restart();
        });
  }

  private void banFromAnImageWhoseCatchUpBeginsAfter(long millis) {
    banFromAnImageWhoseCatchUpBeginsAfter(millis, moderator -> {});
  }

  private void banFromAnImageWhoseCatchUpBeginsAfter(long millis, Consumer<Peer> afterTheBoot) {
    Peer moderator = new Peer(venue, venue.organiser);
    venue.meet(moderator, ben);
    Runnable rollBack = moderator.snapshot();
    for (int i = 0; i < 20; i++) ben.post("Seen " + i);
    venue.meet(moderator, ben);
    rollBack.run();
    moderator.reboot();
    afterTheBoot.accept(moderator);
    venue.air.jam(
        item ->
            item instanceof Item.Slice || item instanceof Item.Share || item instanceof Item.Mix);
    venue.after(millis, () -> venue.air.jam(item -> false));
    venue.air.hall(moderator, ben);

    venue.within(300_000, () -> !banBen(moderator).confirmations.isEmpty());
    venue.awaitAgreement(moderator, ben);
    assertThat(ben.timeline()).hasSize(20);
  }

  @Test
  void aNodeThatHasNeverMetAnyoneBansAtOnceAfterARestart() {
    Peer moderator = new Peer(venue, venue.organiser);
    moderator.publish(ben.device.enrolment());
    venue.pass(15_000);
    moderator.restart();
    venue.pass(15_000);

    assertThat(banBen(moderator).confirmations).hasSize(1);
  }

  /** The marks go back with the store, as they do in a folder that was set aside and renamed. */
  @Test
  void aBanFromASnapshotThatWasRolledBackKeepsWhatSheHadSeen() {
    Peer moderator = new Peer(venue, venue.organiser);
    venue.meet(moderator, ben);
    Runnable rollBack = moderator.snapshot();
    Random noise = new Random(1);
    for (int i = 0; i < 200; i++) ben.post(new BigInteger(6_000, noise).toString(36));
    venue.meet(moderator, ben);
    venue.air.hall(moderator, ben);
    rollBack.run();

    venue.within(120_000, () -> !banBen(moderator).confirmations.isEmpty());
    venue.awaitAgreement(moderator, ben);
    assertThat(ben.timeline()).hasSize(200);
  }

  /** It may have started from a snapshot, so it waits, but not without end. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aModeratorWhoRestartedBansWithinTheBoundThoughOlderEventsKeepComing(boolean reboots) {
    Peer moderator = new Peer(venue, venue.organiser);
    venue.meet(moderator, ben);
    Random noise = new Random(1);
    for (int i = 0; i < 2_500; i++) ben.post(new BigInteger(6_000, noise).toString(36));
    venue.pass(1_000);
    venue.air.hall(moderator, ben);
    if (reboots) moderator.reboot();
    else moderator.restart();
    venue.pass(60_000);
    assertThat(banBen(moderator).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);

    venue.pass(100_000);

    assertThat(banBen(moderator).confirmations).hasSize(1);
    assertThat(moderator.held().size()).as("still far behind").isLessThan(2_400);
  }

  @Test
  void anEventThatNeverComesHoldsUpABanForAMinuteOnly() {
    Peer moderator = wipedModeratorWhoCannotGet(ben.post("Only ever spoken of"));

    venue.pass(61_000);

    assertThat(banBen(moderator).confirmations).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterCatchUpRenewsTheWaitForAnEventOnlyIfItsHolderIsStillThere(boolean holderStays) {
    Peer cy = venue.member("cy");
    venue.meet(cy, ben);
    venue.meet(ana, ben);
    Event unrelated = cy.post("Brought in later");
    Peer moderator = wipedModeratorWhoCannotGet(ben.post("Only ever spoken of"));
    Set<Peer> hall = venue.air.hall(moderator, ana);
    if (!holderStays) ben.switchOff();
    venue.pass(75_000);

    hall.add(cy);
    venue.within(30_000, () -> moderator.holds(unrelated));
    venue.pass(3_000);

    assertThat(moderator.replica().status().catchingUp()).as("the gap is still known").isTrue();
    assertThat(banBen(moderator).confirmations).hasSize(holderStays ? 0 : 1);
  }

  @Test
  void aNeighbourThatSeemsGoneForAMomentDoesNotRenewTheWait() {
    venue.meet(ana, ben);
    Peer moderator = wipedModeratorWhoCannotGet(ben.post("Only ever spoken of"));
    Set<Peer> hall = venue.air.hall(moderator, ana);
    ben.switchOff();
    venue.pass(45_000);

    // Just long enough for her to count as no company.
    hall.remove(ana);
    venue.pass(15_000);
    hall.add(ana);
    venue.pass(15_000);

    assertThat(banBen(moderator).confirmations).hasSize(1);
  }

  @Test
  void aRestoredPhoneNeverPassesOffItsOldDiskAsWhole() {
    venue.air.hall(ana, ben);
    venue.awaitAgreement(ana, ben);
    MemoryStore backup = ana.disk.copy();
    Event lost = ben.post("After the backup");
    venue.pass(120_000);

    // Nothing tells her of the gap, but nothing shows that there is none.
    venue.air.jam(item -> item instanceof Item.Summary || item instanceof Item.Reply);
    ana.restartWith(backup);
    venue.pass(90_000);
    assertThat(ana.holds(lost)).isFalse();
    assertThat(ana.replica().status().catchingUp()).isTrue();

    venue.air.jam(item -> false);
    venue.within(60_000, () -> !ana.replica().status().catchingUp());
    assertThat(ana.holds(lost)).isTrue();
  }

  @Test
  void aWipedPhoneIsNotConvincedByANeighbourWhoLacksAsMuch() {
    Peer cy = venue.member("cy");
    venue.meet(ana, ben, cy);
    Event known = ben.post("Only Ben still has this");
    venue.pass(60_000);

    ana.restartWith(new MemoryStore());
    Set<Peer> hall = venue.air.hall(ana, cy);
    venue.awaitAgreement(ana, cy);
    venue.pass(12_000);
    assertThat(ana.replica().status().catchingUp()).isTrue();

    hall.add(ben);
    venue.within(120_000, () -> !ana.replica().status().catchingUp());
    assertThat(ana.holds(known)).isTrue();
  }

  @Test
  void aWipedPhoneThatHasSpokenAgainIsNotRefusedAfterAFreeze() {
    ana.post("Before");
    venue.meet(ana, ben);
    ana.restartWith(new MemoryStore());
    venue.air.jam(item -> item instanceof Item.Recalled);
    venue.air.hall(ana, ben);
    venue.within(60_000, () -> ana.ask(new Action.Post("Again", null), "t1").refusals.isEmpty());

    ana.freezeFor(200_000);

    assertThat(ana.ask(new Action.Post("Awake", null), null).refusals).isEmpty();
  }

  @Test
  void norAfterARestart() {
    ana.post("Before");
    venue.meet(ana, ben);
    Event lacking = ben.post("Only ever spoken of");
    venue.pass(10_000);
    ana.restartWith(new MemoryStore());
    venue.air.jam(item -> Air.reveals(item, lacking));
    Set<Peer> hall = venue.air.hall(ana, ben);
    venue.within(60_000, () -> ana.ask(new Action.Post("Again", null), "t1").refusals.isEmpty());
    venue.pass(2_000);
    hall.clear();

    ana.reboot();

    assertThat(ana.ask(new Action.Post("Up again", null), null).refusals).isEmpty();
  }

  @Test
  void norAfterACrashJustAsItsMessageIsConfirmed() {
    ana.post("Before");
    venue.meet(ana, ben);
    Event lacking = ben.post("Only ever spoken of");
    venue.pass(10_000);
    ana.restartWith(new MemoryStore());
    venue.air.jam(item -> Air.reveals(item, lacking));
    Set<Peer> hall = venue.air.hall(ana, ben);
    venue.within(60_000, () -> ana.ask(new Action.Post("Again", null), "t1").refusals.isEmpty());
    hall.clear();

    ana.reboot();

    assertThat(ana.ask(new Action.Post("Up again", null), null).refusals).isEmpty();
  }

  @Test
  void aRestoredHostThatIsAloneHasANewGuestWaitAsItsOwnUserDoes() {
    Peer host = venue.gateway("gateway");
    MemoryStore backup = host.disk.copy();
    Replica.noteRestore(backup);
    host.loseOrderMarks();
    host.restartWith(backup);
    Device guest = venue.enrol("guest", Role.ATTENDEE);
    host.tell(each -> each.host(guest.enrolment(), refusal -> assertThat(refusal).isNull()));
    assertThat(ask(host, guest, new Action.Join()).refusals).hasSize(1);

    venue.pass(60_000);

    assertThat(ask(host, guest, new Action.Join()).refusals).isEmpty();
  }

  @Test
  void theGuestOfAWipedHostWhoHasSpokenIsNotRefusedAfterAFreeze() {
    Peer host = venue.gateway("gateway");
    venue.meet(host, ben);
    Device guest = venue.enrol("guest", Role.ATTENDEE);
    host.restartWith(new MemoryStore());
    venue.air.hall(host, ben);
    host.tell(each -> each.host(guest.enrolment(), refusal -> assertThat(refusal).isNull()));
    venue.within(60_000, () -> host.held().containsAll(ben.held()));
    venue.within(60_000, () -> ask(host, guest, new Action.Join()).refusals.isEmpty());
    assertThat(host.replica().note("recovering")).isNotNull();

    host.freezeFor(200_000);

    for (int i = 0; i < 30; i++) {
      assertThat(ask(host, guest, new Action.Post("Awake", null)).refusals).isEmpty();
      venue.pass(1_000);
    }
  }

  @Test
  void aWipedPhoneThatIsBrieflyCutOffHalfWayDoesNotFork() {
    RoomEvent last = ana.post("Last");
    venue.meet(ana, ben);
    ana.restartWith(new MemoryStore());
    venue.pass(60_000);

    venue.air.jam(item -> Air.reveals(item, last));
    Set<Peer> hall = venue.air.hall(ana, ben);
    venue.within(120_000, () -> ana.held().size() == ben.held().size() - 1);
    hall.clear();
    venue.pass(40_000);
    assertThat(ana.ask(new Action.Post("Too soon", null), null).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);

    venue.air.jam(item -> false);
    venue.meet(ana, ben);
    assertThat(ana.post("Next").sequence()).isEqualTo(last.sequence() + 1);
  }

  /** By the second of these, the first neighbour has convinced her that she is whole. */
  @ParameterizedTest
  @ValueSource(ints = {12_000, 120_000})
  void aWipedPhoneThatFirstMetAnIgnorantNeighbourDoesNotFork(int millisTogether) {
    Peer cy = venue.bystander("cy");
    RoomEvent first = ana.post("First");
    RoomEvent last = ana.post("Last");
    venue.meet(ana, ben);
    ana.restartWith(new MemoryStore());
    Set<Peer> hall = venue.air.hall(ana, cy);
    venue.pass(millisTogether);
    hall.clear();

    venue.air.jam(item -> Air.reveals(item, last));
    venue.air.hall(ana, ben);
    venue.within(120_000, () -> ana.held().size() >= ben.held().size() - 1 && ana.holds(first));
    venue.pass(20_000);
    assertThat(ana.ask(new Action.Post("Too soon", null), null).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);

    venue.air.jam(item -> false);
    venue.within(120_000, () -> ana.holds(last));
    venue.pass(10_000);
    assertThat(ana.post("Next").sequence()).isEqualTo(last.sequence() + 1);
  }

  @Test
  void aWipedPhoneThatLeftAnIgnorantNeighbourHalfWayDoesNotFork() {
    Peer cy = venue.bystander("cy");
    RoomEvent first = ana.post("First");
    RoomEvent last = ana.post("Last");
    venue.meet(ana, ben);
    ana.restartWith(new MemoryStore());
    venue.air.jam(item -> item instanceof Item.Want || item instanceof Item.Get);
    Set<Peer> hall = venue.air.hall(ana, cy);
    venue.pass(30_000);
    hall.clear();

    venue.air.jam(item -> Air.reveals(item, last));
    venue.air.hall(ana, ben);
    venue.within(120_000, () -> ana.holds(first));
    venue.pass(20_000);
    assertThat(ana.ask(new Action.Post("Too soon", null), null).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);
  }

  @Test
  void aWipedModeratorWhoIsCutOffHalfWayDoesNotBan() {
    Peer moderator = wipedModeratorWhoCannotGet(ben.post("Seen before the wipe"));
    ben.switchOff();
    venue.pass(600_000);

    assertThat(banBen(moderator).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
  }

  private Peer wipedModeratorWhoCannotGet(Event event) {
    Peer moderator = new Peer(venue, venue.organiser);
    venue.meet(moderator, ben);
    int heldByBen = ben.held().size();
    venue.air.jam(item -> Air.reveals(item, event));
    venue.air.hall(moderator, ben);
    moderator.restartWith(new MemoryStore());
    venue.within(120_000, () -> moderator.held().size() == heldByBen - 1);
    return moderator;
  }

  private Reply ask(Peer host, Device author, Action action) {
    Reply reply = new Reply();
    host.tell(each -> each.submit(new Request(author, venue.creation.id(), action, null), reply));
    venue.within(10_000, reply::hasCome);
    return reply;
  }

  private Reply banBen(Peer moderator) {
    return moderator.ask(new Action.Ban(ben.device.user()), null);
  }

  private Event anHourAhead() {
    return venue.organisersMessage("From a fast clock", venue.wallMillis() + 3_600_000, 0);
  }
}
