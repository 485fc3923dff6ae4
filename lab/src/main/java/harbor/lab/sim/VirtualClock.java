package harbor.lab.sim;

import harbor.lab.time.Micros;
import harbor.node.time.Clock;
import java.util.function.LongSupplier;

/** One node's view of its processor's time: each of its two clocks has a zero of its own. */
record VirtualClock(Processor processor, long steadyAtZeroMillis, LongSupplier wallAtZeroMillis)
    implements Clock {
  private static final long FAR_MILLIS = 1L << 40;

  @Override
  public long steadyMillis() {
    return steadyAtZeroMillis + elapsedMillis();
  }

  @Override
  public long wallMillis() {
    return wallAtZeroMillis.getAsLong() + elapsedMillis();
  }

  /**
   * The time on the agenda for a deadline: never before the next tick, or time would stand still.
   */
  long agendaMicros(long deadlineMillis) {
    if (deadlineMillis > steadyMillis() + FAR_MILLIS) return Micros.NEVER;
    return (Math.max(deadlineMillis, steadyMillis() + 1) - steadyAtZeroMillis) * Micros.MILLISECOND;
  }

  private long elapsedMillis() {
    return Math.floorDiv(processor.nowMicros(), Micros.MILLISECOND);
  }
}
