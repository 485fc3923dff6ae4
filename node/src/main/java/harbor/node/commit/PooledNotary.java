package harbor.node.commit;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks a group's signatures on other threads, while the node's own thread stores the events
 * before them. That thread never waits for a check that has not begun, so a busy or stopped pool
 * only slows it. Its answers are those of {@link Notary#PLAIN}. One thread may call it.
 */
public final class PooledNotary implements Notary {
  /** So many check more signatures than one thread can store events. */
  private static final int THREADS_MAX = 8;

  private record Check(Claim claim, FutureTask<Boolean> result) {}

  private final Executor pool;
  private final int threads;
  private @Nullable Venue expectedVenue;
  private Map<EventId, Check> expected = Map.of();
  private final Queue<FutureTask<Boolean>> unbegun = new ConcurrentLinkedQueue<>();
  private final AtomicInteger working = new AtomicInteger();

  /** With a thread for each processor but the caller's. */
  public PooledNotary() {
    this(
        ForkJoinPool.commonPool(),
        Math.min(THREADS_MAX, Runtime.getRuntime().availableProcessors() - 1));
  }

  PooledNotary(Executor pool, int threads) {
    this.pool = pool;
    this.threads = threads;
  }

  @Override
  public void expect(Venue venue, Supplier<List<Claim>> claims) {
    if (threads == 0) return;
    unbegun.clear();
    expectedVenue = venue;
    expected = new HashMap<>();
    for (Claim claim : claims.get()) {
      Check check = new Check(claim, new FutureTask<>(() -> holds(claim, venue)));
      if (expected.putIfAbsent(claim.event().id(), check) == null) unbegun.add(check.result());
    }
    for (int more = Math.min(threads, expected.size() - 1) - working.get(); more > 0; more--) {
      working.incrementAndGet();
      pool.execute(this::work);
    }
  }

  private void work() {
    for (Runnable next = unbegun.poll(); next != null; next = unbegun.poll()) next.run();
    working.decrementAndGet();
  }

  @Override
  public boolean isGenuine(Enrolment enrolment, Venue venue) {
    return answer(new Claim(enrolment, null), venue);
  }

  @Override
  public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
    return answer(new Claim(event, key), venue);
  }

  /** An id covers the signature and all that it signs, so events with one id have one answer. */
  private boolean answer(Claim claim, Venue venue) {
    Check check = expected.get(claim.event().id());
    if (check == null
        || !Objects.equals(check.claim().key(), claim.key())
        || !venue.equals(expectedVenue)) return holds(claim, venue);
    // This does nothing if another thread has begun it. Later checks then fill the wait.
    for (Runnable next = check.result(); next != null; next = unbegun.poll()) {
      next.run();
      if (check.result().isDone()) break;
    }
    try {
      return check.result().get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return holds(claim, venue);
    } catch (ExecutionException e) {
      throw new IllegalStateException("a signature could not be checked", e);
    }
  }

  private static boolean holds(Claim claim, Venue venue) {
    VerifyingKey key = claim.key();
    return key == null
        ? PLAIN.isGenuine((Enrolment) claim.event(), venue)
        : PLAIN.isSignedBy(claim.event(), venue, key);
  }
}
