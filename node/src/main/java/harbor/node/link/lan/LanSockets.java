package harbor.node.link.lan;

import harbor.node.link.Network;
import harbor.node.link.UdpSocket;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Two sockets. Multicast and broadcast arrive on a port that all nodes share, even on one machine.
 * Everything is sent from the node's own port, so any packet tells where its sender can be asked.
 * Nothing is taken from, or sent to, an address outside the {@link Scope}.
 */
final class LanSockets implements Datagrams {
  private static final Logger LOG = LoggerFactory.getLogger(LanSockets.class);
  private static final InetSocketAddress GROUP =
      new InetSocketAddress("239.255.72.66", Lan.COMMON_PORT);

  interface Receiver {
    void received(InetSocketAddress from, byte[] datagram, boolean forAll);
  }

  final Scope scope = new Scope(Scope::routeTo);

  private final Network network;
  private final UdpSocket own;
  private volatile List<String> interfaceNames;
  private Interfaces interfaces = Interfaces.NONE;
  private UdpSocket common;
  private BiConsumer<InetSocketAddress, byte[]> commonReceiver = (from, bytes) -> {};
  private final List<NetworkInterface> joined = new ArrayList<>();

  /**
   * Those of them on which the system has so far refused the group, as when it is short of room.
   */
  private final List<NetworkInterface> toJoin = new ArrayList<>();

  LanSockets(Network network, LocalNetwork.Settings settings) throws IOException {
    this.interfaceNames = settings.interfaces();
    scope.configure(settings.configured());
    this.network = network;
    common = openCommon(network);
    boolean needsIpv6 =
        settings.configured().stream().anyMatch(each -> each.getAddress() instanceof Inet6Address);
    InetSocketAddress bound =
        needsIpv6 ? new InetSocketAddress("::", settings.port()) : anywhere(settings.port());
    own = new UdpSocket(network, bound, false, LocalNetwork.DATAGRAM_BYTES_MAX);
  }

  void listen(Receiver receiver) {
    commonReceiver =
        (from, bytes) -> {
          boolean isEcho =
              from.getPort() == own.port() && interfaces.addresses().contains(from.getAddress());
          if (!isEcho && scope.includes(from.getAddress())) receiver.received(from, bytes, true);
        };
    common.listen(commonReceiver);
    own.listen(
        (from, bytes) -> {
          if (scope.includes(from.getAddress())) receiver.received(from, bytes, false);
        });
  }

  int port() {
    return own.port();
  }

  DatagramSocket sender() {
    return own.platformSocket();
  }

  void useInterfaces(List<String> names) {
    interfaceNames = names;
  }

  /**
   * Interfaces come and go, and change their addresses, as a phone is carried about. Returns
   * whether there is a new one.
   */
  boolean followInterfaces() {
    try {
      interfaces = Interfaces.find(interfaceNames);
    } catch (SocketException e) {
      LOG.debug("cannot list the network interfaces", e);
    }
    scope.use(interfaces, !interfaceNames.isEmpty());
    if (!joined.stream().allMatch(each -> isAmong(interfaces.all(), each))) reopenCommon();
    List<NetworkInterface> added = new ArrayList<>(interfaces.all());
    added.removeIf(each -> isAmong(joined, each));
    toJoin.addAll(added);
    toJoin.removeIf(each -> common.join(GROUP, each));
    joined.addAll(added);
    return !added.isEmpty();
  }

  /** One that was deleted and made again may equal the old one in all but its index. */
  private static boolean isAmong(List<NetworkInterface> all, NetworkInterface one) {
    return all.stream().anyMatch(each -> each.equals(one) && each.getIndex() == one.getIndex());
  }

  /** A socket cannot leave a group on an interface that is gone, nor join it there again. */
  private void reopenCommon() {
    try {
      UdpSocket old = common;
      common = openCommon(network);
      old.close();
      common.listen(commonReceiver);
      joined.clear();
      toJoin.clear();
    } catch (IOException e) {
      LOG.warn("cannot listen for multicast anew, and will try again", e);
    }
  }

  private static UdpSocket openCommon(Network network) throws IOException {
    return new UdpSocket(network, anywhere(Lan.COMMON_PORT), true, LocalNetwork.DATAGRAM_BYTES_MAX);
  }

  @Override
  public void multicast(byte[] datagram) {
    for (NetworkInterface each : interfaces.all()) own.multicast(GROUP, each, datagram);
  }

  @Override
  public void broadcast(byte[] datagram) {
    for (InetAddress subnet : interfaces.broadcasts()) {
      own.send(new InetSocketAddress(subnet, Lan.COMMON_PORT), datagram);
    }
  }

  @Override
  public void send(InetSocketAddress to, byte[] datagram) {
    if (scope.includes(to.getAddress())) own.send(to, datagram);
  }

  @Override
  public List<Subnet> subnets() {
    return interfaces.subnets();
  }

  private static InetSocketAddress anywhere(int port) {
    return new InetSocketAddress("0.0.0.0", port);
  }
}
