package harbor.matrix.feed.stock;

import static java.util.Objects.requireNonNull;

import harbor.matrix.feed.RoomBatch;
import harbor.matrix.feed.RoomPositions;
import harbor.matrix.feed.SyncQuery;
import harbor.matrix.feed.SyncToken;
import harbor.matrix.feed.SyntheticEvent;
import harbor.matrix.view.ReadCache;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** One sync of a stock client: where it stood, and the answer that the steps build up. */
final class StockSync {
  final Replica replica;
  final History history;
  final ArrivalOrder arrivals;
  final SyncQuery query;
  final SyncToken token;
  final SyncToken.Cursor cursor;
  private final ReadCache cache;

  final List<RoomBatch> given = new ArrayList<>();
  final List<SyntheticEvent> synthetics = new ArrayList<>();

  /** The rooms to search from this sync on, each from an arrival number. */
  final Map<EventId, Long> toSearch = byName();

  // By the rooms' names, the arrival number that the next sync is to go on from.
  final SortedMap<String, Long> behind = new TreeMap<>();
  final SortedMap<String, Long> searching = new TreeMap<>();

  final SortedSet<Long> gapStarts;

  StockSync(Replica replica, ReadCache cache, SyncQuery query, boolean afresh) {
    this.replica = replica;
    this.history = replica.history();
    this.arrivals = replica.arrivals();
    this.cache = cache;
    this.query = query;
    this.token = query.token();
    this.cursor = cursorOf(query, afresh, arrivals);
    this.gapStarts = new TreeSet<>(token.gapStarts());
  }

  /**
   * Of a disk that the client has not followed, it may lack anything. So it may if its token has
   * expired, and is from before tokens had cursors.
   */
  private static SyncToken.Cursor cursorOf(SyncQuery query, boolean afresh, ArrivalOrder arrivals) {
    SyncToken.Cursor cursor = query.token().cursor();
    if (query.since() == null || (cursor == null && !afresh))
      return new SyncToken.Cursor(arrivals.latestArrival(), false);
    return cursor != null && arrivals.hasArrival(cursor.number())
        ? cursor
        : new SyncToken.Cursor(ArrivalOrder.START, true);
  }

  private static Map<EventId, Long> byName() {
    return new TreeMap<>(Comparator.comparing(EventId::toString));
  }

  /** A disk can hold the same events as a lost one, and have taken them in another order. */
  Map<EventId, Long> unfinished(RoomPositions positions, Predicate<Room> wanted) {
    Map<EventId, Long> numbers = byName();
    if (positions.isEmpty()) return numbers;
    for (EventId id : replica.followers().roomsOf(query.user())) {
      Long number = positions.of(id);
      if (number != null && wanted.test(room(id)))
        numbers.put(id, arrivals.hasArrival(number) ? number : ArrivalOrder.START);
    }
    return numbers;
  }

  boolean staysBehind(EventId room) {
    return behind.containsKey(SyncToken.nameOf(room));
  }

  /** Takes a room's part out of the answer, so that a fuller one can replace it. */
  RoomBatch takeBack(EventId room) {
    for (int i = 0; i < given.size(); i++)
      if (given.get(i).id().equals(room)) return given.remove(i);
    return RoomBatch.empty(room, membershipIn(room(room)));
  }

  boolean isNew(Placed placed) {
    return arrivals.arrivalOf(placed.id()) > cursor.number();
  }

  Placed ownMembership(EventId room) {
    return requireNonNull(view(room).member()).since();
  }

  List<Room> joinedRooms(Predicate<EventId> wanted) {
    List<Room> rooms = new ArrayList<>();
    for (EventId id : replica.followers().roomsOf(query.user())) {
      if (wanted.test(id) && isJoined(room(id))) rooms.add(room(id));
    }
    return rooms;
  }

  Membership membershipIn(Room room) {
    return replica.followers().membership(room, query.user());
  }

  boolean isJoined(Room room) {
    return membershipIn(room) == Membership.JOINED;
  }

  boolean isInvited(Room room) {
    return membershipIn(room) == Membership.INVITED;
  }

  boolean hasLeft(Room room) {
    return membershipIn(room) == Membership.LEFT;
  }

  RoomView view(Room room) {
    return cache.view(replica, room, query.reader());
  }

  RoomView view(EventId room) {
    return view(room(room));
  }

  Room room(EventId id) {
    return requireNonNull(replica.room(id));
  }

  Placed placed(EventId id) {
    return requireNonNull(history.placed(id));
  }

  /** The room as far as the user may still read it. */
  RoomView readable(Room room) {
    return isJoined(room) ? view(room) : view(room).asDeparted();
  }
}
