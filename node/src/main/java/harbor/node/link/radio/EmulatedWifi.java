package harbor.node.link.radio;

import harbor.node.link.LinkListener;
import harbor.node.link.lan.Datagrams;
import harbor.node.link.lan.Lan;
import harbor.node.link.lan.LocalNetwork;
import harbor.node.link.lan.Subnet;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.sync.link.Link;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * The shipping {@link Lan} over the lab's Wi-Fi, in place of sockets. The lab's Wi-Fi is a link
 * whose frames are datagrams: {@link Link#EVERYONE} stands for multicast and broadcast, any other
 * peer for an IP address, and the peers that it reports are the addresses that a node is told.
 */
public final class EmulatedWifi implements LinkListener {
  private static final int FIRST_ADDRESS = 10 << 24;
  private static final int PREFIX_BITS = 16;

  private final Lan lan;
  private final Set<InetSocketAddress> told = new LinkedHashSet<>();
  private boolean toldIsNew;

  public EmulatedWifi(
      Link wifi,
      long station,
      LinkListener listener,
      Device device,
      Executor thread,
      Clock clock,
      Random random) {
    Subnet subnet = Subnet.of(addressOf(station).getAddress(), PREFIX_BITS);
    lan =
        new Lan(
            new OverLink(wifi, List.of(subnet)),
            wifi.mtu(),
            listener,
            device,
            thread,
            clock,
            random);
  }

  public List<Link> links() {
    return lan.links();
  }

  /** Call this every {@link Lan#TICK_MILLIS}. */
  public void tick() {
    if (toldIsNew) lan.configure(told);
    toldIsNew = false;
    lan.tick();
  }

  @Override
  public void heard(Link link, long peer, byte[] datagram) {
    lan.received(addressOf(peer), datagram, Lan.isForAll(datagram));
  }

  @Override
  public void peerCame(Link link, long peer) {
    toldIsNew |= told.add(addressOf(peer));
  }

  @Override
  public void peerLeft(Link link, long peer) {
    toldIsNew |= told.remove(addressOf(peer));
  }

  private static InetSocketAddress addressOf(long peer) {
    try {
      byte[] host = ByteBuffer.allocate(4).putInt(FIRST_ADDRESS + (int) peer).array();
      return new InetSocketAddress(InetAddress.getByAddress(host), LocalNetwork.GATEWAY_PORT);
    } catch (UnknownHostException e) {
      throw new AssertionError("any four bytes are an address", e);
    }
  }

  private record OverLink(Link wifi, List<Subnet> subnets) implements Datagrams {
    @Override
    public int datagramBytesAssured() {
      return wifi.mtu();
    }

    @Override
    public void multicast(byte[] datagram) {
      wifi.send(Link.EVERYONE, datagram);
    }

    @Override
    public void broadcast(byte[] datagram) {
      wifi.send(Link.EVERYONE, datagram);
    }

    @Override
    public void send(InetSocketAddress to, byte[] datagram) {
      wifi.send(ByteBuffer.wrap(to.getAddress().getAddress()).getInt() - FIRST_ADDRESS, datagram);
    }
  }
}
