package harbor.lab.air;

import harbor.lab.scenario.CellSpec;
import harbor.lab.time.Agenda;
import harbor.node.link.lan.Lan;
import harbor.node.link.radio.EmulatedWifi;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * A node's Wi-Fi, which carries the datagrams of {@link EmulatedWifi}. Whatever the mode, one can
 * be sent to any address. It is counted even if it is swallowed, or nobody in range has that
 * address. The peers that it reports are the addresses that the node is told, whether or not they
 * are on.
 */
final class WifiRadio extends Radio {
  private final Function<Cell, List<Station>> toldIn;
  private final List<Station> stations;
  private final Map<Long, Lane> links = new HashMap<>();
  private Set<Station> told = Set.of();

  /**
   * @param stations all of them, in the order of their addresses
   */
  WifiRadio(
      Station station,
      CellSpec kind,
      Agenda agenda,
      List<Station> stations,
      Function<Cell, List<Station>> toldIn) {
    super(station, kind, agenda);
    this.stations = stations;
    this.toldIn = toldIn;
  }

  @Override
  void transmit(long peer, byte[] datagram, Load load) {
    if (peer == EVERYONE) multicast(datagram, load);
    else if (!seats().isEmpty()) unicast(peer, datagram, load);
  }

  private void multicast(byte[] datagram, Load load) {
    List<Seat> seats = seats();
    double kbit = Double.POSITIVE_INFINITY;
    for (Seat seat : seats) {
      meter(seat.cell, load);
      kbit = Math.min(kbit, seat.cell.conditions().linkKbit());
    }
    Lane link = linkTo(EVERYONE);
    long now = agenda.nowMicros();
    if (mode() == Mode.UNICAST || link.isFull(now)) return;
    long turnMicros = link.turnMicros(now);
    long doneMicros = link.occupy(now, load.bytes(), kbit);
    for (Seat seat : seats) seat.cell.broadcast(seat, datagram, load, turnMicros, doneMicros);
  }

  private void unicast(long peer, byte[] datagram, Load load) {
    Station other = peer >= 0 && peer < stations.size() ? stations.get((int) peer) : station;
    Seat from = seats().get(0);
    Seat to = null;
    for (Seat seat : seats()) {
      to = seat.cell.seatInRange(seat, other.id);
      if (to == null) continue;
      from = seat;
      break;
    }
    meter(from.cell, load);
    Lane link = linkTo(peer);
    long now = agenda.nowMicros();
    if (link.isFull(now)) return;
    long turnMicros = link.turnMicros(now);
    long doneMicros = link.occupy(now, load.bytes(), from.cell.conditions().linkKbit());
    Seat sender = from;
    List<Seat> hearers = to == null ? List.of() : List.of(to);
    whenDue(turnMicros, () -> sender.cell.transmit(sender, hearers, datagram, load, doneMicros));
  }

  /** In a broadcast cell, the link's speed is for all that a node sends. */
  private Lane linkTo(long peer) {
    return links.computeIfAbsent(mode() == Mode.BROADCAST ? EVERYONE : peer, unused -> new Lane());
  }

  @Override
  long nameOf(Station sender) {
    return sender.address;
  }

  @Override
  byte[] frameIn(byte[] datagram) {
    return Arrays.copyOfRange(datagram, Lan.frameOffset(datagram), datagram.length);
  }

  @Override
  void joined(Seat seat) {
    tellAddresses();
  }

  @Override
  void left(Seat seat) {
    tellAddresses();
  }

  private void tellAddresses() {
    if (mode() == Mode.BROADCAST) return;
    Set<Station> before = told;
    told = new LinkedHashSet<>();
    for (Seat seat : seats()) told.addAll(toldIn.apply(seat.cell));
    told.remove(station);
    for (Station each : before)
      if (!told.contains(each)) station.tell(it -> it.peerLeft(this, each.address));
    for (Station each : told)
      if (!before.contains(each)) station.tell(it -> it.peerCame(this, each.address));
  }

  @Override
  void reset() {
    links.clear();
  }
}
