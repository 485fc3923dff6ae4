package harbor.node.commit;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.sync.time.BoundedMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks signatures on other threads: first those of the group that the node's own thread is
 * storing, and then those of events that are still on their way to it. That thread never waits for
 * a check that has not begun, so a busy or stopped pool only slows it. Its answers are those of
 * {@link Notary#PLAIN}. Any thread may call {@link #foresee}, and one thread the rest. See
 * journal/checking-ahead.md.
 */
public final class PooledNotary implements Notary {
  /** So many check more signatures than one thread can store events. */
  private static final int THREADS_MAX = 8;

  /** Any peer can fill that queue, and each check holds its event until it is made. */
  static final int FORESEEN_MAX = 2_048;

  private static final int FORESEEN_BYTES_MAX = 1_024;

  /** More than can wait, so that a copy from a second peer finds the answer too. */
  private static final int CHECKS_KEPT = 4 * FORESEEN_MAX;

  /** A server knows a key for each device of a large venue. */
  private static final int KEYS_KEPT =
      Runtime.getRuntime().maxMemory() > 512 << 20 ? 65_536 : 4_096;

  private record Check(
      EventId id, Venue venue, @Nullable VerifyingKey key, FutureTask<Boolean> result) {}

  private final Notary checker;
  private final Executor pool;
  private final int threads;
  private final Map<EventId, Check> checks = new BoundedMap<>(CHECKS_KEPT);

  /** Guesses, which anyone can spoil. A wrong one only wastes a check. */
  private final Map<DeviceId, VerifyingKey> likelyKeys = new BoundedMap<>(KEYS_KEPT);

  private final Queue<Check> expected = new ConcurrentLinkedQueue<>();
  private final Queue<Check> foreseen = new LinkedBlockingQueue<>(FORESEEN_MAX);
  private final AtomicInteger working = new AtomicInteger();

  /** With a thread for each processor but the caller's. */
  public PooledNotary() {
    this(
        PLAIN,
        ForkJoinPool.commonPool(),
        Math.min(THREADS_MAX, Runtime.getRuntime().availableProcessors() - 1));
  }

  /** {@code checker} makes each check, on any thread. */
  public PooledNotary(Notary checker, Executor pool, int threads) {
    this.checker = checker;
    this.pool = pool;
    this.threads = threads;
  }

  @Override
  public void foresee(Venue venue, Supplier<List<Event>> events) {
    if (threads == 0) return;
    int queued = 0;
    for (Event event : events.get()) if (queueCheckOf(event, venue)) queued++;
    startWorkers(queued);
  }

  private synchronized boolean queueCheckOf(Event event, Venue venue) {
    if (event.bytes().length > FORESEEN_BYTES_MAX || checks.containsKey(event.id())) return false;
    VerifyingKey key = event instanceof RoomEvent signed ? likelyKeys.get(signed.device()) : null;
    if (key == null && !(event instanceof Enrolment)) return false;
    Check check = checkOf(new Claim(event, key), venue);
    if (foreseen.offer(check)) return true;
    forgetIfUnmade(check);
    return false;
  }

  /** Or it would go on holding its event. */
  private synchronized void forgetIfUnmade(Check check) {
    if (!check.result().isDone()) checks.remove(check.id(), check);
  }

  @Override
  public void expect(Venue venue, Supplier<List<Claim>> claims) {
    if (threads == 0) return;
    for (Check left = expected.poll(); left != null; left = expected.poll()) forgetIfUnmade(left);
    int queued = 0;
    for (Claim claim : claims.get()) {
      Check check = checkOf(claim, venue);
      if (!check.result().isDone() && expected.add(check)) queued++;
    }
    startWorkers(queued - 1);
  }

  private void startWorkers(int wanted) {
    for (int more = Math.min(threads, wanted); more > 0; more--) {
      if (working.getAndUpdate(count -> Math.min(threads, count + 1)) == threads) return;
      pool.execute(this::work);
    }
  }

  private void work() {
    for (Check next = nextCheck(); next != null; next = nextCheck()) next.result().run();
    working.decrementAndGet();
  }

  private @Nullable Check nextCheck() {
    Check next = expected.poll();
    return next != null ? next : foreseen.poll();
  }

  @Override
  public boolean isGenuine(Enrolment enrolment, Venue venue) {
    return answer(new Claim(enrolment, null), venue);
  }

  @Override
  public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
    return answer(new Claim(event, key), venue);
  }

  private boolean answer(Claim claim, Venue venue) {
    if (threads == 0) return holds(claim, venue);
    Check check = checkOf(claim, venue);
    // This does nothing if another thread has begun it. Later checks then fill the wait.
    for (Check next = check; next != null; next = expected.poll()) {
      next.result().run();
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

  /** An id covers the signature and all that it signs, so events with one id have one answer. */
  private synchronized Check checkOf(Claim claim, Venue venue) {
    Event event = claim.event();
    Check check = checks.get(event.id());
    if (check != null && Objects.equals(check.key(), claim.key()) && check.venue().equals(venue))
      return check;
    if (event instanceof Enrolment enrolment)
      likelyKeys.put(enrolment.device(), enrolment.deviceKey());
    else if (event instanceof RoomEvent signed && claim.key() != null)
      likelyKeys.put(signed.device(), claim.key());
    check = new Check(event.id(), venue, claim.key(), new FutureTask<>(() -> holds(claim, venue)));
    checks.put(event.id(), check);
    return check;
  }

  private boolean holds(Claim claim, Venue venue) {
    VerifyingKey key = claim.key();
    return key == null
        ? checker.isGenuine((Enrolment) claim.event(), venue)
        : checker.isSignedBy(claim.event(), venue, key);
  }
}
