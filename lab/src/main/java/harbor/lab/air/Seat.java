package harbor.lab.air;

import harbor.lab.time.Micros;
import harbor.sync.link.Link;

/**
 * One unbroken stay of a powered radio in a cell. Frames and streams travel between seats, so what
 * was under way when a node left or lost power does not reach it when it is back.
 */
final class Seat {
  final Radio radio;
  final Cell cell;
  final Receiver receiver;
  private long untilMicros = Micros.NEVER;
  private boolean missedLast;

  Seat(Radio radio, Cell cell, Receiver receiver) {
    this.radio = radio;
    this.cell = cell;
    this.receiver = receiver;
  }

  void end(long nowMicros) {
    untilMicros = nowMicros;
  }

  boolean isTaken() {
    return untilMicros == Micros.NEVER;
  }

  boolean lastedUntil(long micros) {
    return micros <= untilMicros;
  }

  /** Passes on a broadcast that was heard on a floor. */
  void overhear(byte[] frame) {
    radio.station.heard(radio, frame);
    PhoneRadio phone = radio.station.bluetooth();
    if (phone != null && phone.isStarted()) phone.tell(listener -> listener.overheard(frame));
    else receiver.heard(radio, Link.EVERYONE, frame);
  }

  /** Draws whether this receiver misses its next frame. */
  boolean misses() {
    missedLast = cell.drawLoss(missedLast);
    return missedLast;
  }
}
