package harbor.room.graph;

import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each room that has a gap is whole from. Talk does not wait for a link that points into a
 * gap. No verdict in a window depends on what such a link leads to, since links go back in time.
 */
public final class Windows {
  private final Map<EventId, OrderKey> starts = new TreeMap<>();
  private final Map<EventId, Set<Integer>> doubted = new TreeMap<>();

  /** A live view, by room. */
  public Map<EventId, OrderKey> starts() {
    return Collections.unmodifiableMap(starts);
  }

  /** Null closes the gap. */
  public void move(EventId room, @Nullable OrderKey start) {
    if (start == null) starts.remove(room);
    else starts.put(room, start);
  }

  /** A holder of the room keeps the talk with these hints waiting, so its link may be lost. */
  public void doubt(EventId room, List<Integer> hints) {
    doubted.put(room, Set.copyOf(hints));
  }

  boolean linksIntoGap(RoomEvent talk, EventId room) {
    OrderKey start = starts.get(room);
    return start != null && talk.linkTimeBound() <= start.time();
  }

  boolean releases(RoomEvent talk, EventId room) {
    return linksIntoGap(talk, room)
        && !doubted.getOrDefault(room, Set.of()).contains(talk.id().hint());
  }

  /** For talk that may not be placed yet, and so gives only a hint of its room. */
  boolean releases(RoomEvent talk) {
    for (EventId room : starts.keySet())
      if (room.hint() == talk.roomHint() && releases(talk, room)) return true;
    return false;
  }
}
