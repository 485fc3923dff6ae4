package harbor.matrix.http;

import harbor.node.time.Clock;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Allows each caller, such as an address or a user, a burst, and then a steady rate. Any thread may
 * call it.
 */
public final class RateLimit {
  private static final int USUAL_CALLERS_MAX = 4_096;

  private final double gapMillis;
  private final double burstMillis;
  private final int callersMax;
  private final Clock clock;
  // When each caller will have its whole burst again, the longest unseen first.
  private final Map<Object, Double> restedAt = new LinkedHashMap<>(16, 0.75f, true);

  public RateLimit(int burst, double gapMillis, Clock clock) {
    this(burst, gapMillis, USUAL_CALLERS_MAX, clock);
  }

  /**
   * @param callersMax beyond so many who have yet to rest, the longest unseen is forgiven
   */
  public RateLimit(int burst, double gapMillis, int callersMax, Clock clock) {
    this.callersMax = callersMax;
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
  public boolean trySpend(Object caller) {
    return spendOrWait(caller, 1) == 0;
  }

  /**
   * Returns 0 if it has spent, and otherwise the milliseconds to wait. Whoever may spend one may
   * spend any count, and then waits the longer, since a count beyond the burst would never pass.
   */
  public synchronized long spendOrWait(Object caller, int count) {
    double waitMillis = waitMillis(caller);
    if (waitMillis > 0) return (long) Math.ceil(waitMillis);
    for (int i = 0; i < count; i++) charge(caller);
    return 0;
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
    Iterator<Double> unseen = restedAt.values().iterator();
    long now = clock.steadyMillis();
    while (unseen.hasNext() && (unseen.next() <= now || restedAt.size() > callersMax))
      unseen.remove();
  }

  /** Undoes so many charges. */
  public synchronized void refund(Object caller, int count) {
    restedAt.computeIfPresent(caller, (same, millis) -> millis - count * gapMillis);
  }

  private double restedAfterOneMore(Object caller) {
    double now = (double) clock.steadyMillis();
    return Math.max(now, restedAt.getOrDefault(caller, now)) + gapMillis;
  }
}
