package harbor.matrix.feed;

import harbor.node.Replica;
import harbor.room.Change;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells the talk that fills a room's gap from news. No sync carries it: a client reads it when its
 * user scrolls there.
 */
final class WindowWatch {
  /**
   * @param start as of the commit before the one that is being told of
   * @param latestStart since the gap opened
   */
  private record Window(OrderKey start, OrderKey latestStart) {}

  private final Replica replica;
  private final Map<EventId, Window> windows = new HashMap<>();

  WindowWatch(Replica replica) {
    this.replica = replica;
    replica.history().windows().forEach((room, at) -> windows.put(room, new Window(at, at)));
  }

  /** A redaction is news wherever it lies, since a client may show its target from before. */
  boolean fillsGap(Change change) {
    Placed placed = change.placed();
    Window window = windows.get(placed.room());
    if (window == null || change.before() != null) return false;
    Kind kind = placed.kind();
    // Those who have said nothing are fetched last.
    if (kind == Kind.JOIN || kind == Kind.LEAVE || kind == Kind.INVITE)
      return placed.key().compareTo(window.latestStart()) < 0;
    return kind.isPost() && placed.key().compareTo(window.start()) < 0;
  }

  /** A client must read the room afresh if a gap has opened among what it has been given. */
  FeedItem gapChanged(EventId room) {
    OrderKey start = replica.history().windows().get(room);
    Window before = windows.remove(room);
    if (start == null) return new FeedItem.GapChanged(room);
    if (before == null || start.compareTo(before.start()) > 0) {
      windows.put(room, new Window(start, start));
      return new FeedItem.Reset(room);
    }
    windows.put(room, new Window(start, before.latestStart()));
    return new FeedItem.GapChanged(room);
  }
}
