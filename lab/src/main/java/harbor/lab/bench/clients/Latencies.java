package harbor.lab.bench.clients;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts times by the millisecond. Any thread may call it. */
final class Latencies {
  private final Map<Integer, LongAdder> counts = new ConcurrentHashMap<>();

  /** A moment by another machine's clock can give a time below zero. */
  void addSince(long nanos) {
    add((int) Math.floorDiv(System.nanoTime() - nanos, 1_000_000), 1);
  }

  void add(int millis, long count) {
    counts.computeIfAbsent(millis, first -> new LongAdder()).add(count);
  }

  SortedMap<Integer, Long> histogram() {
    SortedMap<Integer, Long> histogram = new TreeMap<>();
    counts.forEach((millis, count) -> histogram.put(millis, count.sum()));
    return histogram;
  }

  long count() {
    return counts.values().stream().mapToLong(LongAdder::sum).sum();
  }

  /** Rounded up; 0 if there are none. */
  int quantileMillis(double share) {
    long left = (long) Math.ceil(share * count());
    for (Map.Entry<Integer, Long> each : histogram().entrySet()) {
      left -= each.getValue();
      if (left <= 0) return each.getKey() + 1;
    }
    return 0;
  }

  @Override
  public String toString() {
    return "p50 %d, p99 %d, max %d ms, of %d"
        .formatted(quantileMillis(0.5), quantileMillis(0.99), quantileMillis(1), count());
  }
}
