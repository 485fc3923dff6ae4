package harbor.lab.air;

import harbor.lab.scenario.CellSpec;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import java.util.List;

/** Sends each frame once, into every cell that it stands in, at the slowest one's link speed. */
final class BroadcastRadio extends Radio {
  private static final long DROP_MICROS = 100 * Micros.MILLISECOND;

  private Lane link = new Lane();
  private long readyMicros;

  BroadcastRadio(Station station, CellSpec kind, Agenda agenda) {
    super(station, kind, agenda);
  }

  @Override
  void transmit(long peer, byte[] frame, Load load) {
    List<Seat> seats = seats();
    long now = agenda.nowMicros();
    long turnMicros = link.turnMicros(now);
    double kbit = Double.POSITIVE_INFINITY;
    long gapMicros = 0;
    long lagMicros = 0;
    for (Seat seat : seats) {
      meter(seat.cell, load);
      kbit = Math.min(kbit, seat.cell.broadcastKbit());
      gapMicros = Math.max(gapMicros, seat.cell.broadcastGapMicros());
      turnMicros = Math.max(turnMicros, seat.cell.clearMicros(seat));
      lagMicros = seat.cell.lagMicros();
    }
    // A frame that goes nowhere takes time too, or a sender that waits for it would spin.
    readyMicros = now + DROP_MICROS;
    if (seats.isEmpty() || Lane.isTooLong(turnMicros - now)) return;
    long doneMicros = link.occupy(turnMicros, load.bytes(), kbit);
    for (Seat seat : seats) seat.cell.broadcast(seat, frame, load, turnMicros, doneMicros);
    readyMicros = link.holdUntil(turnMicros + gapMicros) - lagMicros;
  }

  /** When the sender of the last frame is told that it may send the next. */
  long readyMicros() {
    return readyMicros;
  }

  @Override
  void joined(Seat seat) {
    station.superviseConnections();
  }

  @Override
  void left(Seat seat) {
    station.superviseConnections();
  }

  @Override
  void reset() {
    link = new Lane();
  }
}
