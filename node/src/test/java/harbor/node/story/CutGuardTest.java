package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Request;
import harbor.node.folder.LagFile.Lag;
import harbor.node.siblings.Siblings;
import harbor.node.store.MemoryStore;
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
import harbor.room.graph.Placed;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.sync.frame.Item;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private static final Action TALK = new Action.Post("Still here", null);

  enum Act {
    BAN,
    KICK,
    DEMOTION,
    CLOSING,
    VENUE_BAN,
    RETIREMENT;

    Action against(UserId user) {
      return switch (this) {
        case BAN, VENUE_BAN -> new Action.Ban(user);
        case KICK -> new Action.Kick(user);
        case DEMOTION -> new Action.SetPower(PowerLevels.USUAL.with(user, -1));
        case CLOSING -> new Action.SetJoinRule(JoinRule.INVITE);
        case RETIREMENT -> new Action.Retire(user, Revocation.Reason.STOLEN);
      };
    }

    boolean spansVenue() {
      return this == VENUE_BAN || this == RETIREMENT;
    }

    boolean mustKeep(RoomEvent event) {
      if (this == CLOSING) return event.kind() == Kind.JOIN;
      return event.kind() == Kind.INVITE || (this != VENUE_BAN && event.isTalk());
    }
  }

  /** Two home servers with a gateway each. Olga moderates, and Sam is her subject. */
  private static final class Story {
    final Conference venue;
    final Peer north;
    final Peer south;
    final Peer east;
    final Peer west;
    final Peer phone;
    final List<Peer> servers;
    final Backbone lines;
    final EventId room;
    final PrintedBadge sam;
    final List<RoomEvent> made = new ArrayList<>();
    private final Map<Peer, Device> olgas = new HashMap<>();

    /**
     * @param isBusy so much is said elsewhere that a phone takes only its own rooms
     */
    Story(long seed, boolean isBusy) {
      venue = new Conference(seed);
      north = new Peer(venue, venue.enrol("north", Role.HOME));
      south = new Peer(venue, venue.enrol("south", Role.HOME));
      east = venue.gateway("east");
      west = venue.gateway("west");
      servers = List.of(north, south, east, west);
      lines = new Backbone(venue, north, south);
      lines.connect(east, north, south);
      lines.connect(west, south, north);
      venue.pass(MINUTE);
      Device rita = guest(north, venue.print("rita", Role.ATTENDEE));
      Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
      room = act(north, rita, EventId.VENUE, create).id();
      EventId other = act(north, rita, EventId.VENUE, create).id();
      for (int i = 0; isBusy && i < Item.Appetite.EVENTS_MAX + 100; i++)
        act(north, rita, other, new Action.Post("word " + i, null));
      sam = venue.print("sam", Role.ATTENDEE);
      PrintedBadge olga = venue.print("olga", Role.ORGANISER);
      for (Peer each : servers) olgas.put(each, guest(each, olga));
      phone = new Peer(venue, Device.enrol(olga, SigningKey.generate(venue.random)));
      olgas.put(phone, phone.device);
      settle();
    }

    Device guest(Peer host, PrintedBadge badge) {
      Device device = Device.enrol(badge, SigningKey.generate(venue.random));
      host.tell(each -> each.host(device.enrolment(), refusal -> {}));
      return device;
    }

    /** Sam talks and invites someone, and a newcomer joins. */
    void liven(Peer host, int messages) {
      Device device = guest(host, sam);
      act(host, device, room, new Action.Join());
      for (int i = 0; i < messages; i++) {
        String text = new BigInteger(12_000, venue.random).toString(36);
        made.add(act(host, device, room, new Action.Post(text, null)));
      }
      UserId friend = venue.enrol("friend", Role.ATTENDEE).user();
      made.add(act(host, device, room, new Action.Invite(friend)));
      Device newcomer = guest(host, venue.print("newcomer", Role.ATTENDEE));
      made.add(act(host, newcomer, room, new Action.Join()));
    }

    void settle() {
      venue.awaitAgreement(servers.toArray(Peer[]::new));
      venue.pass(MINUTE);
    }

    void olgaJoins(Peer host) {
      act(host, olgaAt(host), room, new Action.Join());
    }

    void switchOnPhone() {
      lines.connect(phone, north, south);
      venue.pass(MINUTE);
    }

    Device olgaAt(Peer host) {
      return requireNonNull(olgas.get(host));
    }

    Reply attempt(Peer host, Act act) {
      EventId where = act.spansVenue() ? EventId.VENUE : room;
      return ask(host, olgaAt(host), where, act.against(sam.badge().user()));
    }

    /** Tries until it is signed, or is sent to a server. */
    Reply insist(Peer host, Act act) {
      Set<Peer> connected = lines.connectedTo(host);
      List<RoomEvent> owed =
          made.stream()
              .filter(act::mustKeep)
              .filter(event -> connected.stream().anyMatch(each -> accepts(each, event)))
              .toList();
      long end = venue.steadyMillis() + 5 * MINUTE;
      Reply reply = attempt(host, act);
      while (reply.refusals.contains(Refused.Reason.CATCHING_UP)) {
        assertThat(venue.steadyMillis()).as("the refusal ends").isLessThan(end);
        venue.pass(500);
        reply = attempt(host, act);
      }
      if (reply.refusals.isEmpty()) {
        var order = host.replica().arrivals();
        long signedAt = order.arrivalOf(reply.event().id());
        assertThat(owed.stream().map(each -> order.arrivalOf(each.id())))
            .as("what %s had at its %s", host, act)
            .allMatch(arrival -> arrival > 0 && arrival < signedAt);
      }
      return reply;
    }

    RoomEvent act(Peer host, Device author, EventId where, Action action) {
      List<RoomEvent> signed = new ArrayList<>();
      venue.within(3 * MINUTE, () -> signed.addAll(ask(host, author, where, action).confirmations));
      return signed.get(0);
    }

    Reply ask(Peer host, Device author, EventId where, Action action) {
      Reply reply = new Reply();
      host.tell(each -> each.submit(new Request(author, where, action, null), reply));
      venue.within(10_000, reply::hasCome);
      return reply;
    }

    static boolean accepts(Peer peer, RoomEvent event) {
      History history = peer.replica().history();
      Placed placed = history.placed(event.id());
      return placed != null && history.verdict(placed).isAccepted();
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, 54L * Integer.getInteger("fuzz.times", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underRandomFaultsFromEveryRole(long seed) {
    Act act = Act.values()[(int) (seed % 6)];
    int role = (int) (seed / 6 % 3);
    Story story = new Story(seed, role == 2 && seed / 18 % 3 == 0);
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

    Reply reply = story.insist(signer, act);

    if (!act.spansVenue() || !signer.replica().isPartial()) assertThat(reply.refusals).isEmpty();
  }

  /** No guard can see across a split, so here the servers make good what the ban had not seen. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void acrossRandomSplitsABanKeepsWhatAServerHadBeforeItAndNothingLater(long seed) {
    Story story = new Story(seed, false);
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
        assertThat(Story.accepts(each, talk)).as("at %s", each).isEqualTo(before.contains(talk));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHomeServerWaitsForWhatAHallOrAnotherHomeServerHasAndTakesTalkMeanwhile(boolean atSibling) {
    Story story = joined();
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

  @Test
  void aHallThatIsCutOffAgainHoldsABanUpOnlyForAWhile() {
    Story story = joined();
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
    Story story = joined();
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
    Story story = joined();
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
    Story story = joined();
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
  @EnumSource
  void aGatewayWithAnOldDiskAndNoLineTakesTalkAndSignsNoCut(Act act) {
    Story story = withAnOldDiskInTheEast();
    assertThat(story.attempt(story.east, act).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    assertThat(Lag.of(story.east.replica())).isEqualTo(Lag.BEHIND);
    story.ask(story.east, story.olgaAt(story.east), story.room, TALK).event();

    story.lines.mend();
    story.venue.within(MINUTE, () -> story.east.replica().status().online());

    assertThat(story.insist(story.east, act).refusals).isEmpty();
  }

  @Test
  void andSaysThatItIsCatchingUp() {
    assertThat(withAnOldDiskInTheEast().east.replica().status().catchingUp()).isTrue();
  }

  @Test
  void aPhoneDoesNotMakeOneOfSeveralHomeServersWholeAfterALostDisk() {
    Story story = joined();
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
    Story story = joined();
    story.servers.forEach(story.lines::cutOff);
    story.north.publish(story.venue.end());
    story.venue.pass(5 * MINUTE);

    story.lines.restart(story.north, story.north::restart);

    story.venue.within(
        MINUTE, () -> story.north.replica().siblings().state() == Siblings.State.SERVING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norTheOnlyOneUntilItHasMetAGatewayOrAllAreRevoked(boolean isRevoked) {
    Conference venue = new Conference(1);
    Peer home = venue.home();
    Peer gateway = venue.gateway("gateway");
    Peer ana = venue.member("ana");
    venue.meet(home, gateway, ana);
    MemoryStore old = home.disk.copy();
    gateway.publish(venue.organisersMessage("Lost with the disk", venue.wallMillis(), 0));
    venue.meet(home, gateway);
    home.restartWith(old);
    venue.internet.connect(ana);
    venue.pass(20 * MINUTE);
    assertThat(home.replica().status().catchingUp()).isTrue();

    if (isRevoked)
      home.publish(venue.revoke(gateway.device.user(), Revocation.Reason.ENDED, Cut.KEEPS_NOTHING));
    else venue.internet.connect(gateway);

    venue.within(MINUTE, () -> !home.replica().status().catchingUp());
    assertThat(home.held().containsAll(gateway.held())).isNotEqualTo(isRevoked);
  }

  @Test
  void aGuestOfARestoredGatewayWaitsForHerOwnChainHoweverLongAndNobodyElseDoes() {
    Story story = joined();
    Device sam = story.guest(story.east, story.sam);
    story.act(story.east, sam, story.room, new Action.Join());
    story.settle();
    MemoryStore old = story.east.disk.copy();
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
    story.lines.restart(story.east, () -> story.east.restartWith(old));
    story.venue.pass(160_000);
    RoomEvent last = story.made.get(0);

    story.act(story.east, story.olgaAt(story.east), story.room, TALK);
    assertThat(Story.accepts(story.east, last)).as("when another guest could speak").isFalse();

    List<RoomEvent> next = new ArrayList<>();
    story.venue.within(
        20 * MINUTE, () -> next.addAll(story.ask(story.east, sam, story.room, TALK).confirmations));
    assertThat(next.get(0).link()).isEqualTo(last.id().asLink());
  }

  @ParameterizedTest
  @EnumSource
  void aModeratorsTalkPassesHerWaitingActUnlessThatIsToShutReadersOut(Act act) {
    Story story = joined();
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
    Story story = joined();
    story.venue.air.hall(story.east, story.phone);
    story.lines.cutOff(story.east);
    story.venue.pass(3 * MINUTE);
    assertThat(Lag.of(story.east.replica())).isEqualTo(Lag.ALONE);

    story.lines.mend();

    story.venue.within(MINUTE, () -> Lag.of(story.east.replica()) == Lag.LEVEL);
  }

  @Test
  void norDoesAGatewayThatIsBehind() {
    Story story = joined();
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
    Story story = joined();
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
    Story story = joined();
    story.lines.movesOn = true;
    story.north.disk.setFull(true);

    story.liven(story.east, 1);

    story.venue.within(20_000, () -> story.made.stream().allMatch(story.west::holds));
  }

  @ParameterizedTest
  @EnumSource(names = {"BAN", "CLOSING"})
  void aPhoneThatHasJustJoinedFetchesTheRoomFirst(Act act) {
    Story story = withAPartialPhone();
    story.lines.bitsPerSecond = THIN_LINE;
    History atHome = story.north.replica().history();
    atHome.introductionOf(story.room.author()).forEach(story.phone::publish);
    atHome.listingOf(story.room).forEach(story.phone::publish);
    story.olgaJoins(story.phone);

    assertThat(story.insist(story.phone, act).refusals).isEmpty();
  }

  @Test
  void aPartialPhoneSendsToAServerWhatSpansRoomsThatItLacksEvenAfterARestart() {
    Story story = withAPartialPhone();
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

  private static Story joined() {
    Story story = new Story(1, false);
    story.olgaJoins(story.north);
    story.settle();
    return story;
  }

  private static Story withAnOldDiskInTheEast() {
    Story story = joined();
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

  private static Story withAPartialPhone() {
    Story story = new Story(1, true);
    story.liven(story.east, 200);
    story.settle();
    story.switchOnPhone();
    assertThat(story.phone.replica().isPartial()).isTrue();
    return story;
  }
}
