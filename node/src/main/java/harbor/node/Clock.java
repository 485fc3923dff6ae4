package harbor.node;

/** Time, as a node is given it. */
public interface Clock {
  Clock SYSTEM = skewed(0);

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
    };
  }

  /** For timers: it never jumps, and its zero means nothing. */
  long steadyMillis();

  /** Unix time, which may be hours wrong. */
  long wallMillis();
}
