package harbor.node.story;

import static harbor.node.store.Delivery.REACHED_HOME;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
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
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.CutBuilder;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a gateway or home server restores by itself, and what it leaves withdrawn. */
class KeepTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(5);
  private final RawEvents raw = new RawEvents(venue.creation.id());
  private final Peer home = venue.home();
  private final Peer gateway = venue.gateway("gateway");
  private final Peer olga = new Peer(venue, venue.organiser);
  private final Peer ana = venue.member("ana");

  enum Loss {
    KICK_FROM_A_CLOSED_ROOM,
    DEMOTION,
    BAN,
    LOST_BADGE
  }

  @ParameterizedTest
  @EnumSource
  void whatAGatewayHadBeforeTheActStaysAndWhatCameAfterwardsDoesNot(Loss loss) {
    split();
    Event before = sayAt(gateway, "Before");
    takeAnasRight(loss);
    sayAt(gateway, "After");

    heal();

    for (Peer each : List.of(home, gateway, olga))
      assertThat(each.timeline()).containsExactly(before);
    assertThat(keeps()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void soItIsAcrossRestartsAndAFullDisk(boolean crashesAtTheAct, boolean isFull) {
    split();
    Event before = sayAt(gateway, "Before");
    gateway.reboot();
    venue.pass(MINUTE);
    Event kick = takeAnasRight(Loss.KICK_FROM_A_CLOSED_ROOM);
    sayAt(gateway, "After");
    gateway.restart();
    if (crashesAtTheAct) {
      // It is still holding its sends, so it can only note what it owes.
      gateway.publish(kick);
      gateway.restart();
    }
    gateway.disk.setFull(isFull);
    venue.internet.connect(gateway);
    venue.pass(MINUTE);
    gateway.disk.setFull(false);

    venue.pass(3 * MINUTE);

    assertThat(home.timeline()).containsExactly(before);
  }

  @ParameterizedTest
  @CsvSource({"3600000, 0", "-3600000, 0", "0, 3600000", "0, -3600000"})
  void andWhateverTheClocksOfTheAuthorAndTheModeratorSay(long anasSkew, long olgasSkew) {
    ana.skewMillis = anasSkew;
    olga.skewMillis = olgasSkew;
    split();
    Event before = sayAt(gateway, "Before");
    takeAnasRight(Loss.DEMOTION);
    sayAt(gateway, "After");

    heal();

    assertThat(home.timeline()).containsExactly(before);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_600_000, -3_600_000})
  void orAGatewayThatStartedOfflineWithAWrongClock(long skewMillis) {
    split();
    gateway.switchOff();
    gateway.skewMillis = skewMillis;
    gateway.loseOrderMarks();
    gateway.reboot();
    venue.pass(MINUTE);
    Event before = sayAt(gateway, "Before");
    // A time that is told over a line is right only to within a second.
    venue.pass(1_000);
    takeAnasRight(Loss.DEMOTION);
    venue.pass(1_000);
    sayAt(gateway, "After");

    heal();

    assertThat(home.timeline()).containsExactly(before);
  }

  @ParameterizedTest
  @CsvSource({"600000, false", "-600000, false", "600000, true", "-600000, true"})
  void orThatStartedOnceMoreBeforeItLearntTheTime(long skewMillis, boolean reboots) {
    rebootTheGatewayWith(skewMillis);
    Event before = sayAt(gateway, "Before");
    venue.pass(10_000);
    takeAnasRight(Loss.BAN);
    venue.pass(10_000);
    sayAt(gateway, "After");
    if (reboots) gateway.reboot();
    else gateway.restart();
    venue.pass(MINUTE);

    heal();

    assertThat(home.timeline()).containsExactly(before);
  }

  @Test
  void aSlowClockThatARebootSetRightRestoresNothingFromAfterABan() {
    rebootTheGatewayWith(-10 * MINUTE);
    takeAnasRight(Loss.BAN);
    venue.pass(10_000);
    sayAt(gateway, "After");
    gateway.skewMillis = 0;
    gateway.reboot();

    heal();

    assertThat(home.timeline()).isEmpty();
  }

  @Test
  void aClockThatWentFastOnlyAtTheSecondRebootMovesNothingFromBeforeIt() {
    rebootTheGatewayWith(0);
    Event before = sayAt(gateway, "Before");
    venue.pass(10_000);
    takeAnasRight(Loss.BAN);
    venue.pass(10_000);
    sayAt(gateway, "After");
    gateway.skewMillis = 10 * MINUTE;
    gateway.reboot();
    venue.pass(MINUTE);

    heal();

    assertThat(home.timeline()).containsExactly(before);
  }

  @ParameterizedTest
  @ValueSource(longs = {600_000, -600_000})
  void aBanThatComesBeforeTheTimeIsJudgedAgainWithIt(long skewMillis) {
    rebootTheGatewayWith(skewMillis);
    Event before = sayAt(gateway, "Before");
    venue.pass(10_000);
    Event ban = takeAnasRight(Loss.BAN);
    venue.pass(10_000);
    sayAt(gateway, "After");
    gateway.publish(ban);
    venue.pass(3 * MINUTE);

    heal();

    assertThat(home.timeline()).containsExactly(before);
  }

  private void rebootTheGatewayWith(long skewMillis) {
    split();
    gateway.switchOff();
    gateway.skewMillis = skewMillis;
    gateway.reboot();
    venue.pass(MINUTE);
  }

  @Test
  void noServerVouchesForTalkThatItDidNotHaveInTime() {
    split();
    Event unseen = ana.post("Only on her phone");
    takeAnasRight(Loss.DEMOTION);
    gateway.publish(unseen);

    heal();

    assertThat(home.timeline()).isEmpty();
    assertThat(keeps()).isEmpty();
  }

  @Test
  void anUnbanDoesNotPublishWhatWasWrittenDuringTheBan() {
    split();
    Event said = sayAt(gateway, "Before");
    olga.act(new Action.Ban(ana.device.user()));
    sayAt(gateway, "Abuse");
    heal();
    assertThat(home.timeline()).containsExactly(said);

    olga.act(new Action.Unban(ana.device.user(), ""));
    venue.pass(2 * MINUTE);

    for (Peer each : List.of(home, gateway, olga))
      assertThat(each.timeline()).containsExactly(said);
  }

  @Test
  void talkThatComesAfterAnUnbanIsShown() {
    split();
    olga.act(new Action.Ban(ana.device.user()));
    olga.act(new Action.Unban(ana.device.user(), ""));
    Event said = ana.post("Said while nobody is banned");

    venue.internet.connect(ana);

    venue.within(MINUTE, () -> olga.shows(said));
  }

  @Test
  void aLostPhoneThatKnowsOfItsRevocationStillBringsItsEarlierTalkToAHall() {
    split();
    Event said = ana.post("Only on her phone");
    venue.pass(MINUTE);
    Event revocation = takeAnasRight(Loss.LOST_BADGE);
    for (Peer each : List.of(ana, gateway)) each.publish(revocation);
    venue.pass(10 * MINUTE);
    ana.restart();

    venue.air.hall(ana, gateway);

    venue.within(2 * MINUTE, () -> foldedAt(gateway).contains(said));
  }

  @Test
  @ExpectedToFail(value = "KC12: it waits for a moderator", withExceptions = AssertionError.class)
  void aReactionFromBeforeAMuteCountsThoughNoServerHadIt() {
    Event question = ana.post("Tea?");
    split();
    Event vote = ana.act(new Action.React(question.id(), "+"));
    venue.pass(MINUTE);
    takeAnasRight(Loss.DEMOTION);
    venue.pass(MINUTE);

    home.publish(vote);

    assertThat(home.replica().history().verdict(placedAtHome(vote))).isEqualTo(Verdict.ACCEPTED);
  }

  @Test
  void aStolenBadgesRevocationIsNotSoftened() {
    split();
    sayAt(gateway, "Before");
    revokeAna(Revocation.Reason.STOLEN);

    heal();

    assertThat(home.timeline()).isEmpty();
  }

  @Test
  void aGuestsTalkOutlastsTheBanOfWhoeverInvitedHer() {
    Peer ben = venue.member("ben");
    venue.meet(olga, ben);
    olga.act(new Action.SetPower(PowerLevels.USUAL.with(ben.device.user(), 50)));
    olga.act(new Action.SetJoinRule(JoinRule.INVITE));
    split();
    Peer cy = venue.bystander("cy");
    venue.meet(gateway, ben, cy);
    ben.act(new Action.Invite(cy.device.user()));
    venue.meet(gateway, ben, cy);
    cy.act(new Action.Join());
    Event said = cy.post("Thank you");
    venue.meet(gateway, cy);
    olga.actIn(EventId.VENUE, new Action.Ban(ben.device.user()));

    heal();

    assertThat(home.timeline()).containsExactly(said);
  }

  @Test
  void aRestoredMessageDoesNotOutliveItsAuthorsDeletion() {
    split();
    Event said = sayAt(gateway, "Before");
    takeAnasRight(Loss.KICK_FROM_A_CLOSED_ROOM);
    Event deletion = ana.act(new Action.Redact(said.id()));
    heal();

    gateway.publish(deletion);
    venue.pass(2 * MINUTE);

    assertThat(isDeleted(home, said)).isTrue();
  }

  @Test
  void aDeletionAfterAKickOutlastsARevocationThatHadNotSeenIt() {
    Event said = ana.post("Regretted");
    split();
    takeAnasRight(Loss.KICK_FROM_A_CLOSED_ROOM);
    venue.pass(MINUTE);
    gateway.publish(ana.act(new Action.Redact(said.id())));
    venue.pass(MINUTE);
    takeAnasRight(Loss.LOST_BADGE);

    heal();

    assertThat(isDeleted(home, said)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "KICK_FROM_A_CLOSED_ROOM, true, true",
    "KICK_FROM_A_CLOSED_ROOM, false, true",
    "BAN, true, true",
    "BAN, false, true",
    "LOST_BADGE, true, false",
    "LOST_BADGE, false, false"
  })
  void aDeletionOfWhatTheCutKeepsCountsUnlessAFinderMayHaveMadeIt(
      Loss loss, boolean comesBeforeTheAct, boolean isDeleted) {
    Event said = ana.post("Regretted");
    split();
    takeAnasRight(loss);
    venue.pass(MINUTE);
    Event deletion = ana.act(new Action.Redact(said.id()));
    if (comesBeforeTheAct) gateway.publish(deletion);
    heal();

    gateway.publish(deletion);
    Event after = sayAt(gateway, "After");
    venue.pass(2 * MINUTE);

    History history = home.replica().history();
    assertThat(isDeleted(home, said)).isEqualTo(isDeleted);
    assertThat(history.verdict(placedAtHome(after)).isAccepted()).isFalse();
  }

  @Test
  void whatTheHomeServerPassedOnIsKeptByItAlone() {
    List<Peer> others = List.of(venue.gateway("east"), venue.gateway("west"), gateway);
    venue.meet(olga, ana, home);
    olga.act(new Action.SetJoinRule(JoinRule.INVITE));
    others.forEach(venue.internet::connect);
    venue.pass(MINUTE);
    Event said = sayAt(home, "Olga is offline");

    Event kick = olga.act(new Action.Kick(ana.device.user()));
    venue.internet.connect(olga);
    venue.pass(3 * MINUTE);

    assertThat(others).allMatch(each -> each.holds(kick) && each.shows(said));
    assertThat(keeps()).hasSize(1);
  }

  @Test
  void aNewGatewayKeepsNothingInItsCatchUp() {
    split();
    for (int i = 0; i < 200; i++) sayAt(home, "Seen " + i);
    venue.awaitAgreement(home, olga);
    olga.act(new Action.Ban(ana.device.user()));
    olga.act(new Action.Unban(ana.device.user(), ""));
    Peer fresh = venue.gateway("fresh");

    venue.internet.connect(fresh);
    venue.pass(5 * MINUTE);

    assertThat(fresh.timeline()).hasSize(200);
    assertThat(keeps()).isEmpty();
  }

  @Test
  void onePersonGetsOnlySoMuchOfAServersReserve() {
    spendHalfOfTheHomeServersShare();
    venue.meet(home, olga, ana);

    for (int i = 0; i < 40; i++) {
      sayAt(home, "Olga never gets this " + i);
      venue.pass(2_000);
      home.publish(takeAnasRight(Loss.DEMOTION));
      if (i == 10) home.restart();
      venue.pass(MINUTE);
      home.publish(olga.act(new Action.SetPower(PowerLevels.USUAL)));
    }

    assertThat(keeps()).hasSize(16);
  }

  @Test
  @ExpectedToFail(
      value = "KC9: past its reserve a server restores only 256 for each person",
      withExceptions = AssertionError.class)
  void aServerThatIsDownToItsReserveStillRestoresAllThatItHadInTime() {
    spendHalfOfTheHomeServersShare();
    venue.meet(home, olga, ana);
    for (int i = 0; i < 300; i++) sayAt(home, "Olga never gets this " + i);
    venue.pass(2_000);

    home.publish(takeAnasRight(Loss.BAN));
    venue.pass(5 * MINUTE);

    assertThat(home.timeline().size()).isEqualTo(300);
  }

  private void spendHalfOfTheHomeServersShare() {
    long half = Allowance.USUAL.honestStaffShare() / 2;
    for (long i = 0; home.replica().history().affords(home.device.user(), half); i++) {
      Body heavy = new Body.Setting("", "x".repeat(8_000));
      home.publish(raw.sign(home.device, null, venue.wallMillis() + i, 0, heavy));
    }
  }

  @Test
  void aCutWhoseLastTipIsLostForGoodIsMended() {
    split();
    Event first = sayAt(gateway, "First");
    Event second = ana.post("Only Olga gets this");
    olga.publish(first);
    olga.publish(second);
    venue.pass(1_000);
    Event demotion = olga.act(new Action.SetPower(PowerLevels.USUAL.with(ana.device.user(), -1)));

    gateway.publish(demotion);
    venue.pass(2 * MINUTE);

    assertThat(gateway.timeline()).containsExactly(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void soIsABanThatOvertookTheTalkOfAGatewayWhichThenLostItsDisk(int minutesOnItsWay) {
    split();
    List<Event> said = new ArrayList<>();
    for (int i = 0; i < 600; i++) said.add(sayAt(gateway, "Said " + i));
    Reply ban = new Reply();
    gateway.tell(each -> each.submit(olga.request(new Action.Ban(ana.device.user()), null), ban));
    venue.within(10_000, ban::hasCome);
    venue.pass((long) minutesOnItsWay * MINUTE);
    home.publish(ban.event());
    int crossed = 300;
    while (ban.event().cut().all().contains(said.get(crossed - 1).id())) crossed++;
    venue.pass(MINUTE);

    said.subList(0, crossed).forEach(home::publish);
    venue.pass(3 * MINUTE);

    assertThat(home.timeline()).isEqualTo(said.subList(0, crossed));
  }

  @ParameterizedTest
  @CsvSource({"1, true", "5, false"})
  void whatABanHadNotSeenStaysOutOnlyIfAllTheRestWasDeletedAsSpam(int seen, boolean returns) {
    List<Event> spam = new ArrayList<>();
    for (int i = 0; i < seen; i++) spam.add(ana.post("Seen " + i));
    split();
    Event unseen = sayAt(gateway, "Unseen");
    olga.act(new Action.Ban(ana.device.user()));
    for (Event each : spam) olga.act(new Action.Redact(each.id()));

    heal();

    assertThat(home.shows(unseen)).isEqualTo(returns);
  }

  @ParameterizedTest
  @EnumSource(names = "BAN", mode = EnumSource.Mode.EXCLUDE)
  void allThatMetNoServerBeforeTheActCanBeReadEverywhereAndNothingFromAfterIt(Loss loss) {
    split();
    List<Event> said = new ArrayList<>();
    for (int i = 0; i < 300; i++) said.add(ana.post("Only on her phone " + i));
    venue.pass(2_000);
    takeAnasRight(loss);
    venue.pass(2_000);
    Event after = ana.post("After");
    heal();

    said.forEach(gateway::publish);
    gateway.publish(after);
    venue.pass(5 * MINUTE);

    for (Peer each : List.of(home, gateway, olga)) {
      assertThat(foldedAt(each)).isEqualTo(said);
      assertThat(each.holds(after)).isTrue();
      assertThat(each.timeline()).isEmpty();
    }
    assertThat(keeps()).isEmpty();
  }

  @Test
  void theFirstTalkThatIsKeptDespiteABanComesWithWordOfTheNewRules() {
    split();
    sayAt(gateway, "Before");
    takeAnasRight(Loss.BAN);

    heal();

    assertThat(olga.disk.events().pageAfter(EventId.VENUE, null, 99))
        .filteredOn(each -> each.kind() == Kind.RULES)
        .extracting(each -> each.roomEvent().body())
        .containsExactly(new Body.Rules(6));
    assertThat(olga.replica().status().needsUpgrade()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"BAN, BAN", "DEMOTION, BAN", "DEMOTION, DEMOTION", "DEMOTION, LOST_BADGE"})
  void aSecondSanctionPublishesNothingThatWasSaidAfterTheFirst(Loss first, Loss second) {
    Peer wes = secondModerator();
    Event before = sayAt(gateway, "Before");
    UserId user = ana.device.user();
    wes.act(
        first == Loss.BAN
            ? new Action.Ban(user)
            : new Action.SetPower(PowerLevels.USUAL.with(user, -1)));
    venue.pass(10_000);
    sayAt(gateway, "Abuse");
    takeAnasRight(second);
    heal();

    venue.internet.connect(wes);
    venue.pass(3 * MINUTE);

    assertThat(home.timeline()).containsExactly(before);
  }

  @ParameterizedTest
  @CsvSource({"BAN, true", "DEMOTION, false"})
  void andWithdrawsNothingThatWasRestored(Loss first, boolean gatewayGoes) {
    Peer wes = secondModerator();
    for (int i = 0; i < 200; i++) sayAt(gateway, "Said " + i);
    takeAnasRight(first);
    wes.act(new Action.Ban(ana.device.user()));
    heal();
    if (gatewayGoes) gateway.switchOff();

    venue.internet.connect(wes);
    venue.pass(3 * MINUTE);

    assertThat(home.timeline()).hasSize(200);
  }

  @Test
  void norDoesAMuteThatWasLiftedBeforeTheTalk() {
    Peer wes = secondModerator();
    wes.act(new Action.SetPower(PowerLevels.USUAL.with(ana.device.user(), -1)));
    wes.act(new Action.SetPower(PowerLevels.USUAL));
    venue.pass(MINUTE);
    Event said = sayAt(gateway, "While she may post");
    takeAnasRight(Loss.BAN);
    heal();

    venue.internet.connect(wes);
    venue.pass(3 * MINUTE);

    assertThat(home.timeline()).containsExactly(said);
  }

  @Test
  void aDeletionUnderABanCountsAtANewServerWithNoKeep() {
    Event evidence = ana.post("Abuse");
    venue.meet(olga, ana);
    removeAnaAsInVersion3(Kind.BAN);
    Event deletion = ana.act(new Action.Redact(evidence.id()));
    olga.publish(deletion);
    venue.pass(60 * MINUTE);
    Peer fresh = venue.gateway("fresh");

    venue.meet(fresh, olga);
    venue.pass(3 * MINUTE);

    assertThat(isDeleted(fresh, evidence)).isTrue();
    assertThat(fresh.replica().history().related(Relation.KEEP, venue.creation.id())).isEmpty();
  }

  @Test
  void aPartOfARevocationComesWithWordOfTheNewRulesToo() {
    DeviceId nobody = new DeviceId(new UserId(EventId.BADGE_NUMBER_MAX), 0);
    home.publish(
        Revocation.ofDevice(venue.venueKey, nobody, Revocation.Reason.ENDED, Cut.KEEPS_NOTHING, 0));
    venue.pass(MINUTE);

    assertVersion6IsAnnounced();
  }

  @Test
  void soDoesAKeptList() {
    split();
    for (int i = 0; i < 50; i++) sayAt(home, "Message " + i);
    takeAnasRight(Loss.DEMOTION);
    venue.pass(MINUTE);

    assertVersion6IsAnnounced();
  }

  private void assertVersion6IsAnnounced() {
    assertThat(home.disk.events().pageAfter(EventId.VENUE, null, 99))
        .filteredOn(each -> each.kind() == Kind.RULES)
        .extracting(each -> each.roomEvent().body())
        .containsExactly(new Body.Rules(6));
  }

  /** He is offline. */
  private Peer secondModerator() {
    Peer wes = new Peer(venue, venue.enrol("wes", Role.ORGANISER));
    for (Peer each : List.of(olga, wes)) each.act(new Action.Join());
    venue.meet(wes, olga, ana);
    split();
    return wes;
  }

  @Test
  void anUnbanBringsBackTheSpamThatNobodyHadDeletedAndNoOther() {
    List<Event> seen = List.of(ana.post("One"), ana.post("Two"), ana.post("Three"));
    split();
    Event unseen = sayAt(gateway, "Unseen");
    venue.pass(2_000);
    olga.act(new Action.Ban(ana.device.user()));
    for (Event each : seen) olga.act(new Action.Redact(each.id()));
    heal();
    assertThat(home.shows(unseen)).isFalse();

    olga.act(new Action.Unban(ana.device.user(), ""));
    venue.pass(MINUTE);

    assertThat(home.shows(unseen)).isTrue();
    assertThat(seen).allMatch(each -> isDeleted(home, each));
  }

  @Test
  void aBanForSpamThatWasLiftedBarsNoLaterTalk() {
    List<Event> spam = List.of(ana.post("One"), ana.post("Two"), ana.post("Three"));
    venue.meet(olga, ana);
    for (Event each : spam) olga.act(new Action.Redact(each.id()));
    olga.act(new Action.Ban(ana.device.user()));
    olga.act(new Action.Unban(ana.device.user(), ""));
    venue.meet(olga, ana);
    ana.act(new Action.Join());
    split();
    Event honest = sayAt(gateway, "Honest");
    takeAnasRight(Loss.DEMOTION);

    heal();

    assertThat(home.shows(honest)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatABanWithdrewBeforeAnUpgradeStaysWithdrawn(boolean isBannedAgain) {
    split();
    sayAt(gateway, "Abuse");
    removeAnaAsInVersion3(Kind.BAN);
    if (isBannedAgain) takeAnasRight(Loss.BAN);
    gateway.restart();

    heal();

    assertThat(home.timeline()).isEmpty();
  }

  @Test
  void whatAKickWithdrewBeforeAnUpgradeComesBackFolded() {
    split();
    Event unseen = ana.post("Only on her phone");
    venue.pass(MINUTE);
    olga.act(new Action.SetJoinRule(JoinRule.INVITE));
    removeAnaAsInVersion3(Kind.KICK);
    venue.pass(MINUTE);

    home.publish(unseen);
    heal();

    assertThat(foldedAt(home)).containsExactly(unseen);
  }

  @Test
  void aBanFromBeforeAnUpgradeHoldsInAStoreThatIsFilledAnewThoughATipIsLost() {
    split();
    Event abuse = ana.post("Abuse");
    Cut cut = Cut.at(List.of(), List.of(ana.post("Lost").id()));
    Body ban = new Body.SetMembership(Kind.BAN, ana.device.user(), null, cut);
    venue.pass(MINUTE);
    Event old = raw.sign(venue.organiser, (RoomEvent) venue.creation, venue.wallMillis(), 0, ban);
    List<Placed> state = home.disk.events().stateEvents(venue.creation.id());
    venue.pass(60 * MINUTE);

    home.restartWith(new MemoryStore());
    List.of(venue.organiser.enrolment(), ana.device.enrolment(), old, abuse).forEach(home::publish);
    state.forEach(each -> home.publish(each.event()));
    venue.pass(20 * MINUTE);

    assertThat(home.replica().history().verdict(placedAtHome(abuse))).isEqualTo(Verdict.BANNED);
  }

  @Test
  void aMessageWhoseLinkIsLostIsReleasedOnlyOnceSomebodyWaitsOnIt() {
    Peer ben = venue.member("ben");
    venue.meet(ana, ben, home, gateway);
    Event lost = ana.post("Lost");
    RoomEvent next = ana.post("Next");
    ben.publish(lost);
    ben.publish(next);
    Event reply = ben.act(new Action.Post("Reply", next.id()));
    gateway.publish(next);
    venue.pass(5 * MINUTE);
    assertThat(gateway.timeline()).isEmpty();

    gateway.publish(reply);
    gateway.restart();

    venue.within(3 * MINUTE, () -> gateway.timeline().equals(List.of(next, reply)));
  }

  @Test
  void butNoAccompliceGivesADemotedUserHerVoiceBackThatWay() {
    Peer ben = venue.member("ben");
    venue.meet(ana, ben, olga, gateway);
    gateway.publish(olga.act(new Action.SetPower(PowerLevels.USUAL.with(ana.device.user(), -1))));
    ben.publish(ana.post("Held back"));
    RoomEvent next = ana.post("Hear me");
    ben.publish(next);

    gateway.publish(next);
    gateway.publish(ben.act(new Action.React(next.id(), "+")));
    venue.pass(5 * MINUTE);

    assertThat(gateway.timeline()).isEmpty();
  }

  @Test
  void noReceiptCoversALinkThatItsGiverLacks() {
    split();
    RoomEvent first = ana.post("First");
    RoomEvent second = ana.post("Second");
    home.publish(second);
    home.act(new Action.Keep(List.of(second.id())));
    venue.internet.jam(item -> Air.reveals(item, first));
    venue.internet.connect(ana);
    venue.pass(2 * MINUTE);
    assertThat(home.timeline()).containsExactly(second);
    assertThat(ana.deliveryOf(first)).isNotEqualTo(REACHED_HOME);

    venue.internet.jam(item -> false);

    venue.within(2 * MINUTE, () -> ana.deliveryOf(second) == REACHED_HOME);
    assertThat(home.timeline()).containsExactly(first, second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aModeratorCannotUndoHerBanAndHerDeletionByOverdrawing(boolean reachedHome) {
    Peer mod = venue.member("mod");
    Peer ben = venue.member("ben");
    venue.meet(olga, mod, ana, ben);
    olga.act(new Action.SetPower(PowerLevels.USUAL.with(mod.device.user(), 50)));
    Event spam = ana.post("Spam");
    venue.meet(olga, mod, ana, ben, home, gateway);
    Event deletion = mod.act(new Action.Redact(spam.id()));
    Event ban = mod.act(new Action.Ban(ben.device.user()));
    venue.meet(mod, reachedHome ? home : gateway);

    overdrawAtHome(mod.device);
    venue.internet.connect(gateway);
    venue.within(10 * MINUTE, () -> gateway.replica().history().hasOverdrafts());
    venue.pass(2 * MINUTE);

    for (Peer each : List.of(home, gateway)) {
      for (Event act : List.of(deletion, ban)) {
        Placed placed = requireNonNull(each.replica().history().placed(act.id()));
        assertThat(each.replica().history().verdict(placed).isAccepted()).isTrue();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"40, 1", "1, 40"})
  void norThoseInManyRoomsOrFromManyDevices(int rooms, int devices) throws Refused {
    List<Device> own = new ArrayList<>();
    PrintedBadge badge = venue.print("mod", Role.ATTENDEE);
    for (int i = 0; i < devices; i++)
      own.add(Device.enrol(badge, SigningKey.generate(venue.random)));
    for (Device each : own) home.publish(each.enrolment());
    home.publish(ana.device.enrolment());
    Action create =
        new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL.with(own.get(0).user(), 50));
    List<Event> deletions = new ArrayList<>();
    for (int i = 0; i < rooms; i++) {
      EventId room = signAtHome(ana.device, EventId.VENUE, create).id();
      for (Device mod : own) {
        signAtHome(mod, room, new Action.Join());
        Event spam = signAtHome(ana.device, room, new Action.Post("Spam", null));
        deletions.add(signAtHome(mod, room, new Action.Redact(spam.id())));
      }
    }

    overdrawAtHome(own.get(0));
    venue.pass(2 * MINUTE);

    assertThat(deletions)
        .allMatch(each -> home.replica().history().verdict(placedAtHome(each)).isAccepted());
  }

  private Event signAtHome(Device author, EventId room, Action action) throws Refused {
    Event event = home.replica().history().compose(author, room, action, venue.wallMillis());
    home.publish(event);
    return event;
  }

  private void overdrawAtHome(Device author) {
    for (long i = 0; !home.replica().history().hasOverdrafts(); i++) {
      Body heavy = new Body.Setting("", "x".repeat(8_000));
      home.publish(raw.sign(author, null, venue.wallMillis() + i, 0, heavy));
    }
  }

  @Test
  void aDemotionAfterManyConcurrentBansIsSignedAndUndoesNone() {
    List<Device> moderators = new ArrayList<>();
    List<RoomEvent> joins = new ArrayList<>();
    PowerLevels levels = PowerLevels.USUAL;
    for (int i = 0; i < 40; i++) {
      Device moderator = venue.enrol("moderator " + i, Role.ATTENDEE);
      moderators.add(moderator);
      joins.add(raw.sign(moderator, null, venue.wallMillis(), 0, new Body.Join(null)));
      olga.publish(moderator.enrolment());
      olga.publish(joins.get(i));
      levels = levels.with(moderator.user(), 50);
    }
    EventId promotion = olga.act(new Action.SetPower(levels)).id();
    List<Event> bans = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      Body ban = new Body.SetMembership(Kind.BAN, new UserId(900 + i), null, Cut.KEEPS_NOTHING);
      Citations cited = new Citations(promotion, null, List.of());
      Draft draft =
          new Draft(
              venue.creation.id(), 0, null, venue.wallMillis() + 9, null, cited, List.of(), ban);
      bans.add(moderators.get(i).sign(draft.after(joins.get(i))));
    }
    bans.forEach(olga::publish);

    olga.act(new Action.SetPower(PowerLevels.USUAL));

    for (Event ban : bans) {
      Placed placed = requireNonNull(olga.replica().history().placed(ban.id()));
      assertThat(olga.replica().history().verdict(placed).isAccepted()).isTrue();
    }
  }

  /** Olga is online, and Ana is in the hall of a gateway that is not. */
  @Test
  void whatAnUnmuteHasRestoredOutlastsALaterBan() {
    Peer wes = secondModerator();
    wes.act(new Action.SetPower(PowerLevels.USUAL.with(ana.device.user(), -1)));
    venue.pass(MINUTE);
    Event said = sayAt(gateway, "While muted elsewhere");
    venue.pass(MINUTE);
    wes.act(new Action.SetPower(PowerLevels.USUAL));
    venue.pass(MINUTE);
    takeAnasRight(Loss.BAN);
    venue.meet(gateway, wes);
    venue.pass(3 * MINUTE);

    heal();

    assertThat(home.timeline()).containsExactly(said);
  }

  @ParameterizedTest
  @CsvSource({"BAN, BAN", "KICK_FROM_A_CLOSED_ROOM, BAN", "KICK_FROM_A_CLOSED_ROOM, DEMOTION"})
  void soDoesWhatCameLateAndCountedOnceAKickOrABanWasLifted(Loss first, Loss second) {
    Peer wes = secondModerator();
    UserId user = ana.device.user();
    Event said = ana.post("Only on her phone");
    venue.pass(MINUTE);
    takeAnasRight(first);
    venue.pass(MINUTE);
    home.publish(said);
    venue.pass(MINUTE);
    olga.act(first == Loss.BAN ? new Action.Unban(user, "") : new Action.Invite(user));
    venue.pass(MINUTE);
    assertThat(home.timeline()).containsExactly(said);
    wes.act(
        second == Loss.BAN
            ? new Action.Ban(user)
            : new Action.SetPower(PowerLevels.USUAL.with(user, -1)));

    venue.internet.connect(wes);
    venue.pass(3 * MINUTE);

    assertThat(home.timeline()).containsExactly(said);
  }

  @Test
  void aNewStoreObeysADeletionFromBeforeABan() {
    split();
    Event said = sayAt(home, "A mistake");
    venue.pass(MINUTE);
    Event deletion = ana.act(new Action.Redact(said.id()));
    venue.pass(MINUTE);
    takeAnasRight(Loss.BAN);
    venue.pass(60 * MINUTE);
    home.restartWith(new MemoryStore());
    venue.internet.connect(olga);
    venue.pass(20 * MINUTE);

    home.publish(deletion);
    venue.pass(3 * MINUTE);

    assertThat(isDeleted(home, said)).isTrue();
  }

  @Test
  void aBanFromBeforeTheUpgradeIsFinalAtAServerThatHadMissedIt() {
    split();
    Event abuse = sayAt(gateway, "Abuse");
    venue.pass(MINUTE);
    Event ban = removeAnaAsInVersion3(Kind.BAN);
    venue.pass(60 * MINUTE);
    gateway.restart();
    venue.pass(MINUTE);

    gateway.publish(ban);
    venue.pass(20 * MINUTE);

    Placed placed = requireNonNull(gateway.replica().history().placed(abuse.id()));
    assertThat(gateway.replica().history().verdict(placed)).isEqualTo(Verdict.BANNED);
  }

  /** Its cut keeps all that Olga holds, and has no mark. */
  private Event removeAnaAsInVersion3(Kind kind) {
    EventStore events = olga.disk.events();
    EventId room = venue.creation.id();
    UserId user = ana.device.user();
    Cut cut = new CutBuilder(events, List.of(user), List.of(room), id -> false).forBan(128);
    RoomEvent previous = requireNonNull(events.latestOf(room, olga.device.id())).roomEvent();
    Body body = new Body.SetMembership(kind, user, null, cut);
    Event removal = raw.sign(venue.organiser, previous, venue.wallMillis(), 0, body);
    olga.publish(removal);
    return removal;
  }

  private void split() {
    venue.meet(home, gateway, olga, ana);
    venue.internet.connect(olga);
    venue.pass(MINUTE);
  }

  private void heal() {
    venue.internet.connect(gateway);
    venue.pass(3 * MINUTE);
  }

  private Event sayAt(Peer server, String text) {
    venue.pass(20);
    Event said = ana.post(text);
    server.publish(said);
    venue.pass(20);
    return said;
  }

  private Event takeAnasRight(Loss loss) {
    return switch (loss) {
      case KICK_FROM_A_CLOSED_ROOM -> {
        gateway.publish(olga.act(new Action.SetJoinRule(JoinRule.INVITE)));
        yield olga.act(new Action.Kick(ana.device.user()));
      }
      case DEMOTION -> olga.act(new Action.SetPower(PowerLevels.USUAL.with(ana.device.user(), -1)));
      case BAN -> olga.act(new Action.Ban(ana.device.user()));
      case LOST_BADGE -> revokeAna(Revocation.Reason.LOST);
    };
  }

  private Event revokeAna(Revocation.Reason reason) {
    UserId user = ana.device.user();
    Event revocation = venue.revoke(user, reason, home.replica().history().cutOf(user));
    home.publish(revocation);
    return revocation;
  }

  private List<Event> foldedAt(Peer peer) {
    Room room = requireNonNull(peer.replica().room(venue.creation.id()));
    return room.acceptedPage(false, null, Integer.MAX_VALUE).stream()
        .filter(Entry::isUnwitnessed)
        .map(entry -> entry.placed().event())
        .toList();
  }

  private static boolean isDeleted(Peer peer, Event message) {
    return peer.replica().history().erasures().isDeleted(message.id());
  }

  private Placed placedAtHome(Event event) {
    return requireNonNull(home.replica().history().placed(event.id()));
  }

  private List<Placed> keeps() {
    List<Placed> keeps = new ArrayList<>();
    home.replica().history().related(Relation.KEEP, venue.creation.id()).forEach(keeps::add);
    return keeps;
  }
}
