package harbor.lab.air;

import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.link.bluetooth.Radio.Connection;
import harbor.sync.link.Link;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One end of a Bluetooth connection, and the direction that it writes. Each write is one frame. The
 * radio repeats a lost frame until it arrives, and frames are handed over in order. While nothing
 * can pass they wait, and if that lasts for the supervision timeout the connection ends.
 */
final class ConnectionEnd implements Connection {
  private static final long SUPERVISION_MICROS = 4 * Micros.SECOND;

  /** A write that has not been handed over. */
  private static final class Frame {
    final byte[] bytes;
    final Load load;
    boolean wasSent;
    boolean arrived;

    Frame(byte[] bytes, Load load) {
      this.load = load;
      this.bytes = bytes;
    }
  }

  private final PhoneRadio radio;
  private final Agenda agenda;
  private final StreamTally tally = new StreamTally();
  private final Lane link = new Lane();
  private final Queue<Frame> inOrder = new ArrayDeque<>();
  private final Queue<Frame> held = new ArrayDeque<>();
  private @Nullable ConnectionEnd far;
  private long number;
  private long writes;
  private boolean closed;
  private boolean powered = true;
  private boolean writing;
  private boolean missedLast;

  /** Once it is closed here: the far end is told when all that was written has arrived. */
  private boolean closing;

  private long timeoutMicros = Micros.NEVER;

  ConnectionEnd(PhoneRadio radio) {
    this.radio = radio;
    this.agenda = radio.agenda;
  }

  static void join(long number, ConnectionEnd one, ConnectionEnd other) {
    one.number = number;
    other.number = number;
    one.far = other;
    other.far = one;
  }

  Station farStation() {
    return far().radio.station;
  }

  long number() {
    return number;
  }

  boolean isOpen() {
    return far != null && !closed;
  }

  boolean isClosed() {
    return closed;
  }

  /** Whether neither end has any more use for it. */
  boolean isOver() {
    return closed && (far == null || far.closed);
  }

  @Override
  public int writeMax() {
    return radio.broadcastMax();
  }

  @Override
  public void write(byte[] bytes) {
    // Its owner may not have heard yet that it has ended.
    if (closed) return;
    PhoneRadio.require(isOpen() && !writing, "a write out of turn");
    PhoneRadio.require(bytes.length <= writeMax(), "too long a write");
    writing = true;
    send(bytes.clone());
  }

  /** If a write was lost between the machines the stream is broken, so the connection ends. */
  void echoWrite(long index, byte[] bytes) {
    if (index == writes) {
      send(bytes);
    } else {
      lose();
      far().lose();
    }
  }

  private void send(byte[] bytes) {
    radio.station.acted(new RadioAct.Wrote(number, writes++, bytes));
    Frame frame = new Frame(bytes, tally.loadOf(bytes));
    inOrder.add(frame);
    transmit(frame);
  }

  @Override
  public void close() {
    if (closed) return;
    release();
    Seat seat = radio.seat();
    if (far == null) return;
    agenda.after(
        seat == null ? 0 : seat.cell.drawDelayMicros(),
        () -> {
          closing = true;
          handOver();
        });
  }

  private void transmit(Frame frame) {
    if (!isLinked() || radio.station.isPaused() || far().radio.station.isPaused()) {
      held.add(frame);
      return;
    }
    Seat seat = Objects.requireNonNull(radio.seat());
    Floor floor = (Floor) seat.cell;
    Load load = frame.load;
    radio.station.activity.sent(Link.Medium.BLUETOOTH, load.bytes());
    seat.radio.meter(floor, load);
    long linkDoneMicros =
        link.occupy(floor.clearMicros(seat), load.bytes(), floor.conditions().linkKbit());
    long sentMicros = Math.max(linkDoneMicros, floor.occupy(seat, load));
    if (!frame.wasSent) agenda.at(sentMicros - floor.lagMicros(), this::written);
    frame.wasSent = true;
    missedLast = floor.drawLoss(missedLast);
    if (missedLast || floor.drawFringeLoss(seat, Objects.requireNonNull(far().radio.seat()))) {
      // Time must pass, even on a link that is endlessly fast.
      agenda.at(sentMicros + Math.max(1, floor.roundTripMicros() / 10), () -> repeat(frame));
    } else {
      agenda.at(sentMicros + floor.drawDelayMicros(), () -> arrive(frame));
    }
  }

  private void repeat(Frame frame) {
    if (!far().closed) transmit(frame);
  }

  private void written() {
    writing = false;
    if (!closed) radio.tell(it -> it.written(this));
  }

  private void arrive(Frame frame) {
    frame.arrived = true;
    handOver();
  }

  private void handOver() {
    ConnectionEnd reader = far();
    while (!reader.closed && isLinked() && !inOrder.isEmpty() && inOrder.element().arrived) {
      byte[] bytes = inOrder.remove().bytes;
      reader.radio.station.activity.heard(Link.Medium.BLUETOOTH);
      reader.radio.tell(it -> it.received(reader, bytes));
    }
    if (closing && isLinked() && inOrder.isEmpty()) reader.lose();
  }

  /** Call this whenever an end has moved, come, gone or been resumed. */
  void superviseBothEnds() {
    if (far == null) return;
    // Later, so that the change is complete and no listener is called from within it.
    agenda.after(0, this::supervise);
    agenda.after(0, far::supervise);
  }

  private void supervise() {
    if (isLinked()) {
      timeoutMicros = Micros.NEVER;
      for (int waiting = held.size(); waiting > 0; waiting--) repeat(held.remove());
      handOver();
    } else if (timeoutMicros == Micros.NEVER) {
      timeoutMicros = agenda.nowMicros() + SUPERVISION_MICROS;
      agenda.at(timeoutMicros, this::timeOut);
    }
  }

  private void timeOut() {
    if (agenda.nowMicros() >= timeoutMicros) lose();
  }

  /** Ends it here, and says so. */
  void lose() {
    if (closed) return;
    release();
    radio.tell(it -> it.closed(this));
  }

  private void release() {
    closed = true;
    radio.release(this);
    if (far != null) radio.station.acted(new RadioAct.Closed(number));
  }

  void losePower() {
    closed = true;
    powered = false;
    superviseBothEnds();
  }

  private boolean isLinked() {
    return powered && far().powered && radio.reaches(far().radio);
  }

  private ConnectionEnd far() {
    return Objects.requireNonNull(far);
  }
}
