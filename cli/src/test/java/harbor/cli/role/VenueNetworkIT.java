package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway and a home server at the addresses of the venue file, and visitors behind filters. */
class VenueNetworkIT {
  private static final String FROM_GATEWAY = "ip saddr 192.0.2.1";

  @TempDir Path folder;
  private final List<RunningNode> nodes = new ArrayList<>();
  private PrintedVenue venue;
  private Namespaces network;
  private RunningNode home;

  @BeforeEach
  void startServers() throws Exception {
    venue = new PrintedVenue(folder, "address = http://192.0.2.1:8008", "home = 192.0.2.2");
    network = new Namespaces(folder, 0);
    RunningNode gateway =
        start(
            network.host(1),
            "gateway --data gateway --badge f/setup/gateway-hall/badge --api-host 0.0.0.0"
                + " --api-port 8008");
    home =
        start(
            network.host(2), "home --data home --badge f/setup/home/badge --import f/venue.events");
    gateway.url();
    home.url();
  }

  @AfterEach
  void stopAll() throws InterruptedException {
    for (RunningNode node : nodes) node.kill();
    if (network != null) network.close();
  }

  @Test
  void aNewPhoneBeginsFromAHotelRoomWithOnlyItsBadge() throws Exception {
    Shell hotel = network.host(3, FROM_GATEWAY, "meta l4proto udp");
    RunningNode ana = start(hotel, "phone --data ana --badge ana.badge");

    ana.join(venue.room);
    ana.say(venue.room, "On my way");

    home.join(venue.room);
    home.awaitTexts(venue.room, "On my way");
  }

  @Test
  void theCheckSaysWhatEachNetworkBlocksAndWhatToAskFor() throws Exception {
    Shell.Outcome open = check(network.host(3));
    assertThat(open.output())
        .contains("Multicast passes", "link opens", "nothing to ask")
        .doesNotContain("BLOCKED", "LIMITED");
    assertThat(open.exitCode()).isZero();

    Shell.Outcome filtered = check(network.host(4, "ip daddr 224.0.0.0/4"));
    assertThat(filtered.output()).contains("LIMITED  Multicast does not pass from 192.0.2.1");
    assertThat(filtered.exitCode()).isZero();

    Shell.Outcome webOnly = check(network.host(5, "meta l4proto udp", "tcp sport 8428"));
    assertThat(webOnly.output())
        .contains("OK       Browsers reach", "let UDP from the Wi-Fi through to port 8429")
        .contains("BLOCKED  The home server", "let TCP out to port 8428");
    assertThat(webOnly.exitCode()).isOne();

    Shell.Outcome isolated = check(network.host(6, FROM_GATEWAY));
    assertThat(isolated.output()).contains("Nothing answers at", "isolates its clients");
  }

  /** A home server asks for segments of 1,200 bytes, so a line that passes those is sound. */
  @Test
  void theCheckNoticesALineThatDropsLargePackets() throws Exception {
    Shell laptop = network.host(3);
    // Each packet is then seen at the size that it has on a wire.
    Namespaces.sh(laptop, "ip link set wlan0 gso_max_segs 1");
    Namespaces.sh(
        laptop,
        "nft 'add chain inet test out { type filter hook output priority 0; };"
            + " add rule inet test out ip daddr 192.0.2.2 meta length > 1000 drop'");

    assertThat(check(laptop).output())
        .contains("LIMITED  The line to the home server at 192.0.2.2:8428 drops large packets");
  }

  @Test
  void andOneThatDropsThemOnlyOnTheWayBack() throws Exception {
    Shell laptop = network.host(3, "ip saddr 192.0.2.2 meta length > 1200");

    assertThat(check(laptop).output())
        .contains("LIMITED  The line to the home server at 192.0.2.2:8428 drops large packets");
  }

  @Test
  void theCheckNoticesWhenSomethingElseAnswersAtTheBadgesAddress() throws Exception {
    Shell laptop = network.host(3);
    Process portal = laptop.builder(List.of("python3", "-m", "http.server", "8080")).start();
    try {
      Files.writeString(
          folder.resolve("venue.conf"),
          "name = Fest\ngateways = Hall\ngateway-addresses = 192.0.2.1\naddress = http://192.0.2.3:8080");
      List<String> visit = List.of("curl", "-s", "--noproxy", "*", "http://192.0.2.3:8080");
      Shell.await("the portal is up", () -> laptop.attempt(visit).exitCode() == 0);

      assertThat(check(laptop).output()).contains("which is not a gateway", "captive portal");
    } finally {
      portal.destroy();
    }
  }

  private static Shell.Outcome check(Shell laptop) throws Exception {
    return laptop.attempt(Shell.harbor("venue check-network " + PrintedVenue.FILES));
  }

  private RunningNode start(Shell host, String arguments) throws Exception {
    RunningNode node = new RunningNode(host, arguments + " --bluetooth off");
    nodes.add(node);
    return node;
  }
}
