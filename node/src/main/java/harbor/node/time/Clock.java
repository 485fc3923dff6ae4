package harbor.node.time;

/** Time, as a node is given it. */
public interface Clock {
  Clock SYSTEM = skewed(0);

  long UNKNOWN_EPOCH = 0;

  /** The system's time, but with a wall clock that is so much ahead. */
  static Clock skewed(long skewMillis) {
    return new Clock() {
      @Override
      public long steadyMillis() {
        return System.nanoTime() / 1_000_000 + SuspendedTime.millis();
      }

      @Override
      public long wallMillis() {
        return System.currentTimeMillis() + skewMillis;
      }

      @Override
      public long steadyEpoch() {
        return BootEpoch.read();
      }
    };
  }

  /** For timers: it never jumps, and its zero means nothing. */
  long steadyMillis();

  /**
   * Names the zero of {@link #steadyMillis}. Two readings of that clock, even by two processes, can
   * be compared if this is known and the same for both. A reboot changes it, and so does a sleep
   * that the steady clock does not count. It may read a file.
   */
  default long steadyEpoch() {
    return UNKNOWN_EPOCH;
  }

  /** Unix time, which may be hours wrong. */
  long wallMillis();
}
