package harbor.lab.air;

import harbor.lab.record.Line;
import harbor.lab.record.Usage;
import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Conditions;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Places;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.lab.time.Agenda;
import harbor.lab.time.Agendas;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one model of the air: the cells of a scenario, and the links that they give its nodes. See
 * docs/scenarios.md for the rules. It has no thread and no clock, so whoever runs its {@link
 * Agenda} decides whether time is virtual or real. Every station is off at first.
 */
public final class Air {
  private final Agendas agendas;
  private final Map<String, Station> stations = new HashMap<>();
  private final List<String> nodeIds;
  private final Map<String, Cell> cells = new LinkedHashMap<>();
  private final List<Station> byAddress = new ArrayList<>();

  /** For each cell, whose addresses its nodes are told if it has no pairs. */
  private final Map<String, List<String>> wellKnown = new HashMap<>();

  private final UsageLog usage = new UsageLog(byAddress);
  private @Nullable String home;

  public Air(Scenario scenario, Agenda agenda, SplittableRandom random) {
    this(scenario, () -> agenda, random);
  }

  /** All its methods belong to the world's agenda. */
  public Air(Scenario scenario, Agendas agendas, SplittableRandom random) {
    this.agendas = agendas;
    Halls halls = new Halls(scenario, agendas);
    this.nodeIds = scenario.nodes().stream().map(NodeSpec::id).toList();
    for (NodeSpec node : scenario.nodes()) {
      stations.put(node.id(), new Station(node.id(), stations.size(), halls.ofNode(node.id())));
      byAddress.add(station(node.id()));
      station(node.id()).setScreenOn(!node.pocket());
      if (node.role() == NodeSpec.Role.HOME) home = node.id();
    }
    Places places = new Places(scenario);
    for (CellSpec cell : scenario.cells()) {
      if (cell.medium() == Link.Medium.WIFI) wellKnown.put(cell.id(), wellKnownIn(cell, scenario));
      SplittableRandom own = random.split();
      Agenda agenda = halls.ofCell(cell.id());
      open(
          cell.floor() == null
              ? new Cell(cell, agenda, own)
              : new Floor(cell, places, agenda, own));
    }
    for (Step.Enter step : scenario.steps(Step.Enter.class)) {
      step.nodes().forEach(node -> equip(station(node), cell(step.cell())));
    }
  }

  /** The bytes that a frame counts for, with the cost of its medium. */
  public static int cost(Link.Medium medium, byte[] frame) {
    return frame.length + Load.overheadOn(medium);
  }

  /** For an owner whose nodes hand over each frame this long after they sent it. */
  public void shortenFlights(long micros) {
    for (Cell cell : cells.values()) cell.shortenFlights(micros);
  }

  public Station station(String node) {
    return Objects.requireNonNull(stations.get(node), node);
  }

  /** Does again what a node's radio did on another machine. Nodes are named by their place. */
  public void echo(int node, RadioAct act) {
    PhoneRadio radio = bluetoothOf(node);
    if (!radio.station.isOn()) return;
    if (act instanceof RadioAct.Advertised advertised) {
      radio.echoAdvertisement(advertised.bytes());
    } else if (act instanceof RadioAct.Dialled) {
      radio.sendDial();
    } else if (act instanceof RadioAct.Connected connected) {
      radio.echoConnection(connected.connection(), bluetoothOf(connected.callee()));
    } else if (act instanceof RadioAct.Wrote wrote) {
      radio.end(wrote.connection()).ifPresent(end -> end.echoWrite(wrote.number(), wrote.bytes()));
    } else {
      radio.end(((RadioAct.Closed) act).connection()).ifPresent(ConnectionEnd::close);
    }
  }

  private PhoneRadio bluetoothOf(int node) {
    return Objects.requireNonNull(station(nodeIds.get(node)).bluetooth());
  }

  public void enter(String cell, List<String> nodes) {
    agendas.alignHalls();
    nodes.forEach(node -> station(node).enter(cell(cell)));
  }

  /** The home server is the far end of every internet cell, and cannot leave one. */
  public void exit(String cell, List<String> nodes) {
    agendas.alignHalls();
    boolean internet = cell(cell).spec.medium() == Link.Medium.INTERNET;
    for (String node : nodes) if (!(internet && node.equals(home))) station(node).exit(cell(cell));
  }

  public void tune(String cell, Conditions conditions) {
    agendas.alignHalls();
    cell(cell).tune(conditions);
  }

  public void take(Step.Deafness step) {
    agendas.alignHalls();
    for (String node : step.nodes()) {
      Set<String> unheard = station(node).unheard;
      step.others().forEach(step.deaf() ? unheard::add : unheard::remove);
      station(node).superviseConnections();
    }
  }

  public void take(Step.Pocket step) {
    agendas.alignHalls();
    for (String node : step.nodes()) station(node).setScreenOn(!step.inPocket());
  }

  /** Reports what each cell carried since the last reading. Silent cells are left out. */
  public void readMeters(Consumer<? super Line.Air> reader) {
    agendas.alignHalls();
    double now = agendas.world().nowSeconds();
    for (Cell cell : cells.values()) cell.meter.read(now, reader);
    usage.sample(Math.round(now));
  }

  /** It is right only if the meters have been read once a second. */
  public Usage usage() {
    return usage.read();
  }

  private void open(Cell cell) {
    cells.put(cell.spec.id(), cell);
    cell.spec.nodes().forEach(node -> place(station(node), cell));
    if (home != null && cell.spec.medium() == Link.Medium.INTERNET) place(station(home), cell);
  }

  private void place(Station station, Cell cell) {
    equip(station, cell);
    station.enter(cell);
  }

  private void equip(Station station, Cell cell) {
    station.equip(cell.spec.medium(), () -> radio(station, cell.spec));
    if (cell.spec.connects()) station.equipToConnect(cell.random);
  }

  private Radio radio(Station station, CellSpec kind) {
    if (kind.medium() == Link.Medium.INTERNET)
      return new Modem(station, kind, agendas.world(), home);
    Agenda agenda = station.agenda;
    if (kind.medium() == Link.Medium.WIFI)
      return new WifiRadio(station, kind, agenda, byAddress, cell -> toldTo(station, cell));
    return kind.mode() == Link.Mode.BROADCAST
        ? new BroadcastRadio(station, kind, agenda)
        : new UnicastRadio(station, kind, agenda);
  }

  private List<Station> toldTo(Station station, Cell cell) {
    Collection<String> nodes =
        cell.spec.pairs() != null
            ? cell.partnersOf(station.id)
            : wellKnown.getOrDefault(cell.spec.id(), List.of());
    return nodes.stream().map(this::station).toList();
  }

  /**
   * The gateways that a cell lists, or else its first node. If it lists nobody, those who enter it
   * count.
   */
  static List<String> wellKnownIn(CellSpec cell, Scenario scenario) {
    Set<String> nodes = new LinkedHashSet<>(cell.nodes());
    for (Step.Enter step : scenario.steps(Step.Enter.class))
      if (cell.nodes().isEmpty() && step.cell().equals(cell.id())) nodes.addAll(step.nodes());
    List<String> gateways =
        scenario.nodes().stream()
            .filter(node -> node.role() == NodeSpec.Role.GATEWAY && nodes.contains(node.id()))
            .map(NodeSpec::id)
            .toList();
    return gateways.isEmpty() ? nodes.stream().limit(1).toList() : gateways;
  }

  private Cell cell(String id) {
    return Objects.requireNonNull(cells.get(id), id);
  }
}
