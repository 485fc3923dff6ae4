package harbor.node.link.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway with an interface to the hall, through which 10/8 and 198/8 are routed too. */
class ScopeTest {
  private static final InetAddress HALL = host("192.0.2.1");
  private static final InetAddress UPLINK = host("172.16.0.1");

  private static final InetAddress TWIN = host("192.0.2.2");

  private InetAddress towardsTheHall = HALL;
  private final Scope scope =
      new Scope(
          to -> to.getHostAddress().matches("(10|192\\.0|198)\\..*") ? towardsTheHall : UPLINK);

  @BeforeEach
  void useOnlyTheHall() throws IOException {
    NetworkInterface any = NetworkInterface.getNetworkInterfaces().nextElement();
    scope.use(
        new Interfaces(
            List.of(any), List.of(HALL), List.of(Subnet.of(HALL, 24)), List.of(), List.of(TWIN)),
        true);
  }

  @ParameterizedTest
  @CsvSource({
    "192.0.2.77, true",
    "10.9.8.7, true",
    "198.51.100.9, false",
    "203.0.113.9, false",
    "172.16.0.2, false",
    "192.168.7.7, false",
    "127.0.0.1, false"
  })
  void onlyTheHallAndPrivateAddressesBehindItAreLocal(String address, boolean local) {
    assertThat(scope.includes(host(address))).isEqualTo(local);
  }

  @Test
  void anAddressThatWasGivenOrAllowedIsLocalOnlyIfItIsBehindTheHall() {
    scope.configure(
        List.of(new InetSocketAddress("198.51.100.9", 1), new InetSocketAddress("172.16.0.2", 1)));
    scope.allow(List.of(Subnet.of(host("198.18.0.0"), 15), Subnet.of(host("203.0.113.0"), 24)));

    assertThat(scope.includes(host("198.51.100.9"))).isTrue();
    assertThat(scope.includes(host("198.19.3.4"))).isTrue();
    assertThat(scope.includes(host("172.16.0.2"))).isFalse();
    assertThat(scope.includes(host("203.0.113.9"))).isFalse();
  }

  @Test
  void anAddressOfTheHallsSubnetIsNotLocalIfANarrowerRouteLeadsToTheUplink() {
    towardsTheHall = UPLINK;

    assertThat(scope.includes(host("192.0.2.77"))).isFalse();
  }

  @Test
  void itIsLocalIfTheRouteIsThroughASecondInterfaceOnThatSubnet() {
    towardsTheHall = TWIN;

    assertThat(scope.includes(host("192.0.2.77"))).isTrue();
  }

  @Test
  void aPhoneWhoseSocketIsTiedToItsWifiIgnoresTheRoutesUntilItLeavesThatWifi() {
    scope.senderIsTied();
    assertThat(scope.includes(host("172.16.0.2"))).isTrue();
    assertThat(scope.includes(host("203.0.113.9"))).isFalse();

    scope.use(Interfaces.NONE, true);
    assertThat(scope.includes(host("172.16.0.2"))).isFalse();
  }

  private static InetAddress host(String address) {
    return new InetSocketAddress(address, 0).getAddress();
  }
}
