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

/** The real dnsmasq at 192.0.2.1, whose uplink loses every question in silence. */
class VenueDnsIT {
  private static final String DNSMASQ =
      "exec /usr/sbin/dnsmasq --no-daemon --no-resolv --no-hosts --server=192.0.2.9 --log-queries ";

  @TempDir Path folder;
  private final List<Process> servers = new ArrayList<>();
  private Namespaces network;
  private Shell router;
  private Shell laptop;

  @BeforeEach
  void makeTheVenue() throws Exception {
    new PrintedVenue(
        folder,
        "gateways = A, B",
        "gateway-addresses = 192.0.2.1, 192.0.2.2",
        "home = home.chat.example.org",
        "address = https://chat.example.org");
    network = new Namespaces(folder, 0);
    router = network.host(1);
    network.host(9, "meta l4proto udp");
    Shell host = network.host(2);
    Files.writeString(folder.resolve("resolv.conf"), "nameserver 192.0.2.1\noptions timeout:2\n");
    List<String> prefix = new ArrayList<>(host.prefix());
    String ownResolver = "mount --bind resolv.conf /etc/resolv.conf && exec \"$@\"";
    prefix.addAll(List.of("unshare", "-m", "sh", "-c", ownResolver, "sh"));
    laptop = new Shell(folder, prefix);
  }

  @AfterEach
  void stopAll() {
    servers.forEach(Process::destroy);
    if (network != null) network.close();
  }

  @Test
  void withTheVenuesFileItPassesOnNoQuestionAboutAGateway() throws Exception {
    startDnsmasq("--conf-file=f/dnsmasq.conf");

    assertThat(lookUp("chat.example.org")).contains("192.0.2.1", "192.0.2.2");
    assertThat(lookUp("gw2.chat.example.org")).contains("192.0.2.2").doesNotContain("192.0.2.1");
    assertThat(log()).contains("query[AAAA] gw2.chat.example.org").doesNotContain("forwarded");

    lookUp("home.chat.example.org");
    assertThat(log()).contains("forwarded home.chat.example.org to 192.0.2.9");
  }

  @Test
  void withOnlyAHostsFileLookUpsStallAndTheCheckSaysSo() throws Exception {
    startDnsmasq("--conf-file=/dev/null --addn-hosts=$PWD/f/dns-hosts");

    assertThat(laptop.attempt(Shell.harbor("venue check-network " + PrintedVenue.FILES)).output())
        .contains("BLOCKED  Looking up chat.example.org takes", "the file dnsmasq.conf");
  }

  private void startDnsmasq(String options) throws Exception {
    servers.add(
        router
            .builder(List.of("sh", "-c", DNSMASQ + options))
            .redirectOutput(folder.resolve("dns.log").toFile())
            .start());
    Shell.await("dnsmasq has started", () -> log().contains("using nameserver"));
  }

  private String lookUp(String name) throws Exception {
    String script = "import socket, sys; print(socket.getaddrinfo(sys.argv[1], None, flags=0))";
    return laptop.attempt(List.of("python3", "-c", script, name)).output();
  }

  private String log() throws Exception {
    return Files.readString(folder.resolve("dns.log"));
  }
}
