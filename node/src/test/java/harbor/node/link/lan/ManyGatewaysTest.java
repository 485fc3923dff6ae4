package harbor.node.link.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forty gateways that know each other's addresses, on a network that loses a tenth. */
class ManyGatewaysTest {
  private static final int GATEWAYS = 40;
  private static final List<InetSocketAddress> ALL =
      IntStream.rangeClosed(1, GATEWAYS).mapToObj(Hall::address).toList();

  private final Hall hall = new Hall();

  @BeforeEach
  void startOnRoutedNetwork() {
    hall.multicastReaches = (from, to) -> false;
    hall.broadcastWorks = false;
    hall.gatewaysOnBadges = ALL;
    for (hall.gateway = 1; hall.gateway <= GATEWAYS; hall.gateway++) hall.start(hall.gateway);
  }

  @Test
  void theyFormADoubleStarAndNoMesh() {
    hall.pass(5);
    assertThat(hall.floodByUnicast()).isEqualTo(GATEWAYS);

    hall.pass(300);
    assertThat(links()).isEqualTo(2 * GATEWAYS - 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 20})
  void theNextBecomeHubsWhenTheFirstDie(int dead) {
    hall.pass(20);
    for (int i = 1; i <= dead; i++) hall.phones.remove(Hall.address(i));
    hall.pass(dead == 1 ? 0 : 40);
    assertThat(hall.floodByUnicast()).isEqualTo(GATEWAYS - dead);

    hall.pass(300);
    assertThat(links()).isEqualTo(2 * (GATEWAYS - dead) - 3);
  }

  @Test
  void eachPartOfASplitStaysTogetherAndTheyJoinAgain() {
    hall.pass(20);
    hall.reaches = (from, to) -> (from.number > 25) == (to.number > 25);
    hall.pass(300);
    assertThat(links()).isEqualTo((2 * 25 - 3) + (2 * 15 - 3));

    hall.reaches = (from, to) -> true;
    hall.pass(30);
    assertThat(hall.floodByUnicast()).isEqualTo(GATEWAYS);
  }

  @Test
  void theLastInTheListCanBeTheOnlyBridgeBetweenTwoBuildings() {
    hall.reaches =
        (from, to) ->
            (from.number > 25) == (to.number > 25)
                || from.number == GATEWAYS
                || to.number == GATEWAYS;
    hall.pass(300);

    assertThat(hall.floodByUnicast()).isEqualTo(GATEWAYS);
  }

  @Test
  void whereMulticastWorksTheyNeedNoPeers() {
    hall.multicastReaches = (from, to) -> true;
    hall.pass(300);

    assertThat(links()).isZero();
  }

  @Test
  void aPhoneKeepsTwoOfThemAndFindsTheOnlyOneThatItReaches() {
    Hall.Phone phone = hall.start(100);
    hall.pass(20);
    assertThat(phone.peers).hasSize(2);

    hall.reaches =
        (from, to) ->
            Math.max(from.number, to.number) != 101 || Math.min(from.number, to.number) == 39;
    Hall.Phone walledIn = hall.start(101);
    hall.pass(15);
    assertThat(walledIn.peers).hasSize(1);
  }

  @Test
  void addressesThatAreGivenAsPeersAreAllKept() {
    Hall.Phone bridge = hall.start(100, ALL.subList(30, 36).toArray(InetSocketAddress[]::new));
    hall.pass(60);

    assertThat(bridge.peers).hasSize(6 + 2);
  }

  private int links() {
    return hall.phones.values().stream().mapToInt(each -> each.peers.size()).sum() / 2;
  }
}
