package harbor.sync.relay;

import harbor.room.identity.DeviceId;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * Whether a hub should repeat every event. When nearly every one needs a repair, some listeners are
 * not losing frames: they are out of the authors' range.
 */
final class ForwardingPolicy {
  private static final int HUNGER_MAX = 14;
  private static final long SPAN_MILLIS = 60_000;

  private final Timers timers;

  /** Rises by 3 when an asker starves for an event, and falls by 1 with every event. */
  private final Map<DeviceId, Integer> hunger = new BoundedMap<>(16);

  private long until = Timers.LONG_AGO;
  private long spanMillis = SPAN_MILLIS;

  ForwardingPolicy(Timers timers) {
    this.timers = timers;
  }

  boolean isOn() {
    return timers.now() < until;
  }

  void noteEvent() {
    hunger.replaceAll((asker, score) -> Math.max(0, score - 1));
  }

  /** Returns whether the asker has now starved for long enough. */
  boolean starves(DeviceId asker) {
    return hunger.merge(asker, 3, Integer::sum) >= HUNGER_MAX;
  }

  /** For longer each time that it is soon needed again. */
  void begin() {
    boolean again = timers.since(until) < 2 * SPAN_MILLIS;
    spanMillis = again ? Math.min(3 * spanMillis, 16 * SPAN_MILLIS) : SPAN_MILLIS;
    until = timers.now() + spanMillis;
    hunger.clear();
  }

  void end() {
    until = Timers.LONG_AGO;
  }

  void prolong() {
    until = Math.max(until, timers.now() + 2 * SPAN_MILLIS);
  }
}
