package harbor.node.link.lan;

import java.net.DatagramSocket;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Which addresses belong to the local network. Nothing on it is authenticated, so whoever is let in
 * can read every room. Binding a socket to an address would not do: a host takes packets for any of
 * its addresses on any interface, and Java cannot tell on which one a datagram came. But replies
 * follow the routes, so those are what is checked.
 */
final class Scope {
  private static final int VERDICTS_MAX = 8_192;

  /** The range that is set aside for carriers' NAT, which large guest networks use too. */
  private static final Subnet SHARED = new Subnet(100 << 24 | 64 << 16, 10);

  private final Function<InetAddress, @Nullable InetAddress> ownAddressTowards;
  private final Map<InetAddress, Boolean> verdicts = new HashMap<>();
  private final Set<InetAddress> configured = new HashSet<>();
  private List<Subnet> allowed = List.of();
  private Interfaces interfaces = Interfaces.NONE;
  private boolean named = true;
  private boolean tied;

  Scope(Function<InetAddress, @Nullable InetAddress> ownAddressTowards) {
    this.ownAddressTowards = ownAddressTowards;
  }

  /** Looks the route up, and sends nothing. Null if there is none. */
  static @Nullable InetAddress routeTo(InetAddress host) {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(host, Lan.COMMON_PORT));
      return socket.getLocalAddress();
    } catch (SocketException noRoute) {
      return null;
    }
  }

  /**
   * Call it now and then even if nothing seems new, since routes change too.
   *
   * @param named whether these were asked for by name, which rules out loopback unless it is one
   */
  void use(Interfaces interfaces, boolean named) {
    this.interfaces = interfaces;
    this.named = named;
    verdicts.clear();
  }

  void configure(Collection<InetSocketAddress> addresses) {
    configured.clear();
    for (InetSocketAddress each : addresses) configured.add(each.getAddress());
    verdicts.clear();
  }

  /** Treats these as if they were private. */
  void allow(List<Subnet> subnets) {
    allowed = List.copyOf(subnets);
    verdicts.clear();
  }

  /** The platform keeps all that is sent on the interfaces in use, whatever the routes say. */
  void senderIsTied() {
    tied = true;
    verdicts.clear();
  }

  boolean includes(InetAddress host) {
    if (verdicts.size() >= VERDICTS_MAX) verdicts.clear();
    return verdicts.computeIfAbsent(host, this::judge);
  }

  private boolean judge(InetAddress host) {
    if (!named && (host.isLoopbackAddress() || configured.contains(host))) return true;
    if (interfaces.subnets().stream().anyMatch(subnet -> subnet.contains(host)))
      return !named || tied || !isRoutedElsewhere(host);
    boolean mayBeLocal =
        configured.contains(host)
            || host.isSiteLocalAddress()
            || host.isLinkLocalAddress()
            || SHARED.contains(host)
            || isUniqueLocal(host)
            || allowed.stream().anyMatch(subnet -> subnet.contains(host));
    if (!mayBeLocal || interfaces.addresses().isEmpty()) return false;
    return tied || interfaces.addresses().contains(ownAddressTowards.apply(host));
  }

  /** IPv6's private range, fc00::/7. */
  private static boolean isUniqueLocal(InetAddress host) {
    return host instanceof Inet6Address && (host.getAddress()[0] & 0xfe) == 0xfc;
  }

  /** A narrower route takes part of a subnet in use to another network, such as the uplink's. */
  private boolean isRoutedElsewhere(InetAddress host) {
    InetAddress own = ownAddressTowards.apply(host);
    return own != null
        && !interfaces.addresses().contains(own)
        && !interfaces.twins().contains(own);
  }
}
