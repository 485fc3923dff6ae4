package harbor.sync.held;

import harbor.room.event.EventId;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * The events of overdrawn badges that are not worth asking for, though a neighbour who has yet to
 * see the proof lists them. Each is soon forgotten, since an honest event may share its hint.
 */
public final class RefusedIds {
  private static final long GENERATION_MILLIS = 300_000;
  private static final int GENERATION_HINTS = 32_768;

  private final Timers timers;
  private HintSet newer = new HintSet();
  private HintSet older = new HintSet();
  private final Map<Integer, Boolean> needed = new BoundedMap<>(GENERATION_HINTS);
  private long turnedAt;

  RefusedIds(Timers timers) {
    this.timers = timers;
    this.turnedAt = timers.now();
  }

  public void add(EventId id) {
    turnIfDue();
    newer.add(id.hint());
    needed.remove(id.hint());
  }

  /** Lets it be asked for again, since a stored event has turned out to retain it. */
  public void allow(int hint) {
    if (contains(hint)) needed.put(hint, true);
  }

  public boolean contains(int hint) {
    turnIfDue();
    return (newer.contains(hint) || older.contains(hint)) && !needed.containsKey(hint);
  }

  private void turnIfDue() {
    long age = timers.since(turnedAt);
    if (age < GENERATION_MILLIS && newer.size() < GENERATION_HINTS) return;
    older = age < 2 * GENERATION_MILLIS ? newer : new HintSet();
    newer = new HintSet();
    turnedAt = timers.now();
  }
}
