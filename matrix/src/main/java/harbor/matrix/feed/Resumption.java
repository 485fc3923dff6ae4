package harbor.matrix.feed;

import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a stream go on from a cursor whose position in the {@link Feed} means nothing here. The
 * cursor also has an {@linkplain ArrivalOrder arrival number}, which names a set of events and not
 * a time. So it holds after a restart, and at any host that has ever held just that set. On the
 * node's thread.
 */
final class Resumption {
  private final Replica replica;

  /** By room, an arrival number after which no verdict has changed. */
  private final Map<EventId, Long> calmSince = new HashMap<>();

  Resumption(Replica replica) {
    this.replica = replica;
  }

  void noteChangeOfVerdict(EventId room) {
    if (room.equals(EventId.VENUE)) calmSince.clear();
    else calmSince.computeIfPresent(room, (same, before) -> replica.arrivals().latestArrival());
  }

  /** All that a member lacks of a room; null if older events may read differently too. */
  @Nullable List<EventId> missed(RoomView view, SyncQuery query) {
    SyncToken.Cursor cursor = query.token().cursor();
    ArrivalOrder arrivals = replica.arrivals();
    Member member = view.member();
    if (query.clientKind() != ClientKind.STREAM
        || cursor == null
        || member == null
        || member.membership() != Membership.JOINED
        || !arrivals.hasArrival(cursor.number())
        || arrivals.arrivalOf(member.since().id()) > cursor.number()) return null;
    Sanctions sanctions = new Sanctions(replica);
    EventId room = view.room().id();
    long calm =
        calmSince.computeIfAbsent(
            room, id -> Math.max(sanctions.lastInVenue(), sanctions.lastTipOfACutIn(id)));
    if (calm > cursor.number()) return null;
    List<EventId> arrived = arrivals.arrivedAfter(room, cursor.number(), query.changesMax() + 1);
    return arrived.size() > query.changesMax() || sanctions.isAmong(arrived) ? null : arrived;
  }
}
