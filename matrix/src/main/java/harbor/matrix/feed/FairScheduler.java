package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.node.time.Clock;
import harbor.room.identity.UserId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Shares the node among users. A few pieces of work are under way at a time, and one at most for
 * each user, who then rests and goes to the back of the queue. So a guest with a thousand
 * connections gets what a guest with one does. Any thread may call it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure is the work's own to report.
public final class FairScheduler {
  /** Completes with how long the user is to rest, in milliseconds. */
  public interface Work {
    CompletableFuture<Long> begin();
  }

  /** Runs a task after some milliseconds. */
  public interface Timer {
    void after(long millis, Runnable task);
  }

  private record Ready(UserId user, long sinceMillis) {}

  // A user is here while ready, at work or resting.
  private final Map<UserId, Queue<Work>> waiting = new HashMap<>();
  private final Queue<Ready> ready = new ArrayDeque<>();
  private final Clock clock;
  private final Timer timer;
  private int free;

  public FairScheduler(int atOnce, Clock clock, Timer timer) {
    this.free = atOnce;
    this.clock = clock;
    this.timer = timer;
  }

  public void take(UserId user, Work work) {
    if (enter(user, work)) rested(user);
  }

  /** How long the first in the queue has been kept waiting by others. */
  public synchronized long delayMillis() {
    Ready first = ready.peek();
    return first == null ? 0 : clock.steadyMillis() - first.sinceMillis();
  }

  private synchronized boolean enter(UserId user, Work work) {
    boolean idle = !waiting.containsKey(user);
    waiting.computeIfAbsent(user, same -> new ArrayDeque<>(2)).add(work);
    return idle;
  }

  private void rested(UserId user) {
    synchronized (this) {
      if (requireNonNull(waiting.get(user)).isEmpty()) waiting.remove(user);
      else ready.add(new Ready(user, clock.steadyMillis()));
    }
    beginNext();
  }

  private void beginNext() {
    UserId user;
    Work work;
    synchronized (this) {
      if (free == 0 || ready.isEmpty()) return;
      free--;
      user = ready.remove().user();
      work = requireNonNull(waiting.get(user)).remove();
    }
    work.begin().whenComplete((restMillis, failure) -> end(user, failure == null ? restMillis : 0));
  }

  private void end(UserId user, long restMillis) {
    synchronized (this) {
      free++;
    }
    if (restMillis == 0) {
      rested(user);
    } else {
      timer.after(restMillis, () -> rested(user));
      beginNext();
    }
  }
}
