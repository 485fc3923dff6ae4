package harbor.matrix.feed;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * The streams of one event loop that have something to write. A write costs as much as ten
 * kilobytes do, so each is held back to gather more, for a time that grows with the share of the
 * loop's time that goes into writing. A loop with little to write holds nothing back. On that loop,
 * but where noted. See journal/gathering-writes.md.
 */
final class WriteQueue {
  /** Up to this share of the loop's time, writes are not worth saving. */
  static final double FREE_SHARE = 0.04;

  /** How long a loop that did nothing else would hold a write. */
  static final long HOLD_NANOS_MAX = 160_000_000;

  /** A write that takes longer was held up by a pause or another thread, and saves no more. */
  private static final long WRITE_NANOS_MAX = 30_000;

  /** The share is a moving average over about this long. */
  private static final double MEMORY_NANOS = 1e9;

  /** Between slices the loop reads its sockets, so that requests pass an announcement. */
  private static final int WRITES_PER_SLICE = 64;

  /** A loop's timers are no finer. */
  private static final long TICK_NANOS = 1_000_000;

  /** Runs a task on the loop, once that has read its sockets. */
  interface Timer {
    void after(long nanos, Runnable task);
  }

  private record Turn(Runnable write, long sinceNanos) {}

  private final Timer timer;
  private final LongSupplier nanoTime;
  private final Queue<Turn> turns = new ArrayDeque<>();
  private double share;
  private long sharedAtNanos;

  /** When the first is to be written, if there is one. */
  private volatile long dueAtNanos;

  private volatile boolean isAtWork;

  WriteQueue(Timer timer, LongSupplier nanoTime) {
    this.timer = timer;
    this.nanoTime = nanoTime;
    this.sharedAtNanos = nanoTime.getAsLong();
  }

  void add(Runnable write) {
    long now = nanoTime.getAsLong();
    turns.add(new Turn(write, now));
    if (!isAtWork) planSlice(now, 0);
  }

  long holdNanos() {
    return (long) (Math.max(0, share - FREE_SHARE) * HOLD_NANOS_MAX);
  }

  /** How long the next write has waited beyond its time. Any thread may ask. */
  long delayMillis() {
    return isAtWork ? Math.max(0, nanoTime.getAsLong() - dueAtNanos) / TICK_NANOS : 0;
  }

  private void runSlice() {
    long began = nanoTime.getAsLong();
    // To wake the loop costs as much as a write, so those that are nearly due go along.
    long dueSince = began - holdNanos() + Math.max(TICK_NANOS, holdNanos() / 8);
    int written = 0;
    try {
      for (; written < WRITES_PER_SLICE && !turns.isEmpty(); written++) {
        if (turns.element().sinceNanos() - dueSince > 0) break;
        turns.remove().write().run();
      }
    } finally {
      long now = nanoTime.getAsLong();
      planSlice(now, Math.min(now - began, written * WRITE_NANOS_MAX));
    }
  }

  private void planSlice(long now, long workedNanos) {
    share *= Math.exp((sharedAtNanos - now) / MEMORY_NANOS);
    share += 1 - Math.exp(-workedNanos / MEMORY_NANOS);
    sharedAtNanos = now;
    Turn first = turns.peek();
    if (first != null) dueAtNanos = first.sinceNanos() + holdNanos();
    isAtWork = first != null;
    if (isAtWork) timer.after(dueAtNanos - now < TICK_NANOS ? 0 : dueAtNanos - now, this::runSlice);
  }
}
