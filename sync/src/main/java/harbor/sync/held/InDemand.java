package harbor.sync.held;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.time.BoundedMap;
import java.util.List;
import java.util.Map;

/**
 * The events that streams have lately asked for in bulk. When a venue comes back online, hundreds
 * of them ask the home server for the same thousands. Each is then read once, and all share it.
 */
public final class InDemand {
  private static final int EVENTS_MAX = 12_000;
  private static final int EVENT_BYTES_MAX = 600;

  private final Map<Integer, List<Event>> byHint = new BoundedMap<>(EVENTS_MAX);
  private final Holdings holdings;
  private final HeldSet held;

  InDemand(Holdings holdings, HeldSet held) {
    this.holdings = holdings;
    this.held = held;
  }

  /** For an event that is now held in its other form: as a stub, or whole again. */
  public void forget(EventId id) {
    byHint.remove(id.hint());
  }

  /** As {@link SyncContext#withHint}. */
  public List<Event> withHint(int hint) {
    if (!held.hasHint(hint)) return List.of();
    // Another may come that has the same hint.
    List<Event> events = held.isShared(hint) ? null : byHint.get(hint);
    if (events != null) return events;
    events = holdings.withHint(hint);
    if (events.size() == 1 && events.get(0).bytes().length <= EVENT_BYTES_MAX) {
      byHint.put(hint, events);
    }
    return events;
  }
}
