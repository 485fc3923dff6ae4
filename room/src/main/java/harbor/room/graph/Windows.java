package harbor.room.graph;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each room that has a gap is whole from. Talk does not wait for a link that points into a
 * gap. No verdict in a window depends on what such a link leads to, since links go back in time.
 */
public final class Windows {
  private final EventStore store;
  private final Map<EventId, OrderKey> starts = new TreeMap<>();

  public Windows(EventStore store) {
    this.store = store;
  }

  /** A live view, by room. */
  public Map<EventId, OrderKey> starts() {
    return Collections.unmodifiableMap(starts);
  }

  /** Null closes the gap. */
  public void move(EventId room, @Nullable OrderKey start) {
    if (start == null) starts.remove(room);
    else starts.put(room, start);
  }

  boolean linksIntoGap(RoomEvent talk, EventId room) {
    OrderKey start = starts.get(room);
    EventId link = talk.link();
    if (start == null || link == null || timeOf(talk) - talk.linkAgeMillis() > start.time())
      return false;
    // The age is rounded up, so a link that is held knows better.
    for (Event each : store.heldWithHint(link.hint())) {
      if (each.id().asLink().equals(link) && each instanceof RoomEvent before)
        return new OrderKey(timeOf(before), before.id()).compareTo(start) < 0;
    }
    return true;
  }

  /** For talk that may not be placed yet, and so gives only a hint of its room. */
  boolean linksIntoGap(RoomEvent talk) {
    for (EventId room : starts.keySet())
      if (room.hint() == talk.roomHint() && linksIntoGap(talk, room)) return true;
    return false;
  }

  private static long timeOf(RoomEvent talk) {
    return talk.clock() + talk.advance();
  }
}
