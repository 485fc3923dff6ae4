package harbor.matrix.feed;

import harbor.room.event.EventId;
import java.util.List;
import java.util.Set;

/**
 * Where a stock client stands to whom nothing is owed, with all of its own that it takes to give it
 * plain talk. Immutable.
 *
 * @param since the token that it is to ask with
 * @param position that token's, in the feed
 * @param rooms those that it has joined
 * @param followed those of them that it only follows
 */
record SyncCursor(
    String since,
    long position,
    List<EventId> rooms,
    Set<EventId> followed,
    UnreadCounter.Snapshot unread) {
  SyncCursor movedTo(String next, long later, UnreadCounter.Snapshot counted) {
    return new SyncCursor(next, later, rooms, followed, counted);
  }
}
