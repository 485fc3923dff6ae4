package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.poster.Ledger;
import harbor.node.poster.Lot;
import harbor.node.poster.NumberSupply;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.Badge;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Reservation;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Real replicas give numbers while their disks are lost. No visitor signs in unless a test says so,
 * so only the reservations can keep a number from being given again.
 */
class PosterNumbersTest {
  private static final long TICK_MILLIS = 250;

  @TempDir Path folder;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("poster.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noNumberIsGivenTwiceWhateverBefallsADisk(long seed) {
    Hall hall = new Hall(seed, 2 + (int) (seed % 3), 300);
    Random random = new Random(seed);
    hall.joinAll();
    for (int round = 0; round < 6; round++) {
      // Any server may be killed. Every two here share a lot, so only one loses disks until all
      // have met again.
      Server unlucky = hall.servers.get(random.nextInt(hall.servers.size()));
      for (int step = 0; step < 12; step++) {
        Server any = hall.servers.get(random.nextInt(hall.servers.size()));
        switch (random.nextInt(8)) {
          case 0 -> hall.splitAtRandom(random);
          case 1 -> hall.joinAll();
          case 2 -> any.kill();
          case 3 -> any.stopAndStart();
          case 4 -> unlucky.wipe();
          case 5 -> unlucky.rollBack(random);
          case 6 -> unlucky.restore(random);
          default -> any.backUp();
        }
        hall.admitFor(random.nextInt(3) == 0 ? random.nextInt(4_000) : 25_000, random);
      }
      hall.joinAll();
      hall.awaitAgreement();
      for (Server each : hall.servers)
        for (int i = 0; i < 10; i++)
          hall.venue.within(300_000, () -> each.give() != null || each.supply.isUsedUp());
    }

    assertThat(hall.given).hasSizeGreaterThan(100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noNumberIsGivenTwiceWhenAllServersLoseTheirDataAtOnce(long seed) {
    Hall hall = new Hall(seed, 2 + (int) (seed % 2), 200);
    Random random = new Random(seed);
    hall.joinAll();
    for (int round = 0; round < 5; round++) {
      for (int step = 0; step < 3; step++) {
        Server any = hall.servers.get(random.nextInt(hall.servers.size()));
        switch (random.nextInt(5)) {
          case 0 -> hall.splitAtRandom(random);
          case 1 -> any.kill();
          case 2 -> any.stopAndStart();
          default -> any.backUp();
        }
        hall.admitFor(random.nextInt(3) == 0 ? random.nextInt(4_000) : 25_000, random);
      }
      // In every second round one of them loses its ledger too, with its whole disk.
      Server unlucky = hall.servers.get(random.nextInt(hall.servers.size()));
      for (Server each : hall.servers) {
        if (round % 2 == 1 && each.equals(unlucky)) each.wipe();
        else if (random.nextBoolean()) each.emptyTheData();
        else each.restoreTheData(random);
      }
      hall.admitFor(25_000, random);
      hall.joinAll();
      hall.admitFor(60_000, random);
      hall.awaitAgreement();
      for (Server each : hall.servers)
        for (int i = 0; i < 10; i++)
          hall.venue.within(300_000, () -> each.give() != null || each.supply.isUsedUp());
    }

    assertThat(hall.given).hasSizeGreaterThan(100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPairWithTwoNewDisksGivesOnlyFreshLotsOnceItHasMetOneOfItsVisitors(long seed) {
    Hall hall = new Hall(seed, 2, 60);
    Server first = hall.servers.get(0);
    Server second = hall.servers.get(1);
    hall.joinAll();
    hall.drain(first, 1);
    Peer phone = new Peer(hall.venue, first.deviceOf(hall.given.iterator().next()));
    hall.drain(first, 39);
    hall.splitAll();

    hall.servers.forEach(Server::wipe);
    hall.venue.meet(first.peer, phone);
    hall.joinAll();
    for (int half = 0; half < 2; half++) {
      for (int tick = 0; tick < 60; tick++) {
        hall.venue.pass(1_000);
        assertThat(first.giveAll()).isZero();
      }
      assertThat(first.supply.hasForgotten()).isTrue();
      first.kill();
    }

    BadgeRange fresh = new BadgeRange(new UserId(5_000), new UserId(5_019));
    first.supply.add(List.of(Lot.certify(hall.venue.venueKey, first.user(), second.user(), fresh)));
    hall.drain(first, 20);
  }

  @Test
  void aVisitorWhoComesLateStopsWhatAForgetfulPairHasClaimedAgain() {
    Hall hall = new Hall(9, 2, 16);
    Server first = hall.servers.get(0);
    hall.joinAll();
    hall.drain(first, 16);
    hall.servers.forEach(Server::wipe);
    hall.venue.within(120_000, () -> first.supply.ready() > 0);

    for (UserId each : hall.given) first.peer.publish(first.deviceOf(each).enrolment());

    assertThat(first.supply.ready()).isZero();
    hall.venue.pass(5_000);
    first.kill();
    hall.venue.pass(60_000);
    assertThat(first.supply.hasForgotten()).isTrue();
  }

  @Test
  void aLedgerThatIsDamagedOrCannotBeWrittenStopsNothing() throws IOException {
    Hall hall = new Hall(10, 2, 100);
    Server first = hall.servers.get(0);
    hall.joinAll();
    hall.drain(first, 10);
    byte[] damaged = Files.readAllBytes(first.ledger);
    // The first claim would be read as a release of all its numbers.
    damaged[2] = (byte) Reservation.Step.RELEASE.ordinal();
    Files.write(first.ledger, damaged);
    Files.createDirectories(Path.of(first.ledger + ".new", "in the way"));

    first.kill();

    hall.venue.within(600_000, () -> first.give() == null && first.supply.isUsedUp());
    assertThat(hall.given).hasSizeGreaterThan(50);
  }

  @Test
  void aServerThatIsCutOffGoesOnWithAnEighthOfItsNumbersOrMore() {
    Hall hall = new Hall(1, 2, 2_000);
    hall.joinAll();
    hall.venue.pass(600_000);
    hall.splitAll();

    assertThat(hall.servers.get(0).giveAll()).isBetween(250, 500);
    assertThat(hall.servers.get(0).supply.isUsedUp()).isFalse();
  }

  @Test
  void aServerThatStartsAloneGivesNothingUntilItMeetsAWitness() {
    Hall hall = new Hall(2, 3, 100);
    Server first = hall.servers.get(0);
    hall.venue.pass(300_000);
    assertThat(first.giveAll()).isZero();

    hall.venue.air.hall(first.peer, hall.servers.get(2).peer);
    hall.drain(first, 100);
  }

  @Test
  void ordinaryRestartsLoseNoNumber() {
    Hall hall = new Hall(3, 2, 200);
    Server first = hall.servers.get(0);
    hall.joinAll();
    for (int restart = 0; restart < 5; restart++) {
      hall.venue.within(120_000, () -> first.supply.ready() > 0);
      assertThat(first.give()).isNotNull();
      first.stopAndStart();
    }

    hall.drain(first, 195);
    assertThat(first.supply.isUsedUp()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aThirdServerRemembersForAPairThatHasLostBothDisks(long seed) {
    Hall hall = new Hall(seed, 3, 60);
    Server first = hall.servers.get(0);
    hall.joinAll();
    hall.drain(first, 100);
    hall.awaitAgreement();

    first.wipe();
    hall.servers.get(1).wipe();
    for (int second = 0; second < 180; second++) {
      hall.venue.pass(1_000);
      first.giveAll();
    }

    assertThat(first.supply.isUsedUp()).isTrue();
  }

  @Test
  void aServerThatLacksWhatOnlyAnUnreachableHomeServerHasStillGivesNumbers() {
    Hall hall = new Hall(6, 2, 100);
    Server first = hall.servers.get(0);
    Peer home = hall.venue.home();
    home.act(new Action.Join());
    for (Server each : hall.servers) hall.venue.internet.connect(each.peer);
    hall.joinAll();
    hall.drain(first, 5);
    hall.splitAll();
    hall.servers.get(1).peer.switchOff();
    for (int i = 0; i < 50; i++) home.post("From afar " + i);
    hall.venue.pass(60_000);

    hall.venue.internet.cut();
    first.peer.restartWith(new MemoryStore());
    first.begin();
    hall.servers.get(1).kill();
    hall.joinAll();

    hall.venue.within(90_000, () -> first.give() != null);
  }

  @Test
  void badgesThatNobodyUsesCountEverywhereAndAfterALossAndCostFewEvents() {
    Hall hall = new Hall(7, 2, 2_000);
    Server first = hall.servers.get(0);
    hall.joinAll();
    hall.drain(first, 1_000);
    hall.venue.pass(30_000);
    first.wipe();

    for (Server each : hall.servers) {
      hall.venue.within(300_000, () -> each.supply.visitorCount() >= 990);
      assertThat(each.supply.visitorCount()).isLessThanOrEqualTo(1_000);
      assertThat(each.peer.held()).hasSizeLessThan(300);
    }
  }

  @Test
  void aThirdServerCannotSpoilALot() {
    Hall hall = new Hall(8, 3, 40);
    Server first = hall.servers.get(0);
    Server thief = hall.servers.get(2);
    EventId room =
        thief.peer.actIn(EventId.VENUE, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL)).id();
    BadgeRange others = first.lots.get(0).range();
    thief.peer.actIn(
        room,
        new Action.Reserve(
            new Reservation(Reservation.Step.CONSENT, first.user(), thief.user(), 1, others)));
    hall.joinAll();

    hall.drain(first, 80);
  }

  @Test
  void twoCopiesOfOneServerShareItsNumbers() {
    Hall hall = new Hall(5, 2, 150);
    Server original = hall.servers.get(0);
    Server copy = new Server(hall, original.badge);
    copy.lots.addAll(original.lots);
    copy.begin();
    hall.servers.add(copy);
    hall.venue.air.hall(original.peer, hall.servers.get(1).peer);
    hall.venue.air.hall(copy.peer, hall.servers.get(1).peer);

    for (int second = 0; second < 600 && hall.given.size() < 150; second++) {
      hall.venue.pass(1_000);
      original.giveAll();
      copy.giveAll();
    }

    assertThat(hall.given).hasSize(150);
  }

  /** Gateways of which each has a lot with each other. */
  private final class Hall {
    final Conference venue;
    final List<Server> servers = new ArrayList<>();
    final Set<UserId> given = new HashSet<>();
    private final List<Set<Peer>> sides = new ArrayList<>();

    Hall(long seed, int count, int lotSize) {
      venue = new Conference(seed);
      for (int i = 0; i < count; i++)
        servers.add(new Server(this, venue.print("gateway " + i, Role.GATEWAY)));
      int first = 1_000;
      for (Server issuer : servers) {
        for (Server witness : servers) {
          if (witness.equals(issuer)) continue;
          BadgeRange range = new BadgeRange(new UserId(first), new UserId(first + lotSize - 1));
          issuer.lots.add(Lot.certify(venue.venueKey, issuer.user(), witness.user(), range));
          first += lotSize;
        }
        issuer.begin();
        issuer.backUp();
      }
      tick();
    }

    private void tick() {
      for (Server each : servers) each.peer.tell(replica -> each.supply.advance());
      venue.after(TICK_MILLIS, this::tick);
    }

    void splitAll() {
      sides.forEach(Set::clear);
      sides.clear();
    }

    void joinAll() {
      splitAll();
      join(servers);
    }

    void splitAtRandom(Random random) {
      splitAll();
      List<Server> shuffled = new ArrayList<>(servers);
      Collections.shuffle(shuffled, random);
      int cut = 1 + random.nextInt(shuffled.size() - 1);
      join(shuffled.subList(0, cut));
      join(shuffled.subList(cut, shuffled.size()));
    }

    private void join(List<Server> side) {
      sides.add(venue.air.hall(side.stream().map(each -> each.peer).toArray(Peer[]::new)));
    }

    /** Until all hold what any holds now. */
    void awaitAgreement() {
      Set<EventId> all = new HashSet<>();
      for (Server each : servers) all.addAll(each.peer.held());
      venue.within(
          300_000, () -> servers.stream().allMatch(each -> each.peer.held().containsAll(all)));
    }

    void admitFor(long millis, Random random) {
      for (long passed = 0; passed <= millis; passed += 1_000) {
        for (Server each : servers) if (random.nextInt(4) == 0) each.give();
        venue.pass(1_000);
      }
    }

    void drain(Server server, int count) {
      int goal = given.size() + count;
      venue.within(
          600_000,
          () -> {
            server.give();
            return given.size() == goal;
          });
    }
  }

  private final class Server {
    final PrintedBadge badge;
    final Peer peer;
    final List<Lot> lots = new ArrayList<>();
    final Path ledger = folder.resolve("ledger-" + UUID.randomUUID());
    NumberSupply supply;
    private final Hall hall;
    private final List<Runnable> images = new ArrayList<>();
    private final List<MemoryStore> backups = new ArrayList<>();
    private final List<byte[]> ledgers = new ArrayList<>();

    Server(Hall hall, PrintedBadge badge) {
      this.hall = hall;
      this.badge = badge;
      peer = new Peer(hall.venue, Device.enrol(badge, SigningKey.generate(hall.venue.random)));
      supply = newSupply();
    }

    private NumberSupply newSupply() {
      return new NumberSupply(
          peer.replica(), new Ledger(ledger, peer.device), peer, hall.venue.random);
    }

    /** Of a visitor to its first lot. */
    Device deviceOf(UserId visitor) {
      Lot lot = lots.get(0);
      SigningKey secret = SigningKey.generate(hall.venue.random);
      Badge given =
          Badge.issueAtDesk(badge.venue(), lot.certificate(), lot.key(), visitor, "Vera", secret);
      return Device.enrol(
          new PrintedBadge(badge.venue(), given, secret), SigningKey.generate(hall.venue.random));
    }

    UserId user() {
      return badge.badge().user();
    }

    void begin() {
      supply = newSupply();
      supply.add(lots);
    }

    @Nullable UserId give() {
      NumberSupply.Grant grant = supply.take();
      if (grant == null) return null;
      assertThat(grant.lot().range().contains(grant.number())).isTrue();
      assertThat(hall.given.add(grant.number())).as("%s is new", grant.number()).isTrue();
      return grant.number();
    }

    int giveAll() {
      int count = 0;
      while (give() != null) count++;
      return count;
    }

    void kill() {
      peer.restart();
      begin();
    }

    void stopAndStart() {
      peer.tell(replica -> requireNonNull(supply.close()));
      kill();
    }

    /** The whole disk. Its set-up folder is copied to it again. */
    void wipe() {
      putLedger(new byte[0]);
      emptyTheData();
    }

    void emptyTheData() {
      peer.replace(badge);
      begin();
    }

    void backUp() {
      Device device = peer.device;
      Runnable image = peer.snapshot();
      images.add(
          () -> {
            peer.device = device;
            image.run();
          });
      backups.add(peer.disk.copy());
      try {
        ledgers.add(Files.exists(ledger) ? Files.readAllBytes(ledger) : new byte[0]);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void putLedger(byte[] bytes) {
      try {
        if (bytes.length == 0) Files.deleteIfExists(ledger);
        else Files.write(ledger, bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** The whole disk, so that nothing on it tells that it is old. */
    void rollBack(Random random) {
      int which = random.nextInt(images.size());
      images.get(which).run();
      putLedger(ledgers.get(which));
      begin();
    }

    /** From a backup, on a new disk. */
    void restore(Random random) {
      putLedger(new byte[0]);
      restoreTheData(random);
    }

    void restoreTheData(Random random) {
      int which = random.nextInt(images.size());
      images.get(which).run();
      peer.restore(backups.get(which));
      begin();
    }
  }
}
