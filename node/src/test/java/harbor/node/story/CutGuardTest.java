package harbor.node.story;

import static harbor.node.story.TwoHalls.TALK;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.commit.Request;
import harbor.node.folder.LagFile.Lag;
import harbor.node.replication.Siblings;
import harbor.node.store.MemoryStore;
import harbor.node.story.TwoHalls.Act;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.sync.frame.Item;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An act with a cut is refused, or its signer has all that a connected server held before it was
 * asked for. That is checked at the signing, so what servers restore afterwards hides no fault.
 */
class CutGuardTest {
  private static final int MINUTE = 60_000;
  private static final int THIN_LINE = 100_000;

  static LongStream seeds() {
    return LongStream.range(0, 54L * Integer.getInteger("fuzz.times", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underRandomFaultsFromEveryRole(long seed) {
    Act act = Act.values()[(int) (seed % 6)];
    int role = (int) (seed / 6 % 3);
    TwoHalls story = new TwoHalls(seed, role == 2 && seed / 18 % 3 == 0);
    Random random = story.venue.random;
    Peer signer = List.of(story.north, story.east, story.phone).get(role);
    story.liven(story.servers.get(random.nextInt(4)), random.nextInt(100));
    story.switchOnPhone();
    boolean joinsLate = random.nextBoolean();
    if (!joinsLate) story.olgaJoins(signer);
    story.settle();

    Peer victim = story.servers.get(random.nextInt(4));
    Runnable rollBack = victim.snapshot();
    for (Peer each : story.servers) if (random.nextBoolean()) story.lines.cutOff(each);
    if (random.nextBoolean()) story.lines.cutOff(story.phone);
    for (Peer each : story.servers) story.liven(each, random.nextInt(100));
    story.venue.pass(random.nextInt(3 * MINUTE));
    List<Runnable> faults =
        List.of(() -> {}, victim::restart, rollBack, () -> victim.restartWith(new MemoryStore()));
    story.lines.restart(victim, faults.get(random.nextInt(faults.size())));
    story.lines.bitsPerSecond = THIN_LINE;
    story.lines.mend();
    story.venue.pass(random.nextInt(20_000));
    Peer flaky = story.servers.get(random.nextInt(4));
    if (joinsLate) story.olgaJoins(signer);
    story.venue.after(3_000 + random.nextInt(20_000), () -> story.lines.reset(flaky));

    // Only a node that has just started may refuse talk, and that is against a fork.
    Runnable talk = () -> story.ask(signer, story.olgaAt(signer), story.room, TALK).event();
    Reply reply = story.insist(signer, act, signer == victim ? () -> {} : talk);

    if (!act.spansVenue() || !signer.replica().isPartial()) assertThat(reply.refusals).isEmpty();
  }

  /** No guard can see across a split, so here the servers make good what the ban had not seen. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void acrossRandomSplitsABanKeepsWhatAServerHadBeforeItAndNothingLater(long seed) {
    TwoHalls story = new TwoHalls(seed, false);
    Random random = story.venue.random;
    Peer signer = story.servers.get(random.nextInt(4));
    story.olgaJoins(signer);
    story.settle();
    story.lines.cutOff(signer);
    story.lines.cutOff(story.east);
    story.lines.cutOff(story.west);
    for (Peer each : story.servers) story.liven(each, random.nextInt(100));
    List<RoomEvent> before = List.copyOf(story.made);
    Peer restarted = story.servers.get(random.nextInt(4));
    story.lines.restart(restarted, restarted::restart);
    story.venue.pass(2_000 + random.nextInt(MINUTE));

    story.insist(signer, Act.BAN).event();
    story.venue.pass(2_000);
    for (Peer each : story.servers) if (each != signer) story.liven(each, random.nextInt(20));
    story.lines.bitsPerSecond = THIN_LINE;
    story.lines.mend();
    story.venue.pass(5 * MINUTE);
    story.settle();

    for (RoomEvent talk : story.made.stream().filter(RoomEvent::isTalk).toList())
      for (Peer each : story.servers)
        assertThat(TwoHalls.accepts(each, talk)).as("at %s", each).isEqualTo(before.contains(talk));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHomeServerWaitsForWhatAHallOrAnotherHomeServerHasAndTakesTalkMeanwhile(boolean atSibling) {
    TwoHalls story = joined();
    Peer hall = atSibling ? story.south : story.east;
    story.lines.cutOff(hall);
    story.liven(hall, 300);
    story.lines.bitsPerSecond = THIN_LINE;
    story.lines.mend();
    story.venue.within(MINUTE, () -> story.north.replica().status().catchingUp());

    assertThat(story.attempt(story.north, Act.BAN).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    Action post = new Action.Post("Still here", null);
    assertThat(story.ask(story.north, story.olgaAt(story.north), story.room, post).refusals)
        .isEmpty();
    assertThat(story.insist(story.north, Act.BAN).refusals).isEmpty();
  }

  /** The hall's answer has room only for the latest changes, which came from the asker. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClosingWaitsForAJoinThatDidNotFitAnAnswer(boolean isAskedInAnotherHall) {
    Conference venue = new Conference(1);
    Peer home = venue.home();
    Peer east = venue.gateway("east");
    Peer west = venue.gateway("west");
    List.of(east, west).forEach(venue.internet::connect);
    Peer ana = venue.bystander("ana");
    RoomEvent join = ana.act(new Action.Join());
    Peer olga = new Peer(venue, venue.organiser);
    venue.pass(MINUTE);
    venue.internet.jam(item -> item instanceof Item.Slice || item instanceof Item.Share);
    List.of(ana.device.enrolment(), join).forEach(east::publish);
    for (int i = 0; i < 1_100; i++) {
      RoomEvent topic = olga.act(new Action.Configure("topic", "number " + i));
      for (Peer each : List.of(home, east, west)) each.publish(topic);
    }
    Peer signer = isAskedInAnotherHall ? west : home;
    signer.tell(each -> each.host(venue.organiser.enrolment(), refusal -> {}));
    Action closing = new Action.SetJoinRule(JoinRule.INVITE);

    for (int tries = 0; tries < 10; tries++, venue.pass(10_000))
      assertThat(signer.askAs(venue.organiser, closing).refusal())
          .isEqualTo(Refused.Reason.CATCHING_UP);
    venue.internet.jam(item -> false);

    venue.within(3 * MINUTE, () -> signer.askAs(venue.organiser, closing).refusals.isEmpty());
    assertThat(TwoHalls.accepts(signer, join)).isTrue();
  }

  @Test
  void aHallThatIsCutOffAgainHoldsABanUpOnlyForAWhile() {
    TwoHalls story = joined();
    story.lines.cutOff(story.east);
    story.liven(story.east, 300);
    story.lines.bitsPerSecond = THIN_LINE;
    story.lines.mend();
    story.venue.within(MINUTE, () -> story.north.replica().status().eventsMissing() > 0);
    story.lines.cutOff(story.east);

    assertThat(story.attempt(story.north, Act.BAN).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    assertThat(story.attempt(story.east, Act.BAN).refusals).as("in the hall").isEmpty();
    story.venue.within(2 * MINUTE, () -> story.attempt(story.north, Act.BAN).refusals.isEmpty());
  }

  @Test
  void aGatewayIsNotMadeLevelByAHomeServerThatIsBehindToo() {
    TwoHalls story = joined();
    story.lines.cutOff(story.east);
    story.lines.cutOff(story.south);
    story.liven(story.north, 600);
    story.lines.bitsPerSecond = THIN_LINE;
    story.lines.mend();
    story.venue.within(MINUTE, () -> story.east.replica().status().eventsMissing() > 0);

    story.lines.fast.add(Set.of(story.east, story.south));
    story.lines.cut(story.east, story.north);

    for (int second = 0; second < 40; second++) {
      story.venue.pass(1_000);
      assertThat(Lag.of(story.east.replica())).isEqualTo(Lag.BEHIND);
    }
    assertThat(story.insist(story.east, Act.BAN).refusals).isEmpty();
    story.venue.within(2 * MINUTE, () -> Lag.of(story.east.replica()) == Lag.LEVEL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOfficeIsNotLevelWhileAHomeServerIsFull(boolean isItsOwn) {
    TwoHalls story = joined();
    assertThat(Lag.of(story.east.replica())).isEqualTo(Lag.LEVEL);
    Peer full = isItsOwn ? story.north : story.south;
    full.disk.setFull(true);
    story.liven(story.west, 50);
    story.venue.pass(30_000);

    assertThat(Lag.of(story.east.replica())).isEqualTo(Lag.BEHIND);
    assertThat(story.attempt(story.east, Act.RETIREMENT).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);
    full.disk.setFull(false);
    assertThat(story.insist(story.east, Act.RETIREMENT).refusals).isEmpty();
    story.venue.within(2 * MINUTE, () -> Lag.of(story.east.replica()) == Lag.LEVEL);
  }

  @Test
  void aHomeServerWithAnEmptyDiskServesOnceAGatewayHasRefilledIt() {
    TwoHalls story = joined();
    story.lines.cutOff(story.north);
    story.lines.cutOff(story.east);
    story.lines.restart(story.north, () -> story.north.restartWith(new MemoryStore()));
    story.venue.pass(20 * MINUTE);
    assertThat(story.north.replica().siblings().state()).isEqualTo(Siblings.State.JOINING);

    story.lines.mend();
    story.lines.cutOff(story.north);

    story.venue.within(
        3 * MINUTE, () -> story.north.replica().siblings().state() == Siblings.State.SERVING);
    assertThat(story.north.held()).containsAll(story.east.held());
  }

  @ParameterizedTest
  @EnumSource(names = {"CLOSING", "VENUE_BAN", "RETIREMENT"})
  void aGatewayWithAnOldDiskAndNoLineSignsNothingThatNoServerCouldMakeGood(Act act) {
    TwoHalls story = withAnOldDiskInTheEast();
    assertThat(story.attempt(story.east, act).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    assertThat(Lag.of(story.east.replica())).isEqualTo(Lag.BEHIND);
    story.ask(story.east, story.olgaAt(story.east), story.room, TALK).event();
    Action ban = new Action.Ban(story.venue.enrol("heckler", Role.ATTENDEE).user());
    story.ask(story.east, story.olgaAt(story.east), story.room, ban).event();

    story.lines.mend();
    story.venue.within(MINUTE, () -> story.east.replica().status().online());

    assertThat(story.insist(story.east, act).refusals).isEmpty();
  }

  /** An invitation beyond a split and one that was backdated are the same bytes. */
  @Test
  void aBanAtAGatewayWithAnOldDiskAndNoLineUndoesALostInvitationButKeepsTheTalk() {
    TwoHalls story = withAnOldDiskInTheEast();
    story.attempt(story.east, Act.BAN).event();

    story.lines.mend();
    story.venue.pass(5 * MINUTE);
    story.settle();

    assertThat(story.made).extracting(RoomEvent::kind).contains(Kind.INVITE, Kind.MESSAGE);
    for (Peer each : story.servers)
      for (RoomEvent lost : story.made)
        assertThat(TwoHalls.accepts(each, lost)).isEqualTo(lost.kind() != Kind.INVITE);
  }

  @Test
  void aHomeServerThatHasClosedConfirmsNothingThatTheOtherHasNotCopied() {
    TwoHalls story = joined();
    Device olga = story.olgaAt(story.north);
    Siblings siblings = story.north.replica().siblings();
    assertThat(siblings.leave()).isTrue();
    RoomEvent whileDraining = story.ask(story.north, olga, story.room, TALK).event();

    long last = siblings.close();

    assertThat(story.ask(story.north, olga, story.room, TALK).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);
    story.venue.within(2_000, () -> siblings.haveCopied(last));
    assertThat(story.south.holds(whileDraining)).isTrue();
  }

  @Test
  void norDoesItDenyAJoinOrAMessageThatItHasLost() {
    TwoHalls story = withAnOldDiskInTheEast();
    Device sam = story.guest(story.east, story.sam);
    Action reply = new Action.Post("Yes", story.made.get(story.made.size() - 1).id());

    assertThat(story.ask(story.east, sam, story.room, TALK).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);
    assertThat(story.ask(story.east, story.olgaAt(story.east), story.room, reply).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);

    story.lines.mend();
    story.settle();
    story.ask(story.east, sam, story.room, TALK).event();
    Device stranger = story.guest(story.east, story.venue.print("stranger", Role.ATTENDEE));
    assertThat(story.ask(story.east, stranger, story.room, TALK).refusal())
        .isEqualTo(Refused.Reason.FORBIDDEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butWhomItHasKickedOrMutedIsToldSo(boolean isKicked) {
    TwoHalls story = withAnOldDiskInTheEast();
    Device heckler = story.guest(story.east, story.venue.print("heckler", Role.ATTENDEE));
    story.act(story.east, heckler, story.room, new Action.Join());
    Action mute = new Action.SetPower(PowerLevels.USUAL.with(heckler.user(), -1));
    Action kick = new Action.Kick(heckler.user());
    story.act(story.east, story.olgaAt(story.east), story.room, isKicked ? kick : mute);

    assertThat(story.ask(story.east, heckler, story.room, TALK).refusal())
        .isEqualTo(Refused.Reason.FORBIDDEN);
  }

  @Test
  void andSaysThatItIsCatchingUp() {
    assertThat(withAnOldDiskInTheEast().east.replica().status().catchingUp()).isTrue();
  }

  @Test
  void aPhoneDoesNotMakeOneOfSeveralHomeServersWholeAfterALostDisk() {
    TwoHalls story = joined();
    story.servers.forEach(story.lines::cutOff);
    story.lines.restart(story.north, () -> story.north.restartWith(new MemoryStore()));

    story.venue.air.hall(story.north, story.phone);
    story.venue.pass(20 * MINUTE);

    assertThat(story.north.replica().siblings().state()).isEqualTo(Siblings.State.JOINING);
    story.lines.mend();
    story.venue.within(3 * MINUTE, () -> !story.north.replica().status().catchingUp());
  }

  @Test
  void norOneThatHasLostItsKeyTooAndSoSeemsNew() {
    Conference venue = new Conference(1);
    Peer north = venue.home();
    north.tell(replica -> replica.siblings().expect(1));
    venue.internet.connect(venue.member("ana"));
    venue.pass(5 * MINUTE);
    assertThat(north.replica().status().catchingUp()).isTrue();
    assertThat(north.replica().isStarting()).isTrue();

    venue.internet.connect(venue.gateway("gateway"));

    venue.within(
        MINUTE, () -> !north.replica().status().catchingUp() && !north.replica().isStarting());
  }

  @Test
  void butAfterTheEndAHomeServerTellsItsClientsThoughItIsAlone() {
    TwoHalls story = joined();
    story.servers.forEach(story.lines::cutOff);
    story.north.publish(story.venue.end());
    story.venue.pass(5 * MINUTE);

    story.lines.restart(story.north, story.north::restart);

    story.venue.within(
        MINUTE, () -> story.north.replica().siblings().state() == Siblings.State.SERVING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"back", "revoked", "packed away"})
  void norTheOnlyOneUntilItsGatewayIsBackOrGone(String fate) {
    Conference venue = new Conference(1);
    Peer home = venue.home();
    Peer gateway = venue.gateway("gateway");
    Peer ana = venue.member("ana");
    venue.meet(home, gateway, ana);
    loseAMessage(venue, home, gateway);
    venue.internet.connect(ana);
    venue.pass(10 * MINUTE);
    assertThat(home.replica().status().catchingUp()).isTrue();

    if (fate.equals("revoked"))
      home.publish(venue.revoke(gateway.device.user(), Revocation.Reason.ENDED, Cut.KEEPS_NOTHING));
    else if (fate.equals("back")) venue.internet.connect(gateway);
    else venue.pass(5 * MINUTE);

    venue.within(MINUTE, () -> !home.replica().status().catchingUp());
    assertThat(home.held().containsAll(gateway.held())).isEqualTo(fate.equals("back"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAGatewayThatHasNothing(boolean comesBack) {
    Conference venue = new Conference(1);
    Peer home = venue.home();
    Peer gateway = venue.gateway("gateway");
    venue.meet(home, gateway);
    loseAMessage(venue, home, gateway);
    Peer spare = venue.spare();

    venue.internet.connect(spare);
    venue.pass(5 * MINUTE);

    assertThat(home.replica().status().catchingUp()).isTrue();
    assertThat(Lag.of(spare.replica())).isEqualTo(Lag.BEHIND);
    home.restart();
    venue.pass(5 * MINUTE);
    assertThat(home.replica().status().catchingUp()).isTrue();

    if (comesBack) venue.internet.connect(gateway);
    else venue.pass(10 * MINUTE);

    venue.within(MINUTE, () -> !home.replica().status().catchingUp());
    venue.within(MINUTE, () -> Lag.of(spare.replica()) == Lag.LEVEL);
  }

  @Test
  void norDoesAStandInWithThatHallsBadge() {
    Conference venue = new Conference(1);
    Peer home = venue.home();
    PrintedBadge badge = venue.print("hall", Role.GATEWAY);
    Peer gateway = new Peer(venue, Device.enrol(badge, SigningKey.generate(venue.random)));
    venue.meet(home, gateway);
    loseAMessage(venue, home, gateway);

    venue.internet.connect(new Peer(venue, Device.enrol(badge, SigningKey.generate(venue.random))));
    venue.pass(5 * MINUTE);

    assertThat(home.replica().status().catchingUp()).isTrue();
  }

  @Test
  void norDoesASpareIfTheWholeStoreIsLost() {
    Conference venue = new Conference(1);
    Peer home = venue.home();
    venue.meet(home, venue.gateway("gateway"));
    home.restartWith(new MemoryStore());

    venue.internet.connect(venue.gateway("spare"));
    venue.pass(5 * MINUTE);

    assertThat(home.replica().status().catchingUp()).isTrue();
  }

  @Test
  void norDoesOneHallOfTwoWhileTheOtherHomeServerIsAway() {
    TwoHalls story = joined();
    story.lines.cutOff(story.south);
    story.lines.cutOff(story.west);
    story.lines.restart(story.north, () -> story.north.restartWith(new MemoryStore()));
    story.venue.pass(5 * MINUTE);

    assertThat(story.north.replica().status().catchingUp()).isTrue();
    assertThat(story.north.replica().isStarting()).isFalse();
    assertThat(story.north.replica().siblings().state()).isEqualTo(Siblings.State.SERVING);
    story.lines.mend();
    story.venue.within(MINUTE, () -> !story.north.replica().status().catchingUp());
  }

  /** The quarter of an hour then begins anew. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void norDoesAGatewayThatShowsThatItHasMoreAndGoes(int staysMillis) {
    Conference venue = new Conference(1);
    Peer home = venue.home();
    Peer gateway = venue.gateway("gateway");
    venue.meet(home, gateway);
    loseAMessage(venue, home, gateway);
    for (int i = 0; i < 300; i++) {
      String text = new BigInteger(30_000, venue.random).toString(36);
      gateway.publish(venue.organisersMessage(text, venue.wallMillis(), 0));
    }
    venue.internet.connect(venue.member("ana"));
    venue.pass(10 * MINUTE);
    venue.internet.throttle(gateway, THIN_LINE);
    venue.internet.connect(gateway);
    venue.within(MINUTE, () -> home.replica().status().eventsMissing() > 0);

    venue.pass(staysMillis);
    gateway.switchOff();
    venue.pass(10 * MINUTE);

    assertThat(home.held()).hasSizeLessThan(300);
    assertThat(home.replica().status().catchingUp()).isTrue();
    venue.within(7 * MINUTE, () -> !home.replica().status().catchingUp());
  }

  /** It has the same bytes as an old copy that was put back. */
  @Test
  void aHomeServerWhoseFolderWasOnlyMovedTakesTalkButClosesNoRoomForAQuarterOfAnHour() {
    Conference venue = new Conference(1);
    Peer home = withAMovedFolder(venue);
    home.tell(each -> each.host(venue.organiser.enrolment(), refusal -> {}));
    Action closing = new Action.SetJoinRule(JoinRule.INVITE);

    venue.pass(14 * MINUTE);

    assertThat(home.replica().status().catchingUp()).isTrue();
    assertThat(home.askAs(venue.organiser, TALK).refusals).isEmpty();
    assertThat(home.askAs(venue.organiser, closing).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);
    venue.within(2 * MINUTE, () -> !home.replica().status().catchingUp());
    assertThat(home.askAs(venue.organiser, closing).refusals).isEmpty();
  }

  @Test
  void orOnlyOnce() {
    Conference venue = new Conference(1);
    Peer home = withAMovedFolder(venue);
    venue.pass(16 * MINUTE);
    assertThat(home.replica().status().catchingUp()).isFalse();

    home.restart();

    venue.within(MINUTE, () -> !home.replica().status().catchingUp());
  }

  private static Peer withAMovedFolder(Conference venue) {
    Peer home = venue.home();
    venue.meet(home, venue.gateway("packed away"));
    home.restartInACopyOfItsFolder();
    venue.internet.connect(venue.member("ana"));
    return home;
  }

  private static void loseAMessage(Conference venue, Peer home, Peer gateway) {
    MemoryStore old = home.disk.copy();
    gateway.publish(venue.organisersMessage("Lost with the disk", venue.wallMillis(), 0));
    venue.meet(home, gateway);
    home.restartWith(old);
  }

  @Test
  void afterAPlainRestartNoGuestWaitsBeyondTheBound() {
    TwoHalls story = joined();
    Device here = story.guest(story.east, story.sam);
    story.act(story.east, here, story.room, new Action.Join());
    story.settle();
    story.lines.cutOff(story.east);
    story.liven(story.north, 1_800);
    story.venue.pass(20 * MINUTE);
    story.lines.bitsPerSecond = THIN_LINE;
    story.lines.restart(story.east, story.east::restart);
    story.lines.mend();

    story.venue.pass(151_000);

    assertThat(story.east.replica().status().catchingUp()).isTrue();
    story.ask(story.east, here, story.room, TALK).event();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuestOfARestoredGatewayWaitsForHerOwnChainHoweverLongAndNobodyElseDoes(
      boolean leavesNoSign) {
    TwoHalls story = joined();
    Device sam = story.guest(story.east, story.sam);
    story.act(story.east, sam, story.room, new Action.Join());
    story.settle();
    MemoryStore old = story.east.disk.copy();
    Runnable rollBack = leavesNoSign ? story.east.snapshot() : () -> story.east.restartWith(old);
    Device rita = story.guest(story.north, story.venue.print("chatter", Role.ORGANISER));
    story.act(story.north, rita, story.room, new Action.Join());
    for (int i = 0; i < 1_500; i++) {
      Action post = new Action.Post(new BigInteger(30_000, story.venue.random).toString(36), null);
      story.act(story.north, rita, story.room, post);
      if (i != 750) continue;
      story.settle();
      story.made.add(story.act(story.east, sam, story.room, TALK));
    }
    story.settle();
    story.venue.pass(20 * MINUTE);
    story.lines.bitsPerSecond = THIN_LINE;
    story.lines.restart(story.east, rollBack);
    story.venue.pass(160_000);
    RoomEvent last = story.made.get(0);

    story.act(story.east, story.olgaAt(story.east), story.room, TALK);
    assertThat(TwoHalls.accepts(story.east, last)).as("when another guest could speak").isFalse();

    List<RoomEvent> next = new ArrayList<>();
    story.venue.within(
        20 * MINUTE, () -> next.addAll(story.ask(story.east, sam, story.room, TALK).confirmations));
    assertThat(next.get(0).link()).isEqualTo(last.id().asLink());
  }

  @ParameterizedTest
  @EnumSource
  void aModeratorsTalkPassesHerWaitingActUnlessThatIsToShutReadersOut(Act act) {
    TwoHalls story = joined();
    story.lines.cutOff(story.east);
    story.liven(story.east, 300);
    story.lines.bitsPerSecond = THIN_LINE;
    story.lines.mend();
    story.venue.within(MINUTE, () -> story.north.replica().status().eventsMissing() > 0);
    story.lines.cutOff(story.east);
    Device olga = story.olgaAt(story.north);
    EventId where = act.spansVenue() ? EventId.VENUE : story.room;
    Request request = new Request(olga, where, act.against(story.sam.badge().user()), null);
    Reply waiting = new Reply();
    story.north.tell(each -> each.submit(request, waiting));

    story.ask(story.north, olga, story.room, TALK).event();

    assertThat(waiting.hasCome()).isEqualTo(act == Act.CLOSING);
  }

  @Test
  void aPhoneNearbyDoesNotMakeADeskWithNoLineLevel() {
    TwoHalls story = joined();
    story.venue.air.hall(story.east, story.phone);
    story.lines.cutOff(story.east);
    story.venue.pass(3 * MINUTE);
    assertThat(Lag.of(story.east.replica())).isEqualTo(Lag.ALONE);

    story.lines.mend();

    story.venue.within(MINUTE, () -> Lag.of(story.east.replica()) == Lag.LEVEL);
  }

  @Test
  void norDoesAGatewayThatIsBehind() {
    TwoHalls story = joined();
    story.venue.air.hall(story.east, story.west);
    story.lines.cutOff(story.east);
    story.venue.pass(MINUTE);
    story.venue.within(MINUTE, () -> Lag.of(story.east.replica()) == Lag.LEVEL);

    story.west.disk.setFull(true);
    story.liven(story.north, 20);

    story.venue.pass(31_000);
    for (int second = 0; second < 120; second++) {
      story.venue.pass(1_000);
      assertThat(Lag.of(story.east.replica())).isNotEqualTo(Lag.LEVEL);
    }
    story.west.disk.setFull(false);
    story.venue.within(5 * MINUTE, () -> Lag.of(story.east.replica()) == Lag.LEVEL);
  }

  @Test
  void aFloodBehindAThinLineDoesNotHoldUpItsAuthorsBan() {
    TwoHalls story = joined();
    Device sam = story.guest(story.east, story.sam);
    story.act(story.east, sam, story.room, new Action.Join());
    story.lines.bitsPerSecond = THIN_LINE;
    for (int i = 0; i < 1_000; i++) {
      Action post = new Action.Post(new BigInteger(20_000, story.venue.random).toString(36), null);
      Request request = new Request(sam, story.room, post, null);
      story.venue.after(100L * i, () -> story.east.tell(each -> each.submit(request, new Reply())));
    }
    story.venue.pass(30_000);

    story.venue.within(40_000, () -> story.attempt(story.north, Act.BAN).refusals.isEmpty());
  }

  @Test
  void aGatewayLeavesAFullHomeServerForOneThatHasRoom() {
    TwoHalls story = joined();
    story.lines.movesOn = true;
    story.north.disk.setFull(true);

    story.liven(story.east, 1);

    story.venue.within(20_000, () -> story.made.stream().allMatch(story.west::holds));
  }

  @ParameterizedTest
  @EnumSource(names = {"BAN", "CLOSING"})
  void aPhoneThatHasJustJoinedFetchesTheRoomFirst(Act act) {
    TwoHalls story = withAPartialPhone();
    story.lines.bitsPerSecond = THIN_LINE;
    History atHome = story.north.replica().history();
    atHome.introductionOf(story.room.author()).forEach(story.phone::publish);
    atHome.listingOf(story.room).forEach(story.phone::publish);
    story.olgaJoins(story.phone);

    assertThat(story.insist(story.phone, act).refusals).isEmpty();
  }

  @Test
  void aPartialPhoneSendsToAServerWhatSpansRoomsThatItLacksEvenAfterARestart() {
    TwoHalls story = withAPartialPhone();
    assertThat(story.insist(story.phone, Act.VENUE_BAN).refusal())
        .isEqualTo(Refused.Reason.RESTRICTED);
    UserId talker = story.guest(story.east, story.venue.print("talker", Role.ATTENDEE)).user();
    assertThat(story.phone.actIn(EventId.VENUE, new Action.Ban(talker)).kind())
        .as("of someone who has done nothing to others")
        .isEqualTo(Kind.BAN);

    story.lines.cutOff(story.phone);
    story.phone.restart();
    story.venue.pass(20 * MINUTE);

    assertThat(story.attempt(story.phone, Act.RETIREMENT).refusal())
        .isEqualTo(Refused.Reason.RESTRICTED);
  }

  private static TwoHalls joined() {
    TwoHalls story = new TwoHalls(1, false);
    story.olgaJoins(story.north);
    story.settle();
    return story;
  }

  private static TwoHalls withAnOldDiskInTheEast() {
    TwoHalls story = joined();
    MemoryStore old = story.east.disk.copy();
    story.liven(story.east, 5);
    story.settle();
    story.lines.cutOff(story.east);
    story.east.restartWith(old);
    story.venue.air.hall(story.east, story.phone);
    story.venue.pass(20 * MINUTE);
    story.east.restart();
    story.venue.pass(20 * MINUTE);
    return story;
  }

  private static TwoHalls withAPartialPhone() {
    TwoHalls story = new TwoHalls(1, true);
    story.liven(story.east, 200);
    story.settle();
    story.switchOnPhone();
    assertThat(story.phone.replica().isPartial()).isTrue();
    return story;
  }
}
