package harbor.node.link.lan;

import harbor.node.link.LinkListener;
import harbor.node.link.lan.Packet.Kind;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.Role;
import harbor.room.wire.Malformed;
import harbor.sync.frame.Frame;
import harbor.sync.link.Link;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;

/**
 * Wi-Fi or Ethernet, as two links: one by multicast, and one by unicast to the peers that multicast
 * does not reach. Where multicast works the second has no peers. See {@link Neighbourhood}.
 *
 * <p>It has no socket, thread or clock of its own, so the lab runs it too. All but the links
 * belongs to the thread that it is given.
 */
public final class Lan {
  public static final long TICK_MILLIS = Neighbourhood.TICK_MILLIS;

  /** Where multicast, broadcast and probes arrive. All nodes share it, even on one machine. */
  static final int COMMON_PORT = 8427;

  private final int tag;
  private final int self;
  private final int mtu;
  private final boolean isServer;
  private final int badge;
  private final Executor thread;
  private final Clock clock;
  private final Link multicast = new Wifi(Link.Mode.BROADCAST);
  private final Link unicast = new Wifi(Link.Mode.UNICAST);
  private final Wire wire;
  private final OtherVenues otherVenues;
  private final Neighbourhood neighbourhood;

  public Lan(
      Datagrams network,
      int datagramBytesMax,
      LinkListener listener,
      Device device,
      Executor thread,
      Clock clock,
      Random random) {
    this.tag = Packet.tagOf(device.venue());
    this.self = random.nextInt();
    this.mtu = datagramBytesMax - Packet.FRAME_HEADER_BYTES;
    this.thread = thread;
    this.clock = clock;
    Role role = device.enrolment().badge().role();
    isServer = role == Role.GATEWAY || role == Role.HOME;
    badge = device.user().number();
    Peers.Capacity capacity = isServer ? Peers.Capacity.SERVER : Peers.Capacity.PHONE;
    wire = new Encoder(network);
    otherVenues = new OtherVenues(tag, Frame.tagOf(device.venue()), random);
    neighbourhood = new Neighbourhood(self, capacity, wire, new Reporter(listener), random, now());
  }

  /** Where the frame in a datagram begins; or its length, if it belongs to discovery. */
  public static int frameOffset(byte[] datagram) {
    Kind kind = Packet.kindOf(datagram);
    return kind != null && kind.isFrame() ? Packet.FRAME_HEADER_BYTES : datagram.length;
  }

  /** Whether a datagram is of a kind that is sent by multicast or broadcast. */
  public static boolean isForAll(byte[] datagram) {
    Kind kind = Packet.kindOf(datagram);
    return kind == Kind.GROUP_FRAME
        || kind == Kind.BEACON
        || kind == Kind.ANNOUNCE
        || kind == Kind.ROLL_CALL;
  }

  public List<Link> links() {
    return List.of(multicast, unicast);
  }

  /** Call this every {@link #TICK_MILLIS}. */
  public void tick() {
    neighbourhood.tick(now());
    if (otherVenues.tick(now())) wire.multicast(Kind.ROLL_CALL, new byte[0]);
  }

  /** Replaces the addresses to ask whether or not they are discovered. */
  public void configure(Collection<InetSocketAddress> addresses) {
    configure(addresses, List.of());
  }

  /** The same, with the venue's gateways. Of many, it asks only a {@link GatewaySelector}. */
  public void configure(Collection<InetSocketAddress> addresses, List<InetSocketAddress> gateways) {
    List<InetSocketAddress> ordered = new ArrayList<>(gateways);
    // Servers meet at the first two, and phones spread over all.
    if (!isServer && ordered.size() > GatewaySelector.FEW) Collections.rotate(ordered, badge);
    neighbourhood.configure(addresses, ordered, now());
  }

  /** The device has joined a network, so there is no point in waiting out any back-off. */
  public void networkChanged() {
    neighbourhood.networkChanged(now());
  }

  /** The device no longer listens for multicast. Left alone, the node would take 40 s to notice. */
  public void multicastStopped() {
    neighbourhood.multicastStopped(now());
  }

  /**
   * Takes any bytes at all, except the echo of this node's own multicast.
   *
   * @param forAll whether it came by multicast or broadcast
   */
  public void received(InetSocketAddress from, byte[] datagram, boolean forAll) {
    if (!otherVenues.admits(from, datagram, now())) return;
    try {
      Packet packet = Packet.decode(tag, datagram);
      if (forAll) neighbourhood.heardInCommon(from, packet, now());
      else neighbourhood.heardAlone(from, packet, now());
    } catch (Malformed e) {
      // Another venue's, or noise.
    }
  }

  private long now() {
    return clock.steadyMillis();
  }

  private final class Wifi implements Link {
    private final Mode mode;

    Wifi(Mode mode) {
      this.mode = mode;
    }

    @Override
    public Medium medium() {
      return Medium.WIFI;
    }

    @Override
    public Mode mode() {
      return mode;
    }

    @Override
    public int mtu() {
      return mtu;
    }

    @Override
    public void send(long peer, byte[] frame) {
      thread.execute(() -> neighbourhood.send(peer, frame));
    }

    @Override
    public void setWorking(long peer, boolean working) {
      thread.execute(() -> neighbourhood.setWorking(peer, working));
    }

    @Override
    public void receiptIsOverdue() {
      if (mode == Mode.BROADCAST) thread.execute(() -> neighbourhood.receiptIsOverdue(now()));
    }

    @Override
    public void seekNeighbours() {
      if (mode == Mode.UNICAST) thread.execute(() -> neighbourhood.seekNeighbours(now()));
    }

    @Override
    public void setProved(long peer, boolean proved) {
      thread.execute(() -> neighbourhood.setProved(peer, proved, now()));
    }
  }

  private final class Encoder implements Wire {
    private final Datagrams network;

    Encoder(Datagrams network) {
      this.network = network;
    }

    @Override
    public void multicast(Kind kind, byte[] body) {
      if (kind == Kind.GROUP_FRAME && otherVenues.takeBeacon(now()))
        multicast(Kind.BEACON, new byte[0]);
      network.multicast(new Packet(kind, self, body).encode(tag));
    }

    @Override
    public void broadcast(Kind kind, byte[] body) {
      network.broadcast(new Packet(kind, self, body).encode(tag));
    }

    @Override
    public void send(InetSocketAddress to, Kind kind, byte[] body) {
      network.send(to, new Packet(kind, self, body).encode(tag));
    }

    @Override
    public int datagramBytesAssured() {
      return network.datagramBytesAssured();
    }

    @Override
    public List<Subnet> subnets() {
      return network.subnets();
    }
  }

  private final class Reporter implements Peers.Observer {
    private final LinkListener listener;

    Reporter(LinkListener listener) {
      this.listener = listener;
    }

    @Override
    public void came(long peer) {
      listener.peerCame(unicast, peer);
    }

    @Override
    public void left(long peer) {
      listener.peerLeft(unicast, peer);
    }

    @Override
    public void heard(long peer, byte[] frame) {
      listener.heard(peer == Link.EVERYONE ? multicast : unicast, peer, frame);
    }
  }
}
