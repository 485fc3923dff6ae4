package harbor.matrix.feed;

import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.RoomView;
import harbor.room.Entry;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Whether a client that appends a room's news to what it has would show a line out of place. */
public final class LateLines {
  /**
   * How many of a user's own events have their marks mended without a search, and what counts as a
   * room's end.
   */
  public static final int RECENT = 256;

  private LateLines() {}

  public static boolean areIn(RoomBatch news, RoomView view) {
    Placed first =
        news.timeline().stream()
            .map(ClientEvent::placed)
            .filter(LateLines::isLine)
            .findFirst()
            .orElse(null);
    if (first == null) return false;
    Set<EventId> given = new HashSet<>();
    for (ClientEvent line : news.timeline()) given.add(line.id());
    for (ClientEvent line : news.superseded()) given.add(line.id());
    return comesLate(first, given, view);
  }

  /** Whether the client already has a line that belongs after the first of those that are given. */
  public static boolean comesLate(Placed first, Set<EventId> given, RoomView view) {
    int limit = given.size() + RECENT;
    List<Entry> later = view.page(false, first.key(), limit);
    return later.size() == limit
        || later.stream()
            .anyMatch(entry -> isShownLine(entry, view) && !given.contains(entry.placed().id()));
  }

  public static boolean isShownLine(Entry entry, RoomView view) {
    return entry.isShown() && isLine(entry.placed()) && view.shows(entry.placed());
  }

  /** The rest only change other lines, so their own place does not show. */
  private static boolean isLine(Placed placed) {
    return placed.kind() == Kind.MESSAGE || placed.kind().isState();
  }
}
