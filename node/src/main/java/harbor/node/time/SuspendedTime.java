package harbor.node.time;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * How long the processor has slept. Java's steady clock stops meanwhile, but a node's neighbours
 * keep counting, so {@link Clock#SYSTEM} adds this.
 */
public final class SuspendedTime {
  private static final AtomicLong GREATEST = new AtomicLong();
  private static volatile LongSupplier source = () -> 0;

  private SuspendedTime() {}

  /** For a platform that sleeps while a node runs. */
  public static void readFrom(LongSupplier millisSinceBoot) {
    source = millisSinceBoot;
  }

  /** It never decreases, although the difference of two clocks' readings may. */
  static long millis() {
    long reading = source.getAsLong();
    long greatest = GREATEST.get();
    return reading <= greatest ? greatest : GREATEST.accumulateAndGet(reading, Math::max);
  }
}
