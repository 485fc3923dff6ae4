package harbor.cli.venue.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.cli.venue.plan.HostNames;
import harbor.cli.venue.plan.Plan;
import harbor.matrix.http.Https;
import harbor.node.link.Network;
import harbor.node.link.badge.BadgeLink;
import harbor.node.link.lan.LanProbe;
import harbor.node.link.lan.LocalNetwork;
import harbor.room.identity.Venue;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.UnknownHostException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;

/** Tries, from this machine, each path that a browser, the Android app or a gateway would take. */
public record NetworkCheck(Plan plan, Venue venue) {
  /** For each answer. It leaves time to send a lost packet again, several times. */
  private static final int PATIENCE_MILLIS = 8_000;

  private static final int LOOK_UP_SECONDS_MAX = 3;
  private static final int USUAL_API_PORT = 8008;
  private static final String GIVE_DNS =
      "Give the venue the file dnsmasq.conf, or dns-hosts for another DNS server. It must answer"
          + " every question about these names by itself, also with the internet down.";

  public List<Finding> run() throws IOException {
    List<Finding> findings = new ArrayList<>();
    List<InetSocketAddress> gateways = BadgeLink.gatewaysIn(String.join(",", plan.gatewayHosts()));
    try (Network network = new Network()) {
      LanProbe probe = new LanProbe(network, venue, gateways);
      LanProbe.Finding ideal = new LanProbe.Finding(true, true, true);
      await(() -> gateways.stream().map(probe::about).allMatch(ideal::equals));
      for (InetSocketAddress each : gateways)
        findings.addAll(gateway(each.getHostString(), probe.about(each)));
    }
    findings.addAll(slowNames());
    URI address = plan.address();
    if (address != null) findings.addAll(badgeAddress(address));
    List<URI> origins = new HostNames(plan).namedGateways();
    for (int i = 0; i < origins.size(); i++)
      findings.add(ownName(origins.get(i), plan.gatewayAddresses().get(i)));
    String homes = plan.home();
    if (homes != null) BadgeLink.addressesIn(homes).forEach(each -> findings.add(home(each)));
    for (String each : new HostNames(plan).namedHomes()) findings.add(homesName(URI.create(each)));
    return findings;
  }

  private List<Finding> gateway(String host, LanProbe.Finding udp) {
    int port = apiPort();
    boolean tcp = connects(host, port);
    String ports = "TCP port " + port + " and UDP port " + LocalNetwork.GATEWAY_PORT;
    if (!tcp && !udp.answers()) {
      return List.of(
          Finding.blocked(
              "Nothing answers at the gateway " + host + ".",
              "See that the gateway "
                  + host
                  + " runs and has that address. If so, the Wi-Fi probably isolates its clients: ask"
                  + " the venue to let them reach that address on "
                  + ports
                  + ", or for a cable that they can reach."));
    }
    List<Finding> findings = new ArrayList<>();
    findings.add(
        tcp
            ? Finding.ok("Browsers reach the gateway " + host + ".")
            : Finding.blocked(
                "Browsers cannot reach the gateway " + host + ".", letThrough("TCP", port, host)));
    findings.add(
        udp.answers()
            ? Finding.ok("The Android app and other gateways reach the gateway " + host + ".")
            : Finding.blocked(
                "The Android app and other gateways cannot reach the gateway " + host + ".",
                letThrough("UDP", LocalNetwork.GATEWAY_PORT, host)));
    if (udp.answers()) findings.add(multicast(host, udp));
    return findings;
  }

  private static Finding multicast(String host, LanProbe.Finding udp) {
    if (udp.hearsUs() && udp.isHeard())
      return Finding.ok("Multicast passes to and from " + host + ".");
    String way = udp.hearsUs() ? "from" : udp.isHeard() ? "to" : "to or from";
    return Finding.limited(
        "Multicast does not pass "
            + way
            + " "
            + host
            + ". Phones use the addresses on their badges.",
        "Harbor works without multicast, but takes more of the Wi-Fi's time. If you can, ask the"
            + " venue to pass the group 239.255.72.66 on UDP port 8427.");
  }

  /** These come before any other look-up, since Java remembers the answers. */
  private List<Finding> slowNames() {
    HostNames names = new HostNames(plan);
    String shared = names.sharedName();
    if (shared == null) return List.of();
    List<String> all = new ArrayList<>(List.of(shared));
    names.namedGateways().forEach(each -> all.add(String.valueOf(each.getHost())));
    List<Finding> findings = new ArrayList<>();
    for (String name : all) {
      long began = System.nanoTime();
      boolean isKnown = !addressesOf(name).isEmpty();
      long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - began);
      if (isKnown && seconds >= LOOK_UP_SECONDS_MAX)
        findings.add(Finding.blocked("Looking up " + name + " takes " + seconds + " s.", GIVE_DNS));
    }
    return findings;
  }

  private List<Finding> badgeAddress(URI address) {
    String name = String.valueOf(address.getHost());
    String askForDns =
        "Ask the venue to have its DNS answer "
            + name
            + " with "
            + String.join(" and ", plan.gatewayHosts())
            + ", even with the internet down.";
    List<String> found = addressesOf(name);
    if (found.isEmpty())
      return List.of(Finding.blocked("The name " + name + " is not known here.", askForDns));
    Finding opens = webApp("The badges' link", address, "");
    List<String> others = new ArrayList<>(found);
    for (String each : plan.gatewayHosts()) others.removeAll(addressesOf(each));
    if (others.isEmpty()) return List.of(opens);
    String fact = name + " leads to " + others.get(0) + ", which is not a gateway.";
    return List.of(Finding.limited(fact, askForDns), opens);
  }

  /** An open page leaves a gateway that has failed by these names, and stock clients use them. */
  private static Finding ownName(URI origin, String gateway) {
    String name = String.valueOf(origin.getHost());
    if (addressesOf(name).equals(addressesOf(gateway)))
      return webApp("A gateway's own name", origin, "");
    return Finding.blocked(
        "The name " + name + " does not lead to " + gateway + " alone.", GIVE_DNS);
  }

  private static List<String> addressesOf(String name) {
    try {
      return Arrays.stream(InetAddress.getAllByName(name))
          .map(InetAddress::getHostAddress)
          .distinct()
          .toList();
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  private static Finding webApp(String what, URI address, String ifUnreachable) {
    try {
      HttpURLConnection request = askForVersions(address);
      Instant end = certificateEnd(request);
      if (answersAsHarbor(request)) return opens(what + " opens: " + address, end);
      return Finding.blocked(
          "Something other than Harbor answers at " + address + ", probably a sign-in page.",
          "Ask the venue to turn off its captive portal, or to exempt the gateways from it.");
    } catch (SSLException e) {
      return Finding.blocked(
          "The certificate at " + address + " is not accepted: " + e.getMessage(),
          "See that the certificate has that name and has not expired. If so, ask the venue to"
              + " turn off its captive portal and its inspection of HTTPS.");
    } catch (IOException e) {
      return Finding.blocked(what + " does not open: " + address, ifUnreachable);
    }
  }

  private static Finding opens(String fact, Instant certificateEnd) {
    if (Instant.now().plus(Https.NOTICE).isBefore(certificateEnd)) return Finding.ok(fact);
    boolean isImminent = Instant.now().plus(Https.LAST_NOTICE).isAfter(certificateEnd);
    return new Finding(
        isImminent ? Finding.Verdict.BLOCKED : Finding.Verdict.LIMITED,
        fact + ", but its certificate ends at " + certificateEnd + ".",
        "Renew the certificate, and put it over the old files on every server.");
  }

  private static Instant certificateEnd(HttpURLConnection request) throws IOException {
    return request instanceof HttpsURLConnection secure
        ? ((X509Certificate) secure.getServerCertificates()[0]).getNotAfter().toInstant()
        : Instant.MAX;
  }

  private static HttpURLConnection askForVersions(URI address) throws IOException {
    var request =
        (HttpURLConnection)
            address.resolve("/_matrix/client/versions").toURL().openConnection(Proxy.NO_PROXY);
    request.setInstanceFollowRedirects(false);
    request.setConnectTimeout(PATIENCE_MILLIS);
    request.setReadTimeout(PATIENCE_MILLIS);
    request.connect();
    return request;
  }

  private static boolean answersAsHarbor(HttpURLConnection request) throws IOException {
    if (request.getResponseCode() != HttpURLConnection.HTTP_OK) return false;
    try (InputStream in = request.getInputStream()) {
      return new String(in.readNBytes(4_096), UTF_8).contains("\"versions\"");
    }
  }

  private static Finding home(InetSocketAddress home) {
    String name = Network.name(home);
    HomeProbe probe = new HomeProbe(home, PATIENCE_MILLIS);
    if (probe.answersFullPackets()) return Finding.ok("The home server's port answers: " + name);
    if (probe.answersSmallPackets()) {
      return Finding.limited(
          "The line to the home server at " + name + " drops large packets without a word.",
          "Ask the venue to clamp TCP's segment size (MSS) to its line, or to let ICMP through.");
    }
    return Finding.blocked(
        "The home server cannot be reached at " + name + ". The halls still work by themselves.",
        "See that the home server runs. If so, ask the venue to let TCP out to port "
            + home.getPort()
            + ", with no sign-in page for the gateways.");
  }

  /** An open page goes on there when no gateway answers. */
  private Finding homesName(URI origin) {
    return webApp(
        "A home server's own name",
        origin,
        ("See that the home server runs with its certificate, and that the public DNS leads %s to it."
                + " If so, ask the venue to let TCP out to port %d.")
            .formatted(origin.getHost(), apiPort()));
  }

  private int apiPort() {
    URI address = plan.address();
    if (address == null) return USUAL_API_PORT;
    if (address.getPort() >= 0) return address.getPort();
    return address.getScheme().equals("https") ? 443 : 80;
  }

  private static String letThrough(String protocol, int port, String host) {
    return "Ask the venue to let %s from the Wi-Fi through to port %d of %s."
        .formatted(protocol, port, host);
  }

  private static boolean connects(String host, int port) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(host, port), PATIENCE_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static void await(BooleanSupplier done) {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PATIENCE_MILLIS);
    while (!done.getAsBoolean() && System.nanoTime() < deadline)
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
  }
}
