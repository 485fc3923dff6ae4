package harbor.cli.push;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pushes that are yet to be taken. A browser is owed only each room's latest, so neither a
 * flood nor an outage makes the queue grow.
 */
final class PushQueue implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PushQueue.class);

  static final Duration LIFETIME = Duration.ofHours(6);

  private static final int REQUESTS_AT_ONCE = 128;
  private static final int PAYLOADS_MAX = 8;
  private static final long GAP_MILLIS = 2_000;
  private static final long RETRY_MAX_MILLIS = 60_000;
  private static final Duration COMPLAINT_GAP = Duration.ofMinutes(1);

  /** Each has its own threads. So no service waits for another, and no alarm for other talk. */
  private record Lane(String service, boolean isUrgent) {}

  private record Slot(Lane lane, String endpoint, String tag) {}

  private record Payload(Supplier<Future<Optional<String>>> words, AtomicBoolean isTaken) {}

  /**
   * @param payloads the latest first. The others stand in for it, if it is deleted while it waits
   */
  private record Push(Subscription to, List<Payload> payloads, long sinceNanos) {
    Push after(Push earlier) {
      return new Push(
          to,
          Stream.concat(payloads.stream(), earlier.payloads.stream()).limit(PAYLOADS_MAX).toList(),
          sinceNanos);
    }

    Optional<String> words() throws ExecutionException, InterruptedException {
      for (Payload each : payloads) {
        if (each.isTaken().get()) break;
        Optional<String> words = each.words().get().get();
        if (words.isPresent()) return words;
      }
      return Optional.empty();
    }
  }

  private final PushServices services;
  private final Consumer<Subscription> onGone;
  private final Map<Slot, Push> owed = new ConcurrentHashMap<>();
  private final Map<String, Long> complainedAtNanos = new ConcurrentHashMap<>();
  private final Map<Lane, ScheduledExecutorService> senders = new ConcurrentHashMap<>();

  PushQueue(PushServices services, Consumer<Subscription> onGone) {
    this.services = services;
    this.onGone = onGone;
  }

  /**
   * @param payload is asked before each attempt, and gives nothing once the news no longer stands
   */
  void add(Subscription to, News news, Supplier<Future<Optional<String>>> payload) {
    String service = services.serviceOf(to.endpoint());
    if (service == null) {
      onGone.accept(to);
      return;
    }
    Slot slot = new Slot(new Lane(service, news.isUrgent()), to.endpoint(), news.tag());
    Push push = new Push(to, List.of(new Payload(payload, new AtomicBoolean())), System.nanoTime());
    if (owed.merge(slot, push, (earlier, latest) -> latest.after(earlier)).equals(push))
      after(0, slot, () -> send(slot, GAP_MILLIS));
  }

  private void send(Slot slot, long retryMillis) {
    Push push = owed.get(slot);
    if (push == null) return;
    Optional<Duration> wait = attempt(slot, push);
    if (wait.isPresent()) {
      long millis = Math.max(retryMillis, wait.get().toMillis());
      after(millis, slot, () -> send(slot, Math.min(RETRY_MAX_MILLIS, 2 * retryMillis)));
      return;
    }
    push.payloads().get(0).isTaken().set(true);
    after(
        GAP_MILLIS,
        slot,
        () -> {
          if (!owed.remove(slot, push)) send(slot, GAP_MILLIS);
        });
  }

  /** Returns how long the next attempt must wait at least, if one is needed. */
  private Optional<Duration> attempt(Slot slot, Push push) {
    Duration left = LIFETIME.minusNanos(System.nanoTime() - push.sinceNanos());
    try {
      Optional<String> payload = left.isNegative() ? Optional.empty() : push.words();
      if (payload.isEmpty()) return Optional.empty();
      PushServices.Answer answer = services.send(push.to(), slot.tag(), payload.get(), left);
      if (answer.isGone()) onGone.accept(push.to());
      else if (answer.status() >= 300) complain(slot, "it answered " + answer.status());
      return answer.isPassing() ? Optional.of(answer.retryAfter()) : Optional.empty();
    } catch (IOException unreachable) {
      complain(slot, String.valueOf(unreachable.getMessage()));
      return Optional.of(Duration.ZERO);
    } catch (ExecutionException unread) {
      complain(slot, "its message could not be read");
      return Optional.of(Duration.ZERO);
    } catch (RuntimeException unsendable) {
      // Its message may hold the browser's address, which is a secret.
      complain(slot, "it could not be made (" + unsendable.getClass().getSimpleName() + ")");
      return Optional.empty();
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  private void complain(Slot slot, String cause) {
    long now = System.nanoTime();
    complainedAtNanos.values().removeIf(at -> now - at > COMPLAINT_GAP.toNanos());
    String complaint = "A push through " + slot.lane().service() + " has failed: " + cause;
    if (complainedAtNanos.putIfAbsent(complaint, now) == null)
      LOG.warn("{}. This is said once a minute at most.", complaint);
  }

  private void after(long millis, Slot slot, Runnable task) {
    var unused =
        senders
            .computeIfAbsent(slot.lane(), lane -> newSenders())
            .schedule(task, millis, TimeUnit.MILLISECONDS);
  }

  private static ScheduledExecutorService newSenders() {
    var threads =
        new ScheduledThreadPoolExecutor(REQUESTS_AT_ONCE, new ThreadPoolExecutor.DiscardPolicy());
    threads.setKeepAliveTime(RETRY_MAX_MILLIS, TimeUnit.MILLISECONDS);
    threads.allowCoreThreadTimeOut(true);
    return threads;
  }

  @Override
  public void close() {
    senders.values().forEach(ScheduledExecutorService::shutdownNow);
  }
}
