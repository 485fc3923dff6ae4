package harbor.cli.browser;

import harbor.node.link.radio.AirDatagram;
import harbor.node.link.radio.AirDatagram.Attach;
import harbor.node.link.radio.AirDatagram.Neighbours;
import harbor.node.link.radio.AirDatagram.Receive;
import harbor.node.link.radio.AirDatagram.Transmit;
import harbor.sync.lane.Eavesdropper;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The air between nodes' emulated radios. It is perfect, but a node can be taken out of reach. */
final class Hall implements AutoCloseable {
  private record Radio(int station, long life, long peer, SocketAddress address) {}

  private static final long QUEUE_NANOS_MAX = TimeUnit.SECONDS.toNanos(2);

  private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final Map<Integer, Radio> radios = new HashMap<>();
  private final Set<Integer> away = new HashSet<>();
  private final Map<Integer, Long> freeAtNanos = new HashMap<>();
  private final ScheduledExecutorService delays = Executors.newSingleThreadScheduledExecutor();
  private final Random random = new Random(1);
  private String kind = "wifi:unicast:1400";
  private final Map<Direction, List<byte[]>> overheard = new HashMap<>();
  private long version;
  private long nanosPerByte;
  private long delayNanos;
  private double loss;

  Hall() throws IOException {
    new Thread(this::listen).start();
  }

  String optionsFor(int station) {
    return " --station " + station + " --radio " + kind + "@127.0.0.1:" + socket.getLocalPort();
  }

  /** To be called before any node starts. */
  void useBluetooth() {
    kind = "bluetooth:unicast:244";
    slowTo(12_500);
  }

  synchronized void leave(int station) throws IOException {
    away.add(station);
    tellAll();
  }

  synchronized void enter(int station) throws IOException {
    away.remove(station);
    tellAll();
  }

  /** For each sender. As in the lab, a frame that would wait over 2 s is dropped. */
  synchronized void slowTo(int bytesPerSecond) {
    nanosPerByte = TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
  }

  /** The worst link that must work: 100 kbit/s, a second each way, and a tenth lost. */
  synchronized void makeWorst() {
    slowTo(12_500);
    delayNanos = TimeUnit.SECONDS.toNanos(1);
    loss = 0.1;
  }

  /** Every packet so far. */
  private record Direction(Radio from, long to) {}

  /** All that was sent, as someone can read it who does this to each frame first. */
  synchronized String overheard(UnaryOperator<byte[]> open) {
    return overheard.values().stream()
        .map(frames -> Eavesdropper.read(frames.stream().map(open).toList()))
        .collect(Collectors.joining());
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
      // On Wi-Fi, the first byte says whether a frame follows.
      overheard
          .computeIfAbsent(new Direction(from, transmit.peer()), first -> new ArrayList<>())
          .add(
              Arrays.copyOfRange(
                  transmit.frame(), kind.startsWith("wifi") ? 1 : 0, transmit.frame().length));
      for (Radio to : neighboursOf(from)) {
        if (to.peer() == transmit.peer()) carry(transmit.frame(), from, to);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A send fails only once the test is over.
  private void carry(byte[] frame, Radio from, Radio to) throws IOException {
    Receive receive = new Receive(from.peer(), frame);
    if (nanosPerByte == 0) {
      send(to, receive);
      return;
    }
    long now = System.nanoTime();
    long wait = Math.max(0, freeAtNanos.getOrDefault(from.station(), now) - now);
    if (wait > QUEUE_NANOS_MAX) return;
    wait += nanosPerByte * frame.length;
    freeAtNanos.put(from.station(), now + wait);
    if (random.nextDouble() < loss) return;
    delays.schedule(
        () -> {
          send(to, receive);
          return true;
        },
        wait + delayNanos,
        TimeUnit.NANOSECONDS);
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
    delays.shutdownNow();
  }
}
