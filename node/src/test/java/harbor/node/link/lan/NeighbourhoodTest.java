package harbor.node.link.lan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.link.Organiser;
import harbor.node.link.lan.Hall.Phone;
import harbor.node.link.lan.Packet.Kind;
import harbor.room.identity.Role;
import harbor.room.wire.Malformed;
import harbor.sync.link.Link;
import java.net.InetSocketAddress;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NeighbourhoodTest {
  private final Hall hall = new Hall();

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 100, 500})
  void whereMulticastWorksLossMakesHardlyAnyPeersAndLittleTraffic(int phones) {
    hall.startCrowd(phones);
    hall.pass(60);
    long bytesPerSecond = hall.bytesPerSecondOver(300);

    assertThat(bytesPerSecond).isLessThan(100 + 15L * phones);
    assertThat(hall.peersEverMade).isLessThanOrEqualTo(phones / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 100, 500})
  void whereItIsBlockedACrowdJoinsUpByUnicastAtAFlatCostForEachPhone(int phones) {
    blockMulticast();
    hall.startCrowd(phones);
    hall.pass(10);
    assertThat(hall.floodByUnicast()).isEqualTo(phones);

    hall.pass(50);
    long bytesPerSecond = hall.bytesPerSecondOver(300);
    assertThat(bytesPerSecond).isLessThan(100 + 70L * phones);
    assertThat(hall.floodByUnicast()).isEqualTo(phones);
    assertThat(hall.mostPeers())
        .isLessThanOrEqualTo(Peers.Capacity.PHONE.crowded() + Seeker.CHOSEN_MAX);
  }

  @Test
  void withBroadcastBlockedTooOneConfiguredAddressIsEnoughAndIsNotNeededForLong() {
    blockMulticast();
    hall.broadcastWorks = false;
    hall.start(0);
    hall.startCrowd(100, Hall.address(0));
    hall.pass(20);
    assertThat(hall.floodByUnicast()).isEqualTo(101);

    hall.phones.remove(Hall.address(0));
    hall.pass(30);
    assertThat(hall.floodByUnicast()).isEqualTo(100);
  }

  @Test
  void aHundredPhonesAtRestCostLittleWithMulticastOrWithOnlyOneAddress() {
    hall.startCrowd(100);
    hall.pass(60);
    long withMulticast = hall.bytesPerSecondOver(300);
    blockMulticast();
    hall.broadcastWorks = false;
    hall.start(0);
    hall.startCrowd(100, Hall.address(0));
    hall.pass(300);
    long withOneAddress = hall.bytesPerSecondOver(300);

    assertThat(withMulticast).isLessThan(100);
    assertThat(withOneAddress).isLessThan(600);
  }

  @Test
  void whileOnePhoneMulticastsFramesDiscoveryAllButRestsYetNoticesAFilter() {
    hall.startCrowd(100);
    Phone hub = hall.start(0);
    long discoveryBytes = 0;
    for (int round = 0; round < 80; round++) {
      hub.node.send(Link.EVERYONE, new byte[1]);
      long bytes = 5 * hall.bytesPerSecondOver(5);
      if (round >= 20) discoveryBytes += bytes;
    }
    assertThat(discoveryBytes / 300).isLessThan(25);

    blockMulticast();
    hall.pass(50);

    assertThat(hall.floodByUnicast()).isEqualTo(101);
  }

  @Test
  void oneGatewayServesAThousandIsolatedPhonesAndHasThemBackSoonAfterARestart() {
    blockMulticast();
    hall.broadcastWorks = false;
    hall.reaches = (from, to) -> from.number == 0 || to.number == 0;
    hall.gateway = 0;
    hall.start(0);
    hall.startCrowd(1_000, Hall.address(0));
    hall.pass(10);
    assertThat(hall.floodByUnicast()).isEqualTo(1_001);
    hall.pass(290);
    assertThat(hall.bytesPerSecondOver(60)).isLessThan(8_000);

    Phone restarted = hall.start(0);
    hall.pass(30);

    assertThat(restarted.peers).hasSize(1_000);
  }

  @Test
  void peersComeWhenMulticastStopsAndGoWhenItWorksAgain() {
    hall.startCrowd(20);
    hall.pass(60);

    blockMulticast();
    hall.pass(25);
    assertThat(hall.floodByUnicast()).isEqualTo(20);

    hall.multicastReaches = (from, to) -> true;
    hall.pass(90);
    assertThat(hall.mostPeers()).isZero();
  }

  @Test
  void aPhoneThatIsDeafToMulticastAndOneThatIsMuteBothGetPeers() {
    hall.multicastReaches = (from, to) -> to.number != 100 && from.number != 101;
    hall.startCrowd(20);
    hall.pass(60);

    Phone deaf = hall.start(100);
    Phone mute = hall.start(101);
    hall.pass(20);

    assertThat(deaf.peers).isNotEmpty();
    assertThat(mute.peers).isNotEmpty();
  }

  @Test
  void aPhoneThatStopsListeningAsksThoseItLastHeardAtOnceIfItIsToldAndOtherwiseLater() {
    hall.startCrowd(20);
    Phone told = hall.start(100);
    Phone untold = hall.start(101);
    hall.pass(120);

    told.listens = false;
    untold.listens = false;
    told.node.multicastStopped(hall.nowMillis);

    hall.pass(5);
    assertThat(told.peers).isNotEmpty();
    hall.pass(45);
    assertThat(untold.peers).isNotEmpty();
  }

  @Test
  void groupsThatFormedApartFindEachOther() {
    blockMulticast();
    hall.reaches = (from, to) -> from.number % 2 == to.number % 2;
    hall.startCrowd(40);
    hall.pass(120);
    assertThat(hall.floodByUnicast()).isEqualTo(20);

    hall.reaches = (from, to) -> true;
    hall.pass(20);
    assertThat(hall.floodByUnicast()).isEqualTo(40);
  }

  @Test
  void aPeerThatRestartsGetsANewNumberAndOneThatVanishesLeaves() {
    blockMulticast();
    Phone ana = hall.start(1);
    hall.start(2);
    hall.pass(10);
    assertThat(ana.peers).containsExactly(0L);

    hall.start(2);
    hall.pass(10);
    assertThat(ana.peers).containsExactly(1L);

    hall.phones.remove(Hall.address(2));
    hall.pass(30);
    assertThat(ana.peers).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ANNOUNCE", "ASK", "ANSWER", "PEER_FRAME", "BYE"})
  void aForgedAddressNeverBecomesAPeerNorGetsMoreThanWasForged(Kind kind) {
    blockMulticast();
    Phone ana = hall.start(1);
    InetSocketAddress victim = Hall.address(666);
    byte[] greeting = new Greeting(1, 2, false, true, true, victim).encode();
    int forgedBytes = 0;
    for (int i = 0; i < 20; i++) {
      Packet forged = new Packet(kind, 5, i % 2 == 0 ? greeting : new byte[0]);
      forgedBytes += forged.encode(0).length;
      deliver(ana, victim, forged);
      hall.pass(5);
    }

    assertThat(hall.bytesToNobody).isLessThanOrEqualTo(forgedBytes);
    assertThat(hall.peersEverMade).isZero();
  }

  @Test
  void aStormOfNonsenseFromAllAddressesDoesNotKeepTwoPhonesApart() {
    blockMulticast();
    Phone ana = hall.start(1);
    hall.start(2);
    Random random = new Random(1);
    for (int i = 0; i < 50_000; i++) {
      byte[] body = new byte[random.nextBoolean() ? Greeting.BYTES : random.nextInt(40)];
      if (random.nextBoolean()) random.nextBytes(body);
      Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
      deliver(ana, Hall.address(3 + i), new Packet(kind, random.nextInt(), body));
      if (i % 5_000 == 0) hall.pass(1);
    }

    assertThat(ana.peers).hasSize(1);
    assertThat(hall.peersEverMade).isEqualTo(2);
  }

  @Test
  void anotherVenuesPacketsAreNotRead() {
    int ours = Packet.tagOf(new Organiser(1).device(Role.HOME).venue());
    int theirs = Packet.tagOf(new Organiser(2).device(Role.HOME).venue());
    Packet packet = new Packet(Kind.ANNOUNCE, 1, new byte[] {7});

    assertThat(Packet.decode(ours, packet.encode(ours)).body()).containsExactly(7);
    assertThatThrownBy(() -> Packet.decode(ours, packet.encode(theirs)))
        .isInstanceOf(Malformed.class);
  }

  private void deliver(Phone to, InetSocketAddress from, Packet packet) {
    try {
      to.node.heardInCommon(from, packet, hall.nowMillis);
      to.node.heardAlone(from, packet, hall.nowMillis);
    } catch (Malformed e) {
      // The socket drops it.
    }
  }

  private void blockMulticast() {
    hall.multicastReaches = (from, to) -> false;
  }
}
