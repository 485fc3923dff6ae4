package harbor.node.link.lan;

import harbor.node.link.LinkListener;
import harbor.node.link.Network;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.sync.link.Link;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/** A {@link Lan} on real sockets, and on the network's thread. */
public final class LocalNetwork {
  /** Where a gateway can be asked, unless it is told otherwise. */
  public static final int GATEWAY_PORT = 8429;

  /** Leaves room for a tunnel's header within Ethernet's 1,500 bytes. */
  static final int DATAGRAM_BYTES_MAX = 1_400;

  private static final long FOLLOW_INTERFACES_MILLIS = 3_000;

  /**
   * @param interfaces names; none stands for all that lead to a local network
   * @param port for unicast; 0 for any
   * @param peers addresses to ask whether or not they are discovered
   * @param gateways likewise, but of many it asks only as many as it needs
   */
  public record Settings(
      List<String> interfaces,
      int port,
      List<InetSocketAddress> peers,
      List<InetSocketAddress> gateways) {
    public Settings(List<String> interfaces, int port, List<InetSocketAddress> peers) {
      this(interfaces, port, peers, List.of());
    }

    List<InetSocketAddress> configured() {
      List<InetSocketAddress> all = new ArrayList<>(peers);
      all.addAll(gateways);
      return all;
    }
  }

  private final Network network;
  private final LanSockets sockets;
  private final Lan lan;

  public LocalNetwork(Network network, LinkListener listener, Device device, Settings settings)
      throws IOException {
    this.network = network;
    sockets = new LanSockets(network, settings);
    lan =
        new Lan(
            sockets,
            DATAGRAM_BYTES_MAX,
            listener,
            device,
            network.loop(),
            Clock.SYSTEM,
            new SecureRandom());
    lan.configure(settings.peers(), settings.gateways());
  }

  public List<Link> links() {
    return lan.links();
  }

  /** Call this once the links are attached to their replica. */
  public void start() {
    sockets.listen(lan::received);
    network.every(
        FOLLOW_INTERFACES_MILLIS,
        () -> {
          if (sockets.followInterfaces()) lan.networkChanged();
        });
    network.every(Lan.TICK_MILLIS, lan::tick);
  }

  public int port() {
    return sockets.port();
  }

  /** All that is sent leaves by this socket. A phone ties it to its Wi-Fi. */
  public DatagramSocket sender() {
    return sockets.sender();
  }

  /** See {@link Lan#multicastStopped}. Any thread may call this. */
  public void multicastStopped() {
    network.loop().execute(lan::multicastStopped);
  }

  /** Replaces {@link Settings#interfaces}, within 3 s. Any thread may call this. */
  public void useInterfaces(List<String> names) {
    sockets.useInterfaces(names);
  }

  /** Replaces all configured addresses by these gateways. Any thread may call this. */
  public void usePeers(List<InetSocketAddress> gateways) {
    network
        .loop()
        .execute(
            () -> {
              sockets.scope.configure(gateways);
              lan.configure(List.of(), gateways);
            });
  }

  /** Lets in routed subnets whose addresses are not private. Any thread may call this. */
  public void allow(List<Subnet> subnets) {
    network.loop().execute(() -> sockets.scope.allow(subnets));
  }

  /** Says that {@link #sender} has been tied to the interface in use. Any thread may call this. */
  public void senderIsTied() {
    network.loop().execute(sockets.scope::senderIsTied);
  }
}
