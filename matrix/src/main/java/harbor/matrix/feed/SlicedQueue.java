package harbor.matrix.feed;

import harbor.node.time.Clock;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Work for one event loop, which is done in turn and a little at a time, so that requests pass an
 * announcement. Any thread may call it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A slice has no result.
final class SlicedQueue implements Executor {
  private static final int TASKS_PER_SLICE = 64;

  private record Turn(Runnable task, long sinceMillis) {}

  private final ScheduledExecutorService loop;
  private final Queue<Turn> turns = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isAtWork = new AtomicBoolean();

  SlicedQueue(ScheduledExecutorService loop) {
    this.loop = loop;
  }

  @Override
  public void execute(Runnable task) {
    turns.add(new Turn(task, Clock.SYSTEM.steadyMillis()));
    if (!isAtWork.getAndSet(true)) loop.execute(this::runSlice);
  }

  /** How long the next task has waited. */
  long delayMillis() {
    Turn next = turns.peek();
    return next == null ? 0 : Clock.SYSTEM.steadyMillis() - next.sinceMillis();
  }

  private void runSlice() {
    try {
      for (int i = 0; i < TASKS_PER_SLICE && !turns.isEmpty(); i++) turns.remove().task().run();
    } finally {
      isAtWork.set(false);
      // A timer, since the loop reads its sockets before those, but not between its tasks.
      if (!turns.isEmpty() && !isAtWork.getAndSet(true))
        loop.schedule(this::runSlice, 0, TimeUnit.MILLISECONDS);
    }
  }
}
