package harbor.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;

/**
 * Shares many short jobs among threads, the caller's included. A job's number says whose pile it
 * goes on, so it tends to find its data in that core's cache, and a thread that has finished its
 * own pile takes from the others. The caller waits only for jobs that were begun, never for a
 * thread to wake, so a busy machine slows it little.
 */
final class Crew implements AutoCloseable {
  /** Each thread wakes so many more, as in a tree, so that none spends long on it. */
  private static final int FAN_OUT = 4;

  /** Keeps each pile's cursor on a cache line of its own. */
  private static final int INTS_PER_LINE = 16;

  /** The last jobs usually end sooner than a sleeping thread could be woken. */
  private static final long SPIN_NANOS = 300_000;

  private final List<ExecutorService> helpers = new ArrayList<>();

  Crew(int threads) {
    for (int i = 1; i < threads; i++) helpers.add(Executors.newSingleThreadExecutor());
  }

  /**
   * Returns when all are done, or throws as soon as one fails.
   *
   * @param jobsPerThread how many of these jobs are worth waking a thread for
   */
  void forEach(int[] jobs, int jobsPerThread, IntConsumer work) {
    int threads = Math.min(helpers.size() + 1, jobs.length / jobsPerThread);
    if (threads <= 1) for (int job : jobs) work.accept(job);
    else new Shift(jobs, threads, work).lead();
  }

  @Override
  public void close() {
    helpers.forEach(ExecutorService::shutdownNow);
  }

  private final class Shift {
    private final int threads;
    private final IntConsumer work;

    /** The jobs, pile after pile. */
    private final int[] piles;

    private final int[] ends;
    private final AtomicIntegerArray cursors;
    private final AtomicInteger left;
    private final CompletableFuture<Boolean> over = new CompletableFuture<>();

    Shift(int[] jobs, int threads, IntConsumer work) {
      this.threads = threads;
      this.work = work;
      left = new AtomicInteger(jobs.length);
      ends = new int[helpers.size() + 1];
      for (int job : jobs) ends[job % ends.length]++;
      for (int i = 1; i < ends.length; i++) ends[i] += ends[i - 1];
      int[] starts = ends.clone();
      piles = new int[jobs.length];
      for (int i = jobs.length - 1; i >= 0; i--) piles[--starts[jobs[i] % ends.length]] = jobs[i];
      cursors = new AtomicIntegerArray(ends.length * INTS_PER_LINE);
      for (int i = 0; i < ends.length; i++) cursors.setPlain(i * INTS_PER_LINE, starts[i]);
    }

    void lead() {
      run(0);
      long since = System.nanoTime();
      while (!over.isDone() && System.nanoTime() - since < SPIN_NANOS) Thread.onSpinWait();
      try {
        over.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException failure ? failure : e;
      }
    }

    private void run(int worker) {
      if (over.isDone()) return;
      try {
        for (int i = 1; i <= FAN_OUT; i++) wake(FAN_OUT * worker + i);
        int done = 0;
        for (int i = 0; i < ends.length; i++) done += clear((worker + i) % ends.length);
        if (left.addAndGet(-done) == 0) over.complete(true);
      } catch (RuntimeException | Error failure) {
        over.completeExceptionally(failure);
      }
    }

    private void wake(int worker) {
      if (worker < threads) helpers.get(worker - 1).execute(() -> run(worker));
    }

    /** Returns how many of the pile's jobs this thread did. */
    private int clear(int pile) {
      int cursor = pile * INTS_PER_LINE;
      int done = 0;
      for (int i; cursors.get(cursor) < ends[pile]; done++) {
        if ((i = cursors.getAndIncrement(cursor)) >= ends[pile]) break;
        work.accept(piles[i]);
      }
      return done;
    }
  }
}
