package harbor.matrix.http;

import harbor.node.time.Clock;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Allows each caller, such as an address or a user, a burst, and then a steady rate. Any thread may
 * call it.
 */
public final class RateLimit {
  private static final int CALLERS_MAX = 4_096;

  private final double gapMillis;
  private final double burstMillis;
  private final Clock clock;
  // When each caller will have its whole burst again, the longest unseen first.
  private final Map<Object, Double> restedAt = new LinkedHashMap<>(16, 0.75f, true);

  public RateLimit(int burst, double gapMillis, Clock clock) {
    this.gapMillis = gapMillis;
    this.burstMillis = burst * gapMillis;
    this.clock = clock;
  }

  /**
   * @throws MatrixError if the caller must wait
   */
  public synchronized void spend(Object caller) {
    check(caller);
    charge(caller);
  }

  /** Returns false, and spends nothing, if the caller must wait. */
  public synchronized boolean trySpend(Object caller) {
    boolean may = waitMillis(caller) <= 0;
    if (may) charge(caller);
    return may;
  }

  private double waitMillis(Object caller) {
    return restedAfterOneMore(caller) - clock.steadyMillis() - burstMillis;
  }

  /**
   * Spends nothing: for where only failures are charged.
   *
   * @throws MatrixError if the caller must wait
   */
  public synchronized void check(Object caller) {
    double waitMillis = waitMillis(caller);
    if (waitMillis <= 0) return;
    throw MatrixError.tooMany((long) Math.ceil(waitMillis));
  }

  public synchronized void charge(Object caller) {
    restedAt.put(caller, restedAfterOneMore(caller));
    if (restedAt.size() > CALLERS_MAX) restedAt.remove(restedAt.keySet().iterator().next());
  }

  private double restedAfterOneMore(Object caller) {
    double now = (double) clock.steadyMillis();
    return Math.max(now, restedAt.getOrDefault(caller, now)) + gapMillis;
  }
}
