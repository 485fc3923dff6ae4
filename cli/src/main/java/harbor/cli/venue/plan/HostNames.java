package harbor.cli.venue.plan;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where browsers find a venue's servers. The badges link to one name, which leads to any of them.
 * Each server also has an address of its own, so that an open page can leave one that has failed.
 * Under HTTPS that must be a name as well, such as gw1.chat.example.org, to fit the certificate.
 */
public record HostNames(Plan plan) {
  private static final int USUAL_PORT = 8008;

  /** The name on the badges, unless they link to a number or to nothing. */
  public @Nullable String sharedName() {
    URI address = plan.address();
    String host = address == null ? null : address.getHost();
    return host == null || Plan.isIpv4(host) || !host.contains(".") ? null : host;
  }

  /** The addresses among which an open page may move. Its security policy cannot name IPv6 ones. */
  public List<String> origins() {
    URI address = plan.address();
    int port = address == null ? USUAL_PORT : address.getPort();
    List<String> hosts =
        hasOwnNames() ? ownNames() : plan.gatewayAddresses().stream().filter(Plan::isIpv4).toList();
    String scheme = isSecure() ? "https://" : "http://";
    return hosts.stream().map(host -> scheme + host + (port < 0 ? "" : ":" + port)).toList();
  }

  /** The origins of the gateways, in the order of their addresses, if they have names. */
  public List<URI> namedGateways() {
    int count = hasOwnNames() ? plan.gatewayAddresses().size() : 0;
    return origins().stream().limit(count).map(URI::create).toList();
  }

  /** The origins of the home servers, if they have names. */
  public List<String> namedHomes() {
    return hasOwnNames()
        ? origins().stream().skip(plan.gatewayAddresses().size()).toList()
        : List.of();
  }

  /** What one certificate for all servers must cover. Empty if none can be had. */
  public List<String> certificateNames() {
    if (!hasOwnNames()) return List.of();
    List<String> names = new ArrayList<>(ownNames());
    names.add(0, String.valueOf(sharedName()));
    return names;
  }

  /** What the venue's DNS must answer, as lines of a hosts file. */
  public List<String> hostsFile() {
    List<String> lines = new ArrayList<>();
    if (sharedName() == null) return lines;
    for (String address : plan.gatewayAddresses()) {
      String ownName = hasOwnNames() ? " " + ownNames().get(lines.size()) : "";
      lines.add(address + " " + sharedName() + ownName);
    }
    return lines;
  }

  /** Whether the venue's DNS would send gateways that dial the home server to a gateway instead. */
  public boolean hidesHome() {
    String home = plan.home();
    return home != null
        && !hostsFile().isEmpty()
        && ("," + home).contains("," + sharedName() + ":");
  }

  private List<String> ownNames() {
    List<String> names = new ArrayList<>();
    for (int i = 1; i <= plan.gatewayAddresses().size(); i++)
      names.add("gw" + i + "." + sharedName());
    for (int i = 1; i <= plan.homes().size(); i++)
      names.add("home" + (i == 1 ? "" : i) + "." + sharedName());
    return names;
  }

  private boolean hasOwnNames() {
    return isSecure() && sharedName() != null;
  }

  private boolean isSecure() {
    URI address = plan.address();
    return address != null && address.getScheme().equals("https");
  }
}
