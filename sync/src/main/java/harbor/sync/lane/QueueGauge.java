package harbor.sync.lane;

import harbor.room.identity.DeviceId;
import harbor.sync.time.Timers;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How long frames wait for a broadcast channel.
 *
 * <p>Pings cannot tell 500 senders in time: under overload they are dropped both ways. So a hub
 * stamps its frames with its clock, and every listener sees by itself how much later than usual
 * they come.
 */
final class QueueGauge {
  private static final int HUBS_MAX = 16;
  private static final long HUB_SILENCE_MILLIS = 45_000;
  private static final long STALE_MILLIS = 3_000;
  private static final long STUCK_MILLIS = 45_000;
  private static final long SHORT_MILLIS = 600;
  private static final double DRIFT = 0.004;

  private final Timers timers;

  /** An election has several hubs for a moment, and nobody knows yet which of them will stay. */
  private final Map<DeviceId, OneWayDelay> hubs = new LinkedHashMap<>();

  private long ownStampAt = Timers.LONG_AGO;

  QueueGauge(Timers timers) {
    this.timers = timers;
  }

  void heard(int tick, DeviceId from) {
    if (!hubs.containsKey(from)) {
      // Made-up names must not push out a clock that is in use.
      hubs.values().removeIf(each -> each.silentMillis() >= HUB_SILENCE_MILLIS);
      if (hubs.size() == HUBS_MAX) return;
    }
    hubs.computeIfAbsent(
            from, each -> new OneWayDelay(timers, DRIFT, STUCK_MILLIS, SHORT_MILLIS, tick))
        .read(tick);
  }

  long millis() {
    OneWayDelay clock = current();
    return clock == null ? 0 : clock.queueMillis();
  }

  /** This node is the hub, and the others watch the queue for it. */
  void noteOwnStamp() {
    ownStampAt = timers.now();
  }

  /** Whether nobody's stamps are on the air. */
  boolean isBlind() {
    return current() == null && timers.since(ownStampAt) >= STALE_MILLIS;
  }

  /** The oldest clock that is still heard, so that another name cannot talk over the hub. */
  private @Nullable OneWayDelay current() {
    for (OneWayDelay clock : hubs.values()) if (clock.silentMillis() < STALE_MILLIS) return clock;
    return null;
  }
}
