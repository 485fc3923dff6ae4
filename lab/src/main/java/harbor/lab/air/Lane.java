package harbor.lab.air;

import harbor.lab.time.Micros;

/** A link or a channel: it carries one thing at a time, first come, first served. */
final class Lane {
  private static final long WAIT_MAX_MICROS = 2 * Micros.SECOND;

  private long freeMicros = Long.MIN_VALUE;

  /** When something that comes now would have its turn. */
  long turnMicros(long nowMicros) {
    return Math.max(nowMicros, freeMicros);
  }

  /** Whether a frame that comes now would wait too long, and is dropped. */
  boolean isFull(long nowMicros) {
    return isTooLong(turnMicros(nowMicros) - nowMicros);
  }

  static boolean isTooLong(long waitMicros) {
    return waitMicros > WAIT_MAX_MICROS;
  }

  /** Takes the next turn, and returns when its last bit is out. */
  long occupy(long nowMicros, int bytes, double kbit) {
    freeMicros = turnMicros(nowMicros) + Math.round(bytes * 8.0 * Micros.MILLISECOND / kbit);
    return freeMicros;
  }

  /** Gives nothing a turn before that time, and returns when it is free. */
  long holdUntil(long micros) {
    freeMicros = Math.max(freeMicros, micros);
    return freeMicros;
  }
}
