package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes on real interfaces, with 10% loss. */
class LocalNetworkIT {
  private static final String MULTICAST = "ip daddr 224.0.0.0/4";
  private static final String BROADCAST = "meta pkttype broadcast";
  private static final int MESSAGES_EACH = 25;

  @TempDir Path folder;
  private final List<Shell> hosts = new ArrayList<>();
  private SmallVenue venue;

  @BeforeEach
  void makeVenue() throws Exception {
    venue = new SmallVenue(folder);
  }

  @AfterEach
  void killAll() throws InterruptedException {
    venue.killAll();
  }

  @Test
  void withMulticast() throws Exception {
    try (Namespaces hall = new Namespaces(folder)) {
      converge(hall, "");
      assertThat(counted("group frames")).isGreaterThan(counted("peer frames"));
    }
  }

  @Test
  void withMulticastBlocked() throws Exception {
    try (Namespaces hall = new Namespaces(folder)) {
      converge(hall, "", MULTICAST);
      assertThat(counted("group frames")).isZero();
    }
  }

  @Test
  void withBroadcastBlockedTooAndOnlyTheGatewayKnown() throws Exception {
    try (Namespaces hall = new Namespaces(folder)) {
      converge(hall, " --peer 192.0.2.1:8429", MULTICAST, BROADCAST);
      assertThat(counted("group frames")).isZero();
    }
  }

  @Test
  void aNodeListensAgainAfterItsInterfaceIsMadeAnewWhileItSleeps() throws Exception {
    // With the same hardware address, it has the same IPv6 address too.
    String plugIn =
        """
        ip link add name wlan1 address 02:00:00:00:00:01 type veth peer name air &&
        ip address add 198.51.100.2/24 broadcast + dev wlan1 &&
        ip link set air up && ip link set wlan1 up
        """;
    try (Namespaces hall = new Namespaces(folder)) {
      Shell host = hall.host(1);
      Namespaces.sh(host, plugIn);
      long pid = venue.start(host, SmallVenue.ANA + " --lan wlan1").pid();
      Callable<Boolean> listens =
          () -> Namespaces.sh(host, "ip maddress show dev wlan1").contains("239.255.72.66");
      Shell.await("it listens", listens);

      Namespaces.sh(host, "kill -STOP " + pid + " && ip link delete wlan1 && " + plugIn);
      assertThat(listens.call()).isFalse();
      Namespaces.sh(host, "kill -CONT " + pid);

      Shell.await("it listens again", listens);
    }
  }

  @Test
  void aNodeListensOnceTheSystemLetsItJoinTheGroup() throws Exception {
    String limit = "echo %d > /proc/sys/net/ipv4/igmp_max_memberships";
    try (Namespaces hall = new Namespaces(folder)) {
      Shell host = hall.host(1);
      Namespaces.sh(host, limit.formatted(0));
      venue.start(host, SmallVenue.ANA);
      Callable<Boolean> listens =
          () -> Namespaces.sh(host, "ip maddress show").contains("239.255.72.66");
      // Long enough for its first try.
      Thread.sleep(2_000);
      assertThat(listens.call()).isFalse();

      Namespaces.sh(host, limit.formatted(20));

      Shell.await("it listens", listens);
    }
  }

  /** Only the gateway is told of the room. All talk, and the last phone comes late. */
  private void converge(Namespaces hall, String phoneOptions, String... blocked) throws Exception {
    for (int number = 1; number <= 4; number++) hosts.add(hall.host(number, blocked));
    List<RunningNode> nodes = new ArrayList<>();
    nodes.add(
        venue.start(hosts.get(0), SmallVenue.GATEWAY + " --import v/venue.events --lan-port 8429"));
    nodes.add(venue.start(hosts.get(1), SmallVenue.ANA + phoneOptions));
    nodes.add(venue.start(hosts.get(2), SmallVenue.BEN + phoneOptions));
    for (RunningNode node : nodes) node.join(venue.room);

    List<String> said = new ArrayList<>();
    for (int i = 0; i < MESSAGES_EACH * nodes.size(); i++) {
      // Every fifth takes several datagrams.
      said.add("message " + i + "!".repeat(i % 5 == 0 ? 4_000 : 0));
      nodes.get(i % nodes.size()).say(venue.room, said.get(i));
    }
    RunningNode latecomer = venue.start(hosts.get(3), SmallVenue.CY + phoneOptions);
    latecomer.join(venue.room);
    nodes.add(latecomer);

    for (RunningNode node : nodes) {
      Shell.await("all have arrived", () -> node.texts(venue.room).size() == said.size());
    }
    List<String> order = latecomer.texts(venue.room);
    assertThat(order).containsExactlyInAnyOrderElementsOf(said);
    for (RunningNode node : nodes) assertThat(node.texts(venue.room)).isEqualTo(order);
    assertThat(counted("lost")).isPositive();
  }

  private int counted(String comment) throws Exception {
    int packets = 0;
    for (Shell host : hosts) packets += Namespaces.packetsCounted(host, comment);
    return packets;
  }
}
