package harbor.lab.tether;

import harbor.lab.air.PhoneRadio;
import harbor.lab.air.Receiver;
import harbor.lab.air.Station;
import harbor.lab.json.Fields;
import harbor.node.link.Network;
import harbor.node.link.UdpSocket;
import harbor.node.link.radio.AirDatagram;
import harbor.sync.link.Link;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ties a real process to its station in the air, from one start to the next power cut: a UDP socket
 * for its radios, and a TCP socket that it takes for the home server. Both are its own, so nothing
 * of an earlier life can reach it. It belongs to the agenda's thread.
 */
public final class Tether implements Receiver {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private enum State {
    HELD,
    ON_AIR,
    CUT
  }

  private final Station station;
  private final UdpSocket socket;
  private final StreamShaper shaper;
  private final @Nullable BluetoothPort bluetooth;
  private final Map<Link.Medium, Aerial> aerials = new EnumMap<>(Link.Medium.class);
  private final List<Runnable> held = new ArrayList<>();
  private State state = State.HELD;

  /**
   * @param agenda runs a task on the agenda's thread
   * @param home where the home server's process listens, if it does
   */
  public Tether(
      Station station, Network network, Executor agenda, Supplier<@Nullable InetSocketAddress> home)
      throws IOException {
    this.station = station;
    Executor onAir = task -> agenda.execute(() -> onceOnAir(task));
    socket = new UdpSocket(network, ANY_PORT, false, AirDatagram.BYTES_MAX);
    shaper = new StreamShaper(station, network, onAir, home, ANY_PORT);
    PhoneRadio phone = station.bluetooth();
    bluetooth = phone == null ? null : new BluetoothPort(phone, network, onAir, ANY_PORT);
    for (Link link : station.links()) {
      if (link.medium() != Link.Medium.INTERNET)
        aerials.put(link.medium(), new Aerial(link, socket));
    }
    socket.listen(
        (from, bytes) -> {
          AirDatagram datagram = AirDatagram.decode(bytes);
          onAir.execute(() -> received(from, datagram));
        });
  }

  /**
   * The value of the option {@code --radio} that leads a process to one of its station's radios.
   */
  public String radioOption(Link link) {
    String mode = Fields.nameOf(link.mode());
    int port = socket.port();
    if (bluetooth != null && link.medium() == Link.Medium.BLUETOOTH) {
      mode = "both";
      port = bluetooth.port();
    }
    return Fields.nameOf(link.medium()) + ":" + mode + ":" + link.mtu() + "@127.0.0.1:" + port;
  }

  public int homePort() {
    return shaper.port();
  }

  /** Until now the node has heard nobody, and what it sent has waited. */
  public void goOnAir() {
    if (state != State.HELD) return;
    state = State.ON_AIR;
    station.switchOn(this);
    screenSwitched(station.isScreenOn());
    held.forEach(Runnable::run);
    held.clear();
  }

  /** The station goes first, so that the closing of a dead process's sockets reaches nobody. */
  public void cut() {
    if (state == State.ON_AIR) station.switchOff();
    state = State.CUT;
    socket.close();
    shaper.close();
    if (bluetooth != null) bluetooth.close();
  }

  @Override
  public void screenSwitched(boolean on) {
    for (Aerial aerial : aerials.values()) aerial.setScreenOn(on);
    if (bluetooth != null) bluetooth.setScreenOn(on);
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    aerial(link.medium()).heard(peer, frame);
  }

  @Override
  public void peerCame(Link link, long peer) {
    aerial(link.medium()).peerCame(peer);
  }

  @Override
  public void peerLeft(Link link, long peer) {
    aerial(link.medium()).peerLeft(peer);
  }

  private void onceOnAir(Runnable task) {
    if (state == State.ON_AIR) task.run();
    else if (state == State.HELD) held.add(task);
  }

  private void received(InetSocketAddress from, AirDatagram datagram) {
    if (datagram instanceof AirDatagram.Attach attach) aerial(attach.medium()).attached(from);
    else if (datagram instanceof AirDatagram.Transmit sent) aerial(sent.medium()).transmit(sent);
  }

  private Aerial aerial(Link.Medium medium) {
    return Objects.requireNonNull(aerials.get(medium));
  }
}
