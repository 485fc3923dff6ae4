package harbor.node;

/** Adds up the time for which a condition has held. */
final class Stopwatch {
  private final Clock clock;
  private long totalMillis;
  private long notedAt;
  private boolean running;

  Stopwatch(Clock clock) {
    this.clock = clock;
  }

  /** Says whether the condition holds from now on. */
  void runIf(boolean holds) {
    totalMillis = millis();
    notedAt = clock.steadyMillis();
    running = holds;
  }

  void reset() {
    totalMillis = 0;
    skip();
  }

  /** Leaves out the time since it was last told of the condition. */
  void skip() {
    notedAt = clock.steadyMillis();
  }

  long millis() {
    return totalMillis + (running ? clock.steadyMillis() - notedAt : 0);
  }
}
