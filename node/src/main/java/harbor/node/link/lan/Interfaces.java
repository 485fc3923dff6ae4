package harbor.node.link.lan;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;

/**
 * The network interfaces to use at this moment, their addresses, their subnets, and those subnets'
 * broadcast addresses.
 *
 * @param twins the addresses that other interfaces have on those same subnets
 */
record Interfaces(
    List<NetworkInterface> all,
    List<InetAddress> addresses,
    List<Subnet> subnets,
    List<InetAddress> broadcasts,
    List<InetAddress> twins) {
  static final Interfaces NONE =
      new Interfaces(List.of(), List.of(), List.of(), List.of(), List.of());

  /** Those named, or without names all that lead to a local network. They must be up. */
  static Interfaces find(List<String> names) throws SocketException {
    Enumeration<NetworkInterface> present = NetworkInterface.getNetworkInterfaces();
    if (present == null) return NONE;
    Interfaces found = empty();
    Interfaces others = empty();
    for (NetworkInterface each : Collections.list(present)) {
      boolean wanted =
          names.isEmpty()
              ? !each.isLoopback() && !each.isPointToPoint()
              : names.contains(each.getName());
      if (wanted && each.isUp()) found.addWithIpv6(each);
      else others.add(each);
    }
    for (int i = 0; i < others.addresses.size(); i++) {
      InetAddress address = others.addresses.get(i);
      int prefixBits = others.subnets.get(i).prefixBits();
      for (Subnet subnet : found.subnets)
        if (subnet.prefixBits() == prefixBits && subnet.contains(address)) found.twins.add(address);
    }
    return found;
  }

  private static Interfaces empty() {
    return new Interfaces(
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  /** IPv6 is only for configured addresses, so it needs no subnet and no multicast. */
  private void addWithIpv6(NetworkInterface each) {
    add(each);
    for (InetAddress address : Collections.list(each.getInetAddresses()))
      if (!(address instanceof Inet4Address)) addresses.add(address);
  }

  private void add(NetworkInterface each) {
    for (InterfaceAddress address : each.getInterfaceAddresses()) {
      if (!(address.getAddress() instanceof Inet4Address)) continue;
      if (!all.contains(each)) all.add(each);
      addresses.add(address.getAddress());
      int prefixBits = address.getNetworkPrefixLength();
      // Some versions of Android report lengths that no IPv4 network has.
      boolean valid = prefixBits > 0 && prefixBits <= Integer.SIZE;
      subnets.add(Subnet.of(address.getAddress(), valid ? prefixBits : Integer.SIZE));
      InetAddress broadcast = address.getBroadcast();
      if (broadcast != null && !broadcast.isAnyLocalAddress()) broadcasts.add(broadcast);
    }
  }
}
