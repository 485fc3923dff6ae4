package harbor.cli.browser;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harbor.node.link.radio.AirDatagram;
import harbor.node.link.radio.AirDatagram.Attach;
import harbor.node.link.radio.AirDatagram.Neighbours;
import harbor.node.link.radio.AirDatagram.Receive;
import harbor.node.link.radio.AirDatagram.Transmit;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The air between nodes' emulated radios. It is perfect, but a node can be taken out of reach. */
final class Hall implements AutoCloseable {
  private record Radio(int station, long life, long peer, SocketAddress address) {}

  private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final Map<Integer, Radio> radios = new HashMap<>();
  private final Set<Integer> away = new HashSet<>();
  private final StringBuilder overheard = new StringBuilder();
  private long version;

  Hall() throws IOException {
    new Thread(this::listen).start();
  }

  String optionsFor(int station) {
    return " --station "
        + station
        + " --radio wifi:unicast:1400@127.0.0.1:"
        + socket.getLocalPort();
  }

  synchronized void leave(int station) throws IOException {
    away.add(station);
    tellAll();
  }

  synchronized void enter(int station) throws IOException {
    away.remove(station);
    tellAll();
  }

  /** Every frame so far, a character for each byte. */
  synchronized String overheard() {
    return overheard.toString();
  }

  private void listen() {
    try {
      while (true) {
        byte[] bytes = new byte[AirDatagram.BYTES_MAX];
        DatagramPacket packet = new DatagramPacket(bytes, bytes.length);
        socket.receive(packet);
        hear(AirDatagram.decode(Arrays.copyOf(bytes, packet.getLength())), packet);
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private synchronized void hear(AirDatagram datagram, DatagramPacket packet) throws IOException {
    if (datagram instanceof Attach attach) {
      Radio known = radios.get(attach.station());
      if (known == null || known.life() != attach.life()) {
        SocketAddress address = packet.getSocketAddress();
        radios.put(attach.station(), new Radio(attach.station(), attach.life(), version, address));
      }
      tellAll();
    } else if (datagram instanceof Transmit transmit) {
      Radio from = radios.get(transmit.station());
      if (from == null) return;
      overheard.append(new String(transmit.frame(), ISO_8859_1));
      for (Radio to : neighboursOf(from)) {
        if (to.peer() == transmit.peer()) send(to, new Receive(from.peer(), transmit.frame()));
      }
    }
  }

  private void tellAll() throws IOException {
    version++;
    for (Radio radio : radios.values()) {
      List<Long> peers = neighboursOf(radio).stream().map(Radio::peer).toList();
      send(radio, new Neighbours(0, version, peers));
    }
  }

  private List<Radio> neighboursOf(Radio radio) {
    if (away.contains(radio.station())) return List.of();
    return radios.values().stream()
        .filter(other -> other.station() != radio.station() && !away.contains(other.station()))
        .toList();
  }

  private void send(Radio to, AirDatagram datagram) throws IOException {
    byte[] bytes = datagram.encode();
    socket.send(new DatagramPacket(bytes, bytes.length, to.address()));
  }

  @Override
  public void close() {
    socket.close();
  }
}
