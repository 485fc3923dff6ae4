package harbor.node.link.lan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.link.Organiser;
import harbor.node.link.lan.Hall.Phone;
import harbor.node.link.lan.Packet.Kind;
import harbor.room.identity.Role;
import harbor.room.wire.Malformed;
import harbor.sync.link.Link;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
        .isLessThanOrEqualTo(Peers.Capacity.PHONE.crowded() + AddressSelector.CHOSEN_MAX);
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

  @ParameterizedTest
  @CsvSource({"0, 3", "1, 3", "0, 100", "1, 100"})
  void aNodeWhoseMulticastStopsBeingForwardedGetsAPeerOnceItTalks(int mute, int phones) {
    hall.broadcastWorks = false;
    hall.start(0);
    hall.startCrowd(phones, Hall.address(0));
    hall.pass(1_000);
    Phone muted = requireNonNull(hall.phones.get(Hall.address(mute)));
    talk(10, 2, mute);
    assertThat(muted.peers).isEmpty();

    hall.multicastReaches = (from, to) -> from.number != mute;
    talk(30, 2, mute);

    assertThat(muted.peers).isNotEmpty();
    hall.multicastReaches = (from, to) -> true;
    talk(120, 2, mute);
    assertThat(hall.mostPeers()).isZero();
  }

  @Test
  void soItDoesWhereNobodyIsGivenAnAddress() {
    hall.broadcastWorks = false;
    hall.startCrowd(3);
    Phone muted = hall.start(0);
    talk(60, 0, 1, 2);

    hall.multicastReaches = (from, to) -> from.number != 0;
    for (int claim = 0; claim < 3; claim++) {
      muted.node.receiptIsOverdue(hall.nowMillis);
      talk(10, 0, 1, 2);
    }

    assertThat(muted.peers).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 40})
  void whereMulticastWorksTalkersCheckItCheaplyAndMakeNoPeers(int talkers) {
    hall.start(0);
    hall.startCrowd(40, Hall.address(0));
    hall.pass(1_000);
    hall.peersEverMade = 0;
    long atRest = hall.bytesPerSecondOver(480);

    hall.bytesSent = 0;
    talk(480, IntStream.range(0, talkers).toArray());

    long frameBytesPerSecond = talkers * 38L;
    assertThat(hall.bytesSent / 480 - frameBytesPerSecond - atRest)
        .isLessThan(talkers == 2 ? 30 : 60);
    assertThat(hall.peersEverMade).isZero();
  }

  /** Each of them multicasts a frame every second. */
  private void talk(int seconds, int... numbers) {
    for (int second = 0; second < seconds; second++) {
      for (int number : numbers)
        requireNonNull(hall.phones.get(Hall.address(number))).node.send(Link.EVERYONE, new byte[1]);
      hall.pass(1);
    }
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
  void aCrowdThatIsOneGroupHardlyChangesItsPeers() {
    blockMulticast();
    hall.startCrowd(100);
    hall.pass(60);

    hall.peersEverMade = 0;
    hall.pass(300);
    assertThat(hall.peersEverMade).isLessThan(20);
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
  @ValueSource(ints = {1_200, 2_000, 5_000, 8_000})
  void onASlowLinkEveryPhoneFindsItsGatewayAndFindsItAgainAfterARestart(int roundTripMillis) {
    hall.oneWayMillis = roundTripMillis / 2;
    Phone gateway = startGuestWifi(30);
    hall.pass(60);
    assertThat(gateway.peers).hasSize(30);

    hall.phones.remove(gateway.address);
    hall.pass(180);
    assertThat(hall.floodByUnicast()).isEqualTo(30);

    Phone restarted = hall.start(0);
    hall.pass(180);
    assertThat(restarted.peers).hasSize(30);
  }

  @Test
  void onASlowLinkPhonesThatOnlyAnnounceThemselvesJoinUp() {
    hall.oneWayMillis = 2_500;
    blockMulticast();
    hall.startCrowd(30);
    hall.pass(60);

    assertThat(hall.floodByUnicast()).isEqualTo(30);
  }

  @Test
  void aPhoneThatStepsOutWhileTheGatewayIsDownFindsItsNeighboursAgain() {
    startWithoutGatewayFarApart(8);
    hall.reaches = (from, to) -> from.number != 3_000 && to.number != 3_000;
    hall.pass(1_800);
    assertThat(hall.floodByUnicast()).isEqualTo(7);

    hall.reaches = (from, to) -> true;
    hall.pass(60);
    assertThat(hall.floodByUnicast()).isEqualTo(8);
  }

  @Test
  void aPhoneThatWasOffWhileTheGatewayIsDownIsFoundByThoseWhoKnewIt() {
    startWithoutGatewayFarApart(8);
    hall.phones.remove(Hall.address(3_000));
    hall.pass(300);

    hall.start(3_000, Hall.address(0));
    hall.pass(120);
    assertThat(hall.floodByUnicast()).isEqualTo(8);
  }

  @Test
  void halvesThatEachHaveEnoughPeersJoinUpAfterASplitWithNoGatewayAndNoAnnouncements() {
    startWithoutGatewayFarApart(40);
    hall.reaches = (from, to) -> from.number > 20_000 == to.number > 20_000;
    hall.pass(900);
    assertThat(hall.floodByUnicast()).isEqualTo(20);

    hall.reaches = (from, to) -> true;
    hall.pass(30);
    assertThat(hall.floodByUnicast()).isEqualTo(40);
  }

  @Test
  void phonesWhoseGatewayNeverAnsweredFindEachOtherAtNeighbouringAddresses() {
    blockMulticast();
    hall.broadcastWorks = false;
    for (int i = 1; i <= 8; i++) hall.start(100 + 7 * i, Hall.address(0));
    hall.pass(120);

    assertThat(hall.floodByUnicast()).isEqualTo(8);
    hall.pass(600);
    assertThat(hall.bytesPerSecondOver(300)).isLessThan(8 * 15);
  }

  @Test
  void aPhoneThatHasLongBeenAloneSearchesAgainWhenItHasSomethingToSend() {
    Phone alone = startAloneForAnHour(Hall.address(0));
    // With no configured address, this one makes no search of its own.
    hall.start(alone.number + 6);

    alone.node.seekNeighbours(hall.nowMillis);
    hall.pass(130);

    assertThat(hall.floodByUnicast()).isEqualTo(2);
  }

  @Test
  void thatSearchEndsSoonThoughItFindsNobody() {
    startAloneForAnHour(Hall.address(0)).node.seekNeighbours(hall.nowMillis);

    assertThat(hall.bytesPerSecondOver(390)).isLessThan(120);
    assertThat(hall.bytesPerSecondOver(300)).isLessThan(15);
  }

  @Test
  void thatSearchLeavesOtherNetworksAlone() {
    Phone alone = startAloneForAnHour(new InetSocketAddress("192.0.2.1", 9000));
    hall.start(alone.number + 1);

    alone.node.seekNeighbours(hall.nowMillis);
    hall.pass(130);

    assertThat(hall.peersEverMade).isZero();
  }

  private Phone startAloneForAnHour(InetSocketAddress gateway) {
    blockMulticast();
    hall.broadcastWorks = false;
    Phone alone = hall.start(1_000, gateway);
    hall.pass(3_600);
    return alone;
  }

  @Test
  void aNetworkThatHoldsNoneOfTheConfiguredAddressesIsNotScanned() {
    blockMulticast();
    hall.broadcastWorks = false;
    for (int i = 1; i <= 2; i++) hall.start(i, new InetSocketAddress("192.0.2.1", 9000));
    hall.pass(600);

    assertThat(hall.peersEverMade).isZero();
  }

  @Test
  void phonesTurnToEachOtherForAsLongAsTheirGatewayPassesNothingOn() {
    Phone gateway = startGuestWifi(30);
    hall.pass(60);
    Map<Phone, Long> toGateway = new HashMap<>();
    for (Phone each : hall.phones.values()) toGateway.put(each, Collections.max(each.peers));
    toGateway.remove(gateway);

    toGateway.forEach((phone, peer) -> phone.node.setWorking(peer, false));
    hall.pass(10);
    assertThat(toGateway.keySet()).allMatch(phone -> phone.peers.size() > 1);

    toGateway.forEach((phone, peer) -> phone.node.setWorking(peer, true));
    hall.pass(60);
    assertThat(toGateway.keySet()).allMatch(phone -> phone.peers.size() == 1);
  }

  @Test
  void aGatewayThatHasFailedAChallengeIsNotReliedOnAfterARestartUntilItPassesOne() {
    Phone gateway = startGuestWifi(30);
    hall.pass(60);
    List<Phone> phones = new ArrayList<>(hall.phones.values());
    phones.remove(gateway);
    for (Phone each : phones)
      each.node.setProved(Collections.max(each.peers), false, hall.nowMillis);
    hall.pass(60);

    hall.start(0);
    hall.pass(180);
    assertThat(phones).allMatch(phone -> phone.peers.size() > 1);

    for (Phone each : phones)
      for (long peer : each.peers) each.node.setProved(peer, true, hall.nowMillis);
    // An old peer whose farewell is lost is pinged only after two minutes.
    hall.pass(180);
    assertThat(phones).allMatch(phone -> phone.peers.size() == 1);
  }

  @Test
  void twoStarsThatOnlyAFalsePeerJoinsFindEachOther() {
    blockMulticast();
    hall.broadcastWorks = false;
    Phone liar = hall.start(0);
    List<Phone> ends = List.of(hall.start(1, liar.address), hall.start(2, liar.address));
    hall.pass(10);
    List<Long> toLiar = ends.stream().map(end -> Collections.max(end.peers)).toList();
    for (int i = 0; i < 2; i++) {
      Phone end = ends.get(i);
      List<InetSocketAddress> both = List.of(liar.address, hall.start(3 + i).address);
      end.node.configure(both, List.of(), hall.nowMillis);
    }
    hall.pass(120);
    assertThat(ends).allMatch(end -> end.peers.size() == 2);

    for (int i = 0; i < 2; i++) ends.get(i).node.setProved(toLiar.get(i), false, hall.nowMillis);
    hall.pass(60);
    assertThat(ends).allMatch(end -> end.peers.size() > 2);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "4, false", "40, true"})
  void twoStarsFindEachOtherWhileThePeerThatJoinsThemIsOff(int leaves, boolean wasOn) {
    blockMulticast();
    hall.broadcastWorks = false;
    hall.reaches = (from, to) -> wasOn || (from.number != 0 && to.number != 0);
    InetSocketAddress gateway = hall.start(0).address;
    for (int star = 0; star < 2; star++) {
      int first = 1 + star * (leaves + 1);
      InetSocketAddress centre = hall.start(first, Hall.address(first + 1)).address;
      for (int leaf = 1; leaf <= leaves; leaf++) hall.start(first + leaf, centre, gateway);
    }
    hall.pass(wasOn ? 600 : 0);

    hall.phones.remove(gateway);
    hall.pass(240);

    assertThat(hall.floodByUnicast()).isEqualTo(2 * (leaves + 1));
  }

  @Test
  void soDoTheyWhenItWasTheOnlyOneOfManyListedGatewaysThatWorked() {
    blockMulticast();
    hall.broadcastWorks = false;
    hall.gatewaysOnBadges = Stream.of(0, 50, 51, 52, 53).map(Hall::address).toList();
    InetSocketAddress gateway = hall.start(0).address;
    for (int first : new int[] {1, 3}) {
      hall.start(first, Hall.address(first + 1));
      hall.start(first + 1, Hall.address(first));
    }
    hall.pass(30);

    hall.phones.remove(gateway);
    hall.pass(300);

    assertThat(hall.floodByUnicast()).isEqualTo(4);
  }

  @Test
  void aLargeStarStaysOneWhileASecondGatewayIsOffAndLosesItsBridgesAfterwards() {
    blockMulticast();
    hall.broadcastWorks = false;
    hall.start(0);
    List<Phone> phones = new ArrayList<>();
    for (int i = 2; i < 122; i++) phones.add(hall.start(i, Hall.address(0), Hall.address(1)));
    hall.pass(3_000);
    assertThat(phones.stream().mapToInt(phone -> phone.peers.size() - 1).sum() / 2).isLessThan(45);

    hall.start(1);
    hall.pass(240);
    assertThat(phones).allMatch(phone -> phone.peers.size() == 2);
  }

  @Test
  void aGatewayThatIsAskedAtItsSecondAddressAndAnswersFromItsFirstIsAPeer() {
    blockMulticast();
    hall.broadcastWorks = false;
    InetSocketAddress second = new InetSocketAddress("192.0.2.1", 9000);
    hall.secondAddresses.put(second, hall.start(0).address);
    hall.startCrowd(5, second);
    hall.pass(10);
    assertThat(hall.floodByUnicast()).isEqualTo(6);

    int made = hall.peersEverMade;
    hall.pass(600);
    assertThat(hall.peersEverMade).isEqualTo(made);
  }

  @ParameterizedTest
  @CsvSource({"600, 10", "1280, 10", "1399, 1"})
  void whereOnlySmallMulticastPassesPhonesTurnToUnicast(int bytesMax, int reachedByUnicast) {
    hall.multicastBytesMax = bytesMax;
    hall.startCrowd(9);
    Phone hub = hall.start(0);
    hall.pass(60);

    for (int second = 0; second < 60; second++) {
      for (int bytes : new int[] {100, 900, 1_399}) hub.node.send(Link.EVERYONE, new byte[bytes]);
      hall.pass(1);
    }

    assertThat(hall.floodByUnicast()).isEqualTo(reachedByUnicast);
  }

  @Test
  void largeFramesThatAFullQueueDropsAreNotTakenForALimit() {
    hall.startCrowd(10);
    hall.pass(60);
    hall.peersEverMade = 0;

    for (int second = 0; second < 60; second++) {
      hall.reaches = (from, to) -> false;
      for (Phone each : hall.phones.values()) each.node.send(Link.EVERYONE, new byte[1_399]);
      hall.reaches = (from, to) -> true;
      talk(1, 1, 2);
    }

    assertThat(hall.peersEverMade).isZero();
  }

  @ParameterizedTest
  @CsvSource({"548, 0", "700, 0", "972, 0", "1258, 0", "1399, 0", "1258, 1000"})
  void largeFramesReachAPeerOverAPathThatDropsLargeDatagrams(int bytesMax, int oneWayMillis) {
    hall.oneWayMillis = oneWayMillis;
    Phone gateway = startGuestWifi(0);
    Phone ana = hall.start(1, gateway.address);
    hall.pass(60);
    byte[] frame = new byte[1_399];
    new Random(1).nextBytes(frame);

    hall.unicastBytesMax = bytesMax;
    // The limit is tried again every five minutes.
    for (int minute = 0; minute < 12; minute++) {
      gateway.longFramesOfPeers.clear();
      sendEachSecond(ana, frame, 60);
      assertThat(gateway.longFramesOfPeers).as("minute %d", minute).isNotEmpty();
      assertThat(gateway.longFramesOfPeers).allMatch(each -> Arrays.equals(each, frame));
    }
  }

  @Test
  void lossIsNotTakenForALimitAndALimitThatHasGoneIsForgotten() {
    Phone gateway = startGuestWifi(0);
    Phone ana = hall.start(1, gateway.address);
    hall.pass(60);
    hall.unicastBytesMax = 1_258;
    sendEachSecond(ana, new byte[1_399], 60);
    hall.unicastBytesMax = Integer.MAX_VALUE;
    hall.pass(300);

    hall.bytesSent = 0;
    sendEachSecond(ana, new byte[1_399], 3_600);

    // A whole frame takes 1,436 bytes, and one in fragments at least 1,479.
    assertThat(hall.bytesSent / 3_600).isLessThan(1_450);
  }

  private void sendEachSecond(Phone sender, byte[] frame, int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (long peer : sender.peers) sender.node.send(peer, frame);
      hall.pass(1);
    }
  }

  @Test
  void aStrangerWhoProbesEverySecondDoesNotHidePhonesFromEachOther() {
    blockMulticast();
    hall.broadcastWorks = false;
    hall.startCrowd(2, Hall.address(0));

    Packet probe = new Packet(Kind.PROBE, 5, new byte[Cookies.BYTES]);
    for (int second = 0; second < 900 && hall.mostPeers() == 0; second++) {
      for (Phone each : hall.phones.values())
        each.node.heardInCommon(Hall.address(666), probe, hall.nowMillis);
      hall.pass(1);
    }

    assertThat(hall.mostPeers()).isOne();
  }

  @Test
  void forgedReportsOfLargeFramesAreForgottenWithinTwoMinutes() {
    hall.startCrowd(10);
    hall.pass(60);

    Packet report = new Packet(Kind.BEACON, 5, new byte[] {5, 0});
    for (int i = 0; i < 6; i++)
      for (Phone each : hall.phones.values()) deliver(each, Hall.address(666), report);
    hall.pass(120);

    assertThat(hall.mostPeers()).isZero();
  }

  @Test
  void forgedReportsOfLargeFramesLeaveACrowdJoinedAndLapse() {
    hall.startCrowd(10);
    hall.pass(60);

    Packet report = new Packet(Kind.BEACON, 5, new byte[] {-1, -1});
    for (int i = 0; i < 6; i++)
      for (Phone each : hall.phones.values()) deliver(each, Hall.address(666), report);
    hall.pass(60);
    assertThat(hall.floodByUnicast()).isEqualTo(10);

    hall.pass(600);
    assertThat(hall.mostPeers()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ANNOUNCE", "ASK", "ANSWER", "PEER_FRAME", "BYE", "PROBE", "HERE"})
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

  private Phone startGuestWifi(int phones) {
    blockMulticast();
    hall.broadcastWorks = false;
    Phone gateway = hall.start(0);
    hall.startCrowd(phones, gateway.address);
    return gateway;
  }

  /** Their addresses are too far apart for a scan to find them. */
  private void startWithoutGatewayFarApart(int phones) {
    Phone gateway = startGuestWifi(0);
    for (int i = 1; i <= phones; i++) hall.start(1_000 * i, gateway.address);
    hall.pass(60);
    hall.phones.remove(gateway.address);
    hall.pass(90);
    assertThat(hall.floodByUnicast()).isEqualTo(phones);
  }

  private void blockMulticast() {
    hall.multicastReaches = (from, to) -> false;
  }
}
