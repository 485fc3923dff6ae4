package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.browser.SelfSigned;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateCheckIT {
  private static final String TRUSTING =
      "HARBOR_JAVA_OPTS=-Djdk.net.hosts.file=hosts -Djavax.net.ssl.trustStore=k"
          + " -Djavax.net.ssl.trustStorePassword=secret";

  @TempDir Path folder;

  @Test
  void anEndIsAnnouncedAndARenewalIsServedWithoutARestart() throws Exception {
    new PrintedVenue(
        folder, "address = https://chat.example.org:8443", "gateway-addresses = 127.0.0.1");
    Files.writeString(folder.resolve("hosts"), "127.0.0.1 chat.example.org gw1.chat.example.org");
    String[] names = {"chat.example.org", "gw1.chat.example.org"};
    List<String> check = new ArrayList<>(List.of("env", TRUSTING));
    check.addAll(Shell.harbor("venue check-network " + PrintedVenue.FILES));
    try (Namespaces network = new Namespaces(folder, 0)) {
      Shell host = network.host(1);
      RunningNode gateway =
          new RunningNode(
              host,
              "gateway --data gateway --badge f/setup/gateway-hall/badge --bluetooth off"
                  + (" --api-port 8443" + SelfSigned.optionsIn(host, 10, names)));
      try {
        gateway.url();
        assertThat(gateway.output()).contains("cert.pem ends at");
        assertThat(host.attempt(check).output())
            .contains("LIMITED  The badges' link opens", "but its certificate ends at");

        Files.delete(folder.resolve("k"));
        SelfSigned.optionsIn(host, names);
        Shell.await("it has read the files", () -> gateway.output().contains("now serving"));

        assertThat(host.attempt(check).output()).contains("OK       The badges' link opens");
      } finally {
        gateway.kill();
      }
    }
  }

  /**
   * One node stands for all servers. Its certificate lacks gw2 and home2, and the DNS lacks gw3 and
   * home3.
   */
  @Test
  void theCheckOfTheNetworkTriesEachServersOwnName() throws Exception {
    new PrintedVenue(folder);
    Files.writeString(
        folder.resolve("venue.conf"),
        """
        name = Fest
        gateways = A, B, C
        home = home.chat.example.org, home2.chat.example.org, home3.chat.example.org
        address = https://chat.example.org:8443
        gateway-addresses = 127.0.0.1, 127.0.0.2, 127.0.0.3
        """);
    Files.writeString(
        folder.resolve("hosts"),
        """
        127.0.0.1 chat.example.org gw1.chat.example.org
        127.0.0.2 gw2.chat.example.org
        127.0.0.4 home.chat.example.org home2.chat.example.org
        """);
    Namespaces network = new Namespaces(folder, 0);
    try {
      Shell host = network.host(1);
      String https =
          SelfSigned.optionsIn(
              host, "chat.example.org", "gw1.chat.example.org", "home.chat.example.org");
      RunningNode gateway =
          new RunningNode(
              host,
              "gateway --data gateway --badge f/setup/gateway-hall/badge --bluetooth off"
                  + (" --api-host 0.0.0.0 --api-port 8443" + https));
      try {
        gateway.url();
        List<String> command = new ArrayList<>(List.of("env", TRUSTING));
        command.addAll(Shell.harbor("venue check-network " + PrintedVenue.FILES));

        assertThat(host.attempt(command).output())
            .contains("OK       The badges' link opens")
            .contains("OK       A gateway's own name opens: https://gw1.chat.example.org:8443")
            .contains("BLOCKED  The certificate at https://gw2.chat.example.org:8443")
            .contains("BLOCKED  The name gw3.chat.example.org does not lead to 127.0.0.3")
            .contains("OK       A home server's own name opens: https://home.chat.example.org:8443")
            .contains("BLOCKED  The certificate at https://home2.chat.example.org:8443")
            .contains(
                "BLOCKED  A home server's own name does not open: https://home3.",
                "let TCP out to port 8443");
      } finally {
        gateway.kill();
      }
    } finally {
      network.close();
    }
  }
}
