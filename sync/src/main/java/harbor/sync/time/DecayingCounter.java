package harbor.sync.time;

/** A count of recent happenings, in which each fades with a fixed time constant. */
public final class DecayingCounter {
  private final Timers timers;
  private final double spanMillis;
  private double count;
  private long countedAt;

  public DecayingCounter(Timers timers, long spanMillis) {
    this.timers = timers;
    this.spanMillis = (double) spanMillis;
    this.countedAt = timers.now();
  }

  public void add(double amount) {
    count = count() + amount;
    countedAt = timers.now();
  }

  public double count() {
    return count == 0 ? 0 : count * StrictMath.exp(-timers.since(countedAt) / spanMillis);
  }

  public double perSecond() {
    return count() * 1000 / spanMillis;
  }
}
