package harbor.lab.air;

import harbor.lab.scenario.CellSpec;
import harbor.lab.time.Agenda;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.Stream;

/** A node's one link of a kind, and its seats in the cells of that kind. */
abstract sealed class Radio implements Link permits BroadcastRadio, UnicastRadio, WifiRadio, Modem {
  final Station station;
  final Agenda agenda;
  private final CellSpec kind;
  private List<Seat> seats = List.of();

  /** Any cell of the kind will do, since they all share a mode and an MTU. */
  Radio(Station station, CellSpec kind, Agenda agenda) {
    this.station = station;
    this.kind = kind;
    this.agenda = agenda;
  }

  @Override
  public final Medium medium() {
    return kind.medium();
  }

  @Override
  public final Mode mode() {
    return kind.mode();
  }

  @Override
  public final int mtu() {
    return kind.mtu();
  }

  @Override
  public final void send(long peer, byte[] frame) {
    if (frame.length > mtu()) {
      throw new IllegalArgumentException(frame.length + " bytes on a link with an MTU of " + mtu());
    }
    byte[] copy = frame.clone();
    station.sent(this, peer, copy);
    transmit(peer, copy, Load.ofFrame(medium(), frame));
  }

  abstract void transmit(long peer, byte[] frame, Load load);

  /** The peer that a frame from that station is said to come from. */
  long nameOf(Station sender) {
    return mode() == Mode.BROADCAST ? EVERYONE : sender.address;
  }

  /** Sync's frame within what this radio carries. It is empty if there is none. */
  byte[] frameIn(byte[] carried) {
    return carried;
  }

  final void meter(Cell cell, Load load) {
    if (!station.standsIn()) cell.meter.count(station.id, load);
  }

  /** A list that never changes. */
  final List<Seat> seats() {
    return seats;
  }

  final void join(Cell cell, Receiver receiver) {
    Seat seat = new Seat(this, cell, receiver);
    seats = Stream.concat(seats.stream(), Stream.of(seat)).toList();
    cell.add(seat);
    joined(seat);
  }

  final void leave(Cell cell) {
    Seat seat = cell.seatOf(station.id);
    if (seat == null) return;
    seats = seats.stream().filter(each -> each != seat).toList();
    seat.end(agenda.nowMicros());
    cell.remove(seat);
    left(seat);
  }

  void joined(Seat seat) {}

  void left(Seat seat) {}

  /** Forgets what does not outlast a power cut. */
  void reset() {}

  /** Runs a frame's next stage when its turn on a link has come. Most need not wait. */
  final void whenDue(long turnMicros, Runnable stage) {
    if (turnMicros <= agenda.nowMicros()) stage.run();
    else agenda.at(turnMicros, stage);
  }
}
