package harbor.lab.air;

import harbor.lab.scenario.CellSpec;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.sync.frame.TrafficClass;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A node's internet link: the streams that it dialled, or on the home server, those it took. */
final class Modem extends Radio {
  /** As on a real link: a slow attempt goes on while later ones start beside it. */
  private static final long DIAL_GAP_MICROS = 5 * Micros.SECOND;

  private static final long DIAL_MICROS = 30 * Micros.SECOND;

  /**
   * The bytes of each flight of a handshake, from the caller and the home server in turn: a round
   * trip for TCP, one for TLS 1.3, and one in which the caller proves who it is and is accepted.
   */
  private static final int[] FLIGHT_BYTES = {60, 60, 400, 900, 700, 300};

  private static final Load CLOSING = Load.of(TrafficClass.UPKEEP, 60);

  /** One end of a stream, and the numbers by which both ends know it. */
  private record End(Pipe out, long number, long farNumber) {
    Modem near() {
      return (Modem) out.from.radio;
    }

    Modem far() {
      return (Modem) out.to.radio;
    }
  }

  private final @Nullable String home;
  private final Map<Long, End> open = new HashMap<>();
  private long numbersUsed;
  private long diallingUntilMicros = Long.MIN_VALUE;

  /** Attempts with a lower number than this have been given up. */
  private long firstLiveAttempt;

  Modem(Station station, CellSpec kind, Agenda agenda, @Nullable String home) {
    super(station, kind, agenda);
    this.home = home;
  }

  @Override
  public void dial() {
    if (home == null || home.equals(station.id) || agenda.nowMicros() < diallingUntilMicros) return;
    // Leaving a cell is silent, so a call from outside takes the whole time to fail.
    diallingUntilMicros = agenda.nowMicros() + DIAL_GAP_MICROS;
    Circuit circuit = circuitHome();
    if (circuit == null) return;
    Modem server = (Modem) circuit.out().to.radio;
    End caller = new End(circuit.out(), numbersUsed++, server.numbersUsed++);
    End callee = new End(circuit.farEnd().out(), caller.farNumber, caller.number);
    shakeHands(0, caller, callee, agenda.nowMicros() + DIAL_MICROS);
  }

  /** Null if this node is in no internet cell, or the home server is off. */
  @Nullable Circuit circuitHome() {
    if (home == null || seats().isEmpty()) return null;
    Seat seat = seats().get(0);
    Seat server = seat.cell.seatOf(home);
    if (server == null) return null;
    return new Circuit(new Pipe(seat, server, agenda), new Pipe(server, seat, agenda));
  }

  private void shakeHands(int flight, End sender, End hearer, long deadlineMicros) {
    sender.out.carry(
        Load.of(TrafficClass.UPKEEP, FLIGHT_BYTES[flight]),
        () -> {
          if (agenda.nowMicros() >= deadlineMicros || hearer.near().station.isPaused()) return;
          boolean toCaller = flight % 2 == 1;
          if (toCaller && hearer.number < hearer.near().firstLiveAttempt) return;
          int flightsLeft = FLIGHT_BYTES.length - 1 - flight;
          if (flightsLeft > 0) shakeHands(flight + 1, hearer, sender, deadlineMicros);
          if (flightsLeft <= 1) hearer.near().opened(hearer);
        });
  }

  private void opened(End end) {
    endAttempts();
    open.put(end.number, end);
    end.out.from.receiver.peerCame(this, end.number);
  }

  @Override
  void transmit(long peer, byte[] frame, Load load) {
    End end = open.get(peer);
    if (end == null) return;
    end.out.carry(
        load,
        () -> {
          if (!end.far().open.containsKey(end.farNumber)) return;
          end.far().station.heard(end.far(), frame);
          end.out.to.receiver.heard(end.far(), end.farNumber, frame);
        });
  }

  @Override
  public void hangUp(long peer) {
    End end = open.remove(peer);
    if (end == null) return;
    end.out.carry(
        CLOSING,
        () -> {
          if (end.far().open.remove(end.farNumber) == null) return;
          end.out.to.receiver.peerLeft(end.far(), end.farNumber);
        });
  }

  @Override
  void reset() {
    open.clear();
    endAttempts();
  }

  private void endAttempts() {
    diallingUntilMicros = Long.MIN_VALUE;
    firstLiveAttempt = numbersUsed;
  }
}
