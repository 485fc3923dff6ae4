package harbor.cli.push;

import harbor.room.event.EventId;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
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
  private static final long GAP_MILLIS = 2_000;
  private static final long RETRY_MAX_MILLIS = 60_000;

  private record Slot(String endpoint, String topic) {}

  private record Push(
      Subscription to,
      EventId message,
      String payload,
      long sinceNanos,
      AtomicBoolean isWithdrawn) {}

  private final PushServices services;
  private final Consumer<Subscription> onGone;
  private final Map<Slot, Push> owed = new ConcurrentHashMap<>();
  private final Map<Integer, Boolean> reported = new ConcurrentHashMap<>();
  private final ScheduledExecutorService senders =
      new ScheduledThreadPoolExecutor(REQUESTS_AT_ONCE, new ThreadPoolExecutor.DiscardPolicy());

  PushQueue(PushServices services, Consumer<Subscription> onGone) {
    this.services = services;
    this.onGone = onGone;
  }

  void add(Subscription to, String topic, EventId message, String payload) {
    Slot slot = new Slot(to.endpoint(), topic);
    if (owed.put(slot, new Push(to, message, payload, System.nanoTime(), new AtomicBoolean()))
        == null) after(0, () -> send(slot, GAP_MILLIS));
  }

  /** For a message that is deleted or withdrawn, or an urgent one that is over. */
  void withdraw(EventId message) {
    for (Push each : owed.values())
      if (each.message().equals(message)) each.isWithdrawn().set(true);
  }

  private void send(Slot slot, long retryMillis) {
    Push push = owed.get(slot);
    if (push == null) return;
    if (!isDealtWith(push)) {
      after(retryMillis, () -> send(slot, Math.min(RETRY_MAX_MILLIS, 2 * retryMillis)));
      return;
    }
    after(
        GAP_MILLIS,
        () -> {
          if (!owed.remove(slot, push)) send(slot, GAP_MILLIS);
        });
  }

  private boolean isDealtWith(Push push) {
    Duration left = LIFETIME.minusNanos(System.nanoTime() - push.sinceNanos());
    if (left.isNegative() || push.isWithdrawn().get()) return true;
    try {
      int status = services.send(push.to(), push.payload(), left);
      if (status == 404 || status == 410) onGone.accept(push.to());
      else if (status >= 300 && reported.put(status, true) == null)
        LOG.warn("A push service has answered {}. This is said only once.", status);
      return status != 429 && status < 500;
    } catch (IOException unreachable) {
      return false;
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  private void after(long millis, Runnable task) {
    var unused = senders.schedule(task, millis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    senders.shutdownNow();
  }
}
