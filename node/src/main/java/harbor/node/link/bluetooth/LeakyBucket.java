package harbor.node.link.bluetooth;

/** An amount that drains at a steady rate. */
final class LeakyBucket {
  private final double drainPerMilli;
  private final double capacity;
  private double level;
  private long filledAtMillis;

  LeakyBucket(double drainPerMilli, double capacity) {
    this.drainPerMilli = drainPerMilli;
    this.capacity = capacity;
  }

  void add(double amount, long nowMillis) {
    level = Math.min(capacity, level(nowMillis) + amount);
    filledAtMillis = nowMillis;
  }

  double level(long nowMillis) {
    return level == 0 ? 0 : Math.max(0, level - drainPerMilli * (nowMillis - filledAtMillis));
  }
}
