package harbor.lab.air;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.link.bluetooth.Radio;
import harbor.sync.link.Link;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A floor whose nodes stand on a line and only note what their radios tell them. Unless a test says
 * otherwise it is perfect: endlessly fast, with no delay and no loss, and a range of 10 m.
 */
final class FloorBench {
  static final double HOP_SECONDS = 0.05;

  record Heard(int number, double seconds) {}

  record Sighting(Radio.Address address, int signalDbm, double seconds) {}

  final class Probe implements Receiver, Radio.Listener {
    final String id;
    final Station station;
    final List<Heard> heard = new ArrayList<>();
    final List<Sighting> sightings = new ArrayList<>();
    final List<Radio.Connection> open = new ArrayList<>();
    final List<Double> openedAt = new ArrayList<>();
    final List<Double> closedAt = new ArrayList<>();
    final List<Double> doneAt = new ArrayList<>();
    final List<Boolean> screens = new ArrayList<>();
    private final Map<String, Radio.Address> addresses = new HashMap<>();
    private int written;
    private int toWrite;

    private Probe(String id, Air home) {
      this.id = id;
      station = home.station(id);
      switchOn();
    }

    void switchOn() {
      station.switchOn(this);
      if (station.bluetooth() == null) return;
      radio().start(this);
      radio().scan(Radio.Duty.FULL);
    }

    PhoneRadio radio() {
      return requireNonNull(station.bluetooth());
    }

    /** With its overhead, a frame is 1,000 bits. */
    void broadcast(int number) {
      station.links().get(0).send(Link.EVERYONE, frame(number));
    }

    /** Writes so many numbered frames to its latest connection, as fast as it may. */
    void write(int frames) {
      toWrite += frames;
      written(open.get(open.size() - 1));
    }

    List<Integer> numbers() {
      return heard.stream().map(Heard::number).toList();
    }

    List<Double> times() {
      return heard.stream().map(Heard::seconds).toList();
    }

    @Override
    public void heard(Link link, long peer, byte[] frame) {
      overheard(frame);
    }

    @Override
    public void peerCame(Link link, long peer) {
      throw new AssertionError("a floor lists no neighbours");
    }

    @Override
    public void peerLeft(Link link, long peer) {
      throw new AssertionError("a floor lists no neighbours");
    }

    @Override
    public void screenSwitched(boolean on) {
      screens.add(on);
    }

    @Override
    public void switchedOn(boolean broadcasts) {}

    @Override
    public void switchedOff() {}

    @Override
    public void sighted(Radio.Address address, byte[] presence, int signalDbm) {
      sightings.add(new Sighting(address, signalDbm, now()));
      addresses.put("p" + presence[0], address);
    }

    @Override
    public void overheard(byte[] frame) {
      heard.add(new Heard(ByteBuffer.wrap(frame).getInt(), now()));
    }

    @Override
    public void broadcastDone() {
      doneAt.add(now());
    }

    @Override
    public void opened(Radio.Connection connection) {
      open.add(connection);
      openedAt.add(now());
    }

    @Override
    public void received(Radio.Connection connection, byte[] bytes) {
      overheard(bytes);
    }

    @Override
    public void written(Radio.Connection connection) {
      if (written < toWrite) connection.write(frame(written++));
    }

    @Override
    public void closed(Radio.Connection connection) {
      open.remove(connection);
      closedAt.add(now());
    }

    void advertise(int intervalMillis) {
      radio().advertise(new byte[] {Byte.parseByte(id.substring(1))}, (int) intervalMillis);
    }

    /** The other must have been sighted. */
    Radio.Connection dial(Probe other) {
      return radio().dial(requireNonNull(addresses.get(other.id)));
    }
  }

  final Agenda agenda = new Agenda(0);
  final Air air;

  /** While this is set, one machine's copy of the air is not told what happens in another's. */
  boolean cutOff;

  private final List<Air> copies = new ArrayList<>();
  private final List<Probe> probes = new ArrayList<>();

  /** The nodes are p0, p1 and so on, so many metres along the line. */
  FloorBench(Map<String, Object> cellKeys, double... metres) {
    this(cellKeys, List.of(), metres);
  }

  FloorBench(Map<String, Object> cellKeys, List<Map<String, Object>> walks, double... metres) {
    this(1, cellKeys, walks, metres);
  }

  /** The nodes are dealt in turn to so many machines, each with a copy of the air. */
  FloorBench(
      int machines,
      Map<String, Object> cellKeys,
      List<Map<String, Object>> walks,
      double... metres) {
    List<String> ids = IntStream.range(0, metres.length).mapToObj(i -> "p" + i).toList();
    List<Object> nodes = new ArrayList<>();
    for (int i = 0; i < metres.length; i++) {
      nodes.add(Map.of("id", ids.get(i), "role", "phone", "xy", List.of(metres[i], 0)));
    }
    Map<String, Object> cell = new HashMap<>();
    cell.putAll(Map.of("id", "hall", "kind", "bluetooth", "mode", "broadcast", "nodes", ids));
    cell.putAll(Map.of("channel_kbit", 1e9, "link_kbit", 1e9, "rtt_ms", 0, "loss", 0));
    cell.putAll(Map.of("mtu", 120, "range_m", 10));
    cell.putAll(cellKeys);
    Map<String, Object> file = new HashMap<>(Map.of("name", "", "duration_s", 1e4));
    file.putAll(Map.of("nodes", nodes, "cells", List.of(cell), "rooms", List.of(), "steps", walks));
    Scenario scenario = Scenario.parse(new ObjectMapper().valueToTree(file).toString());
    for (int i = 0; i < machines; i++)
      copies.add(new Air(scenario, agenda, new SplittableRandom(1)));
    air = copies.get(0);
    for (int i = 0; i < ids.size(); i++) {
      Air home = copies.get(i % machines);
      mirror(i, home);
      probes.add(new Probe(ids.get(i), home));
    }
    pass(machines == 1 ? 0 : HOP_SECONDS);
  }

  private void mirror(int node, Air home) {
    String id = "p" + node;
    List<Air> others = copies.stream().filter(copy -> !copy.equals(home)).toList();
    others.forEach(copy -> copy.station(id).standIn());
    home.station(id)
        .showTo(
            new Witness() {
              @Override
              public void switched(boolean on) {
                tell(copy -> copy.station(id).echoPower(on));
              }

              @Override
              public void sent(Link.Medium medium, long peer, byte[] frame) {
                tell(copy -> copy.station(id).echoFrame(medium, peer, frame));
              }

              @Override
              public void acted(RadioAct act) {
                tell(copy -> copy.echo(node, act));
              }

              private void tell(Consumer<Air> news) {
                if (!cutOff)
                  agenda.after(Micros.ofSeconds(HOP_SECONDS), () -> others.forEach(news));
              }
            });
  }

  static Map<String, Object> walk(double at, String node, double toMetres, double seconds) {
    return Map.of(
        "at", at, "do", "walk", "node", node, "to", List.of(toMetres, 0), "for_s", seconds);
  }

  static Map<String, Object> both(Map<String, Object> cellKeys) {
    Map<String, Object> keys = new HashMap<>(cellKeys);
    keys.put("mode", "both");
    return keys;
  }

  static byte[] frame(int number) {
    return ByteBuffer.allocate(105).putInt(number).array();
  }

  Probe node(int index) {
    return probes.get(index);
  }

  List<Probe> nodes() {
    return probes;
  }

  double now() {
    return agenda.nowSeconds();
  }

  void pass(double seconds) {
    agenda.runUntil(agenda.nowMicros() + Micros.ofSeconds(seconds));
  }

  void passUntil(double seconds) {
    agenda.runUntil(Micros.ofSeconds(seconds));
  }

  /** The first node broadcasts so many frames, with this gap after each. */
  void broadcastEvery(double seconds, int frames) {
    for (int i = 0; i < frames; i++) {
      node(0).broadcast(i);
      pass(seconds);
    }
  }

  void pocket(Probe probe, boolean inPocket) {
    air.take(new Step.Pocket(0, List.of(probe.id), inPocket));
  }

  /** Dials until it works. Afterwards the meter reads nothing, and no failure is remembered. */
  void connect(Probe caller, Probe callee) {
    callee.advertise(100);
    pass(6);
    for (int before = caller.open.size(); caller.open.size() == before; pass(7)) {
      if (now() > 1_000) throw new AssertionError("no dial succeeds");
      caller.dial(callee);
    }
    caller.closedAt.clear();
    bytesSent();
  }

  /** Since the last call. */
  long bytesSent() {
    long[] bytes = {0};
    for (Air copy : copies) copy.readMeters(line -> bytes[0] += line.bytes());
    return bytes[0];
  }
}
