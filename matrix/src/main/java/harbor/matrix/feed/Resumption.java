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
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a stream go on from a cursor whose position in the {@link Feed} means nothing here. The
 * cursor also has an {@linkplain ArrivalOrder arrival number}, which names a set of events and not
 * a time. So it holds after a restart, and at any host that has ever held just that set. A home
 * server adds a number of each of its siblings, so that it holds there too. On the node's thread.
 */
final class Resumption {
  private final Replica replica;

  /** By room, an arrival number after which no verdict has changed. */
  private final Map<EventId, Long> calmSince = new HashMap<>();

  /** When a verdict last changed in this run, as an arrival number. */
  private long changedAt = ArrivalOrder.START;

  Resumption(Replica replica) {
    this.replica = replica;
  }

  /**
   * For the cursor of a client that is up to date. A sibling that may lack a ban would go on as if
   * the client still showed what that has withdrawn, and is left out.
   */
  LongStream arrivals() {
    return LongStream.concat(
        LongStream.of(replica.arrivals().latestArrival()),
        replica.siblings().marksOfThoseWhoHold(changedAt));
  }

  void noteChangeOfVerdict(EventId room) {
    changedAt = replica.arrivals().latestArrival();
    if (room.equals(EventId.VENUE)) calmSince.clear();
    else calmSince.computeIfPresent(room, (same, before) -> replica.arrivals().latestArrival());
  }

  /** All that a member lacks of a room; null if older events may read differently too. */
  @Nullable List<EventId> missed(RoomView view, SyncQuery query) {
    String since = query.since();
    if (query.clientKind() != ClientKind.STREAM || since == null) return null;

    ArrivalOrder arrivals = replica.arrivals();
    Long cursor =
        SyncToken.arrivalsIn(since).stream()
            .filter(arrivals::hasArrival)
            .max(Long::compare)
            .orElse(null);
    Member member = view.member();
    if (cursor == null
        || member == null
        || member.membership() != Membership.JOINED
        || arrivals.arrivalOf(member.since().id()) > cursor) return null;
    Sanctions sanctions = new Sanctions(replica);
    EventId room = view.room().id();
    long calm =
        calmSince.computeIfAbsent(
            room, id -> Math.max(sanctions.lastInVenue(), sanctions.lastTipOfACutIn(id)));
    if (calm > cursor) return null;
    List<EventId> arrived = arrivals.arrivedAfter(room, cursor, query.changesMax() + 1);
    return arrived.size() > query.changesMax() || sanctions.isAmong(arrived) ? null : arrived;
  }
}
