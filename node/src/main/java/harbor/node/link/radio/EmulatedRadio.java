package harbor.node.link.radio;

import harbor.node.link.LinkListener;
import harbor.node.link.Network;
import harbor.node.link.UdpSocket;
import harbor.node.link.radio.AirDatagram.Attach;
import harbor.node.link.radio.AirDatagram.Neighbours;
import harbor.node.link.radio.AirDatagram.Receive;
import harbor.node.link.radio.AirDatagram.Transmit;
import harbor.sync.link.Link;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A radio whose air is the lab, at the other end of a UDP socket. See {@link AirDatagram}. */
final class EmulatedRadio implements Link {
  private static final long ATTACH_EVERY_MILLIS = 1_000;
  // Counted, not timed: a node that was frozen must not conclude that the air has gone.
  private static final int UNANSWERED_MAX = 5;

  private final RadioSpec spec;
  private final Attach attach;
  private final Network network;
  private final Consumer<Boolean> screenSwitched;
  private final UdpSocket socket;
  private Set<Long> peers = Set.of();
  private @Nullable LinkListener listener;
  private @Nullable Neighbours latest;
  private int unanswered;

  EmulatedRadio(Network network, RadioSpec spec, int station, Consumer<Boolean> screenSwitched)
      throws IOException {
    this.spec = spec;
    this.attach = new Attach(station, spec.medium(), new SecureRandom().nextLong());
    this.network = network;
    this.screenSwitched = screenSwitched;
    InetSocketAddress local =
        spec.air().getAddress().isLoopbackAddress()
            ? new InetSocketAddress(spec.air().getAddress(), 0)
            : new InetSocketAddress(0);
    this.socket = new UdpSocket(network, local, false, AirDatagram.BYTES_MAX);
  }

  /** Call this once the link is attached to its replica. */
  void start(LinkListener listener) {
    this.listener = listener;
    socket.listen(this::received);
    network.every(ATTACH_EVERY_MILLIS, this::attach);
  }

  @Override
  public Medium medium() {
    return spec.medium();
  }

  @Override
  public Mode mode() {
    return spec.mode();
  }

  @Override
  public int mtu() {
    return spec.mtu();
  }

  @Override
  public void send(long peer, byte[] frame) {
    socket.send(spec.air(), new Transmit(attach.station(), medium(), peer, frame).encode());
  }

  private void attach() {
    if (unanswered == UNANSWERED_MAX) meet(List.of());
    else unanswered++;
    socket.send(spec.air(), attach.encode());
  }

  private void received(InetSocketAddress from, byte[] bytes) {
    if (!from.equals(spec.air())) return;
    AirDatagram datagram = AirDatagram.decode(bytes);
    if (datagram instanceof Receive receive) {
      if (medium() == Medium.WIFI) listener().heard(this, receive.peer(), receive.frame());
      else if (mode() == Mode.BROADCAST) listener().heard(this, EVERYONE, receive.frame());
      else if (peers.contains(receive.peer()))
        listener().heard(this, receive.peer(), receive.frame());
    } else if (datagram instanceof Neighbours list && mode() == Mode.UNICAST) {
      listed(list);
    } else if (datagram instanceof AirDatagram.Screen screen) {
      screenSwitched.accept(screen.on());
    }
  }

  private LinkListener listener() {
    return Objects.requireNonNull(listener);
  }

  private void listed(Neighbours list) {
    unanswered = 0;
    // Another life of the air may mean other nodes by the same numbers.
    if (latest == null || latest.life() != list.life()) meet(List.of());
    else if (list.version() < latest.version()) return;
    latest = list;
    meet(list.peers());
  }

  private void meet(Collection<Long> listed) {
    Set<Long> before = peers;
    peers = new LinkedHashSet<>(listed);
    for (long peer : before) if (!peers.contains(peer)) listener().peerLeft(this, peer);
    for (long peer : peers) if (!before.contains(peer)) listener().peerCame(this, peer);
  }
}
