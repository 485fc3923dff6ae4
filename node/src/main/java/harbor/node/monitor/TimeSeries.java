package harbor.node.monitor;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Past readings, for plots: the longer ago, the fewer. Any thread may call it. */
public final class TimeSeries {
  static final int STEPS = 180;

  public enum Span {
    QUARTER_HOUR(5_000),
    THREE_HOURS(60_000),
    DAY(480_000);

    public final long stepMillis;

    Span(long stepMillis) {
      this.stepMillis = stepMillis;
    }

    public long millis() {
      return STEPS * stepMillis;
    }
  }

  private final Map<Span, ArrayDeque<Reading>> kept = new EnumMap<>(Span.class);

  /** Keeps the first reading of each step. */
  synchronized void add(Reading reading) {
    for (Span span : Span.values()) {
      ArrayDeque<Reading> readings = readingsOf(span);
      Reading last = readings.peekLast();
      if (last != null && stepOf(last, span) == stepOf(reading, span)) continue;
      readings.addLast(reading);
      if (readings.size() > STEPS + 1) readings.removeFirst();
    }
  }

  /** The oldest first. */
  public synchronized List<Reading> over(Span span) {
    return new ArrayList<>(readingsOf(span));
  }

  /** The oldest of the finest readings that is at most so much older than this one. */
  public synchronized Reading before(Reading now, long millis) {
    for (Reading each : readingsOf(Span.QUARTER_HOUR)) {
      long age = now.steadyMillis() - each.steadyMillis();
      if (age >= 0 && age <= millis) return each;
    }
    return now;
  }

  private ArrayDeque<Reading> readingsOf(Span span) {
    return kept.computeIfAbsent(span, same -> new ArrayDeque<>());
  }

  private static long stepOf(Reading reading, Span span) {
    return Math.floorDiv(reading.steadyMillis(), span.stepMillis);
  }
}
