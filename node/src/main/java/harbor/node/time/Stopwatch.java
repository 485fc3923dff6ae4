package harbor.node.time;

/** Adds up the time for which a condition has held. */
public final class Stopwatch {
  private final Clock clock;
  private long totalMillis;
  private long notedAt;
  private boolean running;

  public Stopwatch(Clock clock) {
    this.clock = clock;
  }

  /** Says whether the condition holds from now on. */
  public void runIf(boolean holds) {
    totalMillis = millis();
    notedAt = clock.steadyMillis();
    running = holds;
  }

  public void reset() {
    totalMillis = 0;
    skip();
  }

  /** Leaves out the time since it was last told of the condition. */
  public void skip() {
    notedAt = clock.steadyMillis();
  }

  public long millis() {
    return totalMillis + (running ? clock.steadyMillis() - notedAt : 0);
  }
}
