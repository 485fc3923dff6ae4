package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Page;
import harbor.matrix.view.ReadCache;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Adds {@link SyntheticEvent}s to one sync of a client that knows nothing of Harbor.
 *
 * <p>Matrix cannot move an event. So a late one is given at once, at the bottom, since some clients
 * would never fetch it otherwise. When things have settled, a sync of its own has the client read
 * the room again. See journal/stock-clients.md for what else was tried.
 */
final class StockClientAdapter {
  /** How far back own messages are looked for, and how much nheko is given afresh. */
  private static final int RECENT = 256;

  private final Replica replica;
  private final ReadCache cache;
  private final SyncQuery query;
  private final long nowMillis;
  private final List<SyntheticEvent> synthetics = new ArrayList<>();
  private final List<EventId> owedMarks = new ArrayList<>();
  private final Set<String> marked;
  private final Set<String> endsOwed;

  StockClientAdapter(Replica replica, ReadCache cache, SyncQuery query, long nowMillis) {
    this.replica = replica;
    this.cache = cache;
    this.query = query;
    this.nowMillis = nowMillis;
    this.marked = RoomTag.MARKED.in(query.since());
    this.endsOwed = RoomTag.END_OWED.in(query.since());
  }

  Batch adapt(Batch batch) {
    ReloadSchedule reloads =
        batch.afresh() ? ReloadSchedule.NONE : ReloadSchedule.in(query.since());
    if (reloads.waitMillis(nowMillis) == 0) {
      List<Room> rooms = joinedRooms(reloads::covers);
      // matrix-js-sdk keeps a reaction through a reading, but can no longer redact it afterwards.
      if (batch.deliveries().isEmpty() && rooms.stream().noneMatch(this::hasUnsent)) {
        return reread(rooms, batch);
      }
      reloads = reloads.postponed(nowMillis);
    }
    if (!batch.afresh()) addOwedMarks();
    List<RoomBatch> given = new ArrayList<>(owedEnds(batch));
    given.forEach(this::markOwnMessages);
    for (RoomBatch news : batch.rooms()) {
      if (news.membership() != Membership.JOINED) {
        given.add(news);
        continue;
      }
      boolean gap = hasGap(news, batch.afresh());
      if (gap && mayReadAtOnce(news.id())) {
        addReload(room(news.id()));
        endsOwed.add(RoomTag.nameOf(news.id()));
        continue;
      }
      given.add(gap ? news : withinLimit(news));
      markOwnMessages(news);
      addWithdrawals(news);
      if (gap) reloads = reloads.withGapIn(news.id(), nowMillis);
      else if (needsReload(news)) reloads = reloads.with(news.id(), nowMillis);
    }
    for (EventId id : batch.deliveries().keySet()) {
      Placed placed = placed(id);
      if (placed.kind() == Kind.MESSAGE && isJoined(room(placed.room()))) {
        synthetics.add(new SyntheticEvent.Sent(placed));
      }
    }
    synthetics.removeIf(synthetic -> !isWanted(synthetic));
    noteMarks();
    String next = OwedMarks.onto(reloads.onto(batch.next()), owedMarks);
    next = RoomTag.END_OWED.onto(RoomTag.MARKED.onto(next, marked), endsOwed);
    return batch.withRooms(given).withSynthetics(next, synthetics);
  }

  /**
   * A client fills a gap only back to the first event that it knows, and a mark outlasts one for
   * good. So the filter's limit is exceeded where a gap would hide a late event or a withdrawal, or
   * follow a mark.
   */
  private RoomBatch withinLimit(RoomBatch news) {
    if (news.limited()) return query.since() == null ? news.unlimitedIfWhole() : news;
    int limit = query.filter().timeline().limit();
    boolean mayCut =
        news.timeline().size() > limit
            && news.withdrawn().isEmpty()
            && !marked.contains(RoomTag.nameOf(news.id()))
            && !needsReload(news);
    return mayCut ? news.limitedTo(limit) : news;
  }

  private boolean isWanted(SyntheticEvent synthetic) {
    EventId room = synthetic.about().room();
    if (!query.filter().rooms().passesRoom(room)) return false;
    String type = synthetic instanceof SyntheticEvent.Unsent ? "m.reaction" : "m.room.redaction";
    return synthetic instanceof SyntheticEvent.Reread
        || query.filter().timeline().passes(Ids.room(room), Ids.SYSTEM_USER, type);
  }

  /**
   * matrix-js-sdk goes on from the last event that it knows in a limited timeline, and drops those
   * before it. So the end of a room comes after a reading, in a sync with no other news of it.
   */
  private List<RoomBatch> owedEnds(Batch batch) {
    if (endsOwed.isEmpty()) return List.of();
    Set<String> owed = new HashSet<>(endsOwed);
    endsOwed.clear();
    List<Room> rooms = joinedRooms(id -> owed.contains(RoomTag.nameOf(id)));
    List<RoomBatch> ends = new ArrayList<>();
    for (Room room : rooms) {
      if (batch.rooms().stream().anyMatch(news -> news.id().equals(room.id()))) {
        endsOwed.add(RoomTag.nameOf(room.id()));
      } else {
        ends.add(endOf(room, query, Page.BYTES_MAX / rooms.size()));
      }
    }
    return ends;
  }

  /** nheko takes any limited timeline for a reading. A mark would outlast one for good. */
  private boolean mayReadAtOnce(EventId room) {
    return query.clientKind() != ClientKind.NHEKO && !marked.contains(RoomTag.nameOf(room));
  }

  private void noteMarks() {
    Set<EventId> unmarkedIn = new HashSet<>();
    for (SyntheticEvent synthetic : synthetics)
      if (synthetic instanceof SyntheticEvent.Sent) unmarkedIn.add(synthetic.about().room());
    for (EventId id : unmarkedIn) {
      String name = RoomTag.nameOf(id);
      if (marked.contains(name) && !hasUnsent(room(id))) marked.remove(name);
    }
    for (SyntheticEvent synthetic : synthetics)
      if (synthetic instanceof SyntheticEvent.Unsent)
        marked.add(RoomTag.nameOf(synthetic.about().room()));
  }

  private void addReload(Room room) {
    synthetics.add(new SyntheticEvent.Reread(view(room).page(true, null, 1).get(0).placed()));
  }

  /**
   * The news waits for the next sync: an event that the client knows would call the reading off.
   */
  private Batch reread(List<Room> rooms, Batch waiting) {
    List<RoomBatch> ends = new ArrayList<>();
    for (Room room : rooms) {
      if (query.clientKind() == ClientKind.NHEKO)
        ends.add(endOf(room, query.forTheLast(RECENT), Page.BYTES_MAX / rooms.size()));
      else addReload(room);
    }
    String next = ReloadSchedule.mendedAt(nowMillis).onto(requireNonNull(query.since()));
    return Batch.ofOnly(ends, waiting.status()).withSynthetics(next, synthetics);
  }

  private RoomBatch endOf(Room room, SyncQuery asked, int bytesMax) {

    return new RoomReader(view(room), asked, bytesMax).afresh();
  }

  /** The token comes from the client, so it may name anything. */
  private void addOwedMarks() {
    for (EventId id : OwedMarks.in(query.since())) {
      Placed message = replica.history().placed(id);
      if (message == null || !isOwnMessage(message) || !isUnsent(message)) continue;
      if (isJoined(room(message.room()))) synthetics.add(new SyntheticEvent.Unsent(message));
    }
  }

  private void markOwnMessages(RoomBatch news) {
    if (news.limited()) {
      for (Placed message : recentOwnMessages(room(news.id()))) {
        if (isUnsent(message)) synthetics.add(new SyntheticEvent.Unsent(message));
        // The client may have missed the change, as when the node was restarted.
        else if (query.since() != null) synthetics.add(new SyntheticEvent.Sent(message));
      }
      return;
    }
    for (ClientEvent line : news.timeline()) {
      if (!isOwnMessage(line.placed()) || !isUnsent(line.placed())) continue;
      if (owedMarks.size() < OwedMarks.COUNT_MAX) owedMarks.add(line.id());
      else synthetics.add(new SyntheticEvent.Unsent(line.placed()));
    }
  }

  private void addWithdrawals(RoomBatch news) {
    news.withdrawn()
        .forEach(
            (id, verdict) -> {
              if (isRedactable(id))
                synthetics.add(new SyntheticEvent.Withdrawn(placed(id), verdict));
            });
  }

  /** Whether the client may hold some of the room, and cannot be given all that has changed. */
  private boolean hasGap(RoomBatch news, boolean afresh) {
    return query.since() != null && news.limited() && (afresh || !isJoining(news));
  }

  private boolean needsReload(RoomBatch news) {
    if (query.since() == null || news.limited()) return false;
    return !news.returned().isEmpty()
        || !news.withdrawn().keySet().stream().allMatch(this::isRedactable)
        || comesLate(news);
  }

  /** A join that has only come back to an empty disk is old, and the client has the room. */
  private boolean isJoining(RoomBatch news) {
    return news.timeline().stream()
        .map(ClientEvent::placed)
        .anyMatch(
            placed ->
                (placed.kind() == Kind.JOIN || placed.kind() == Kind.CREATE)
                    && placed.roomEvent().sender().equals(query.user())
                    && replica.own(placed.id()) != null);
  }

  /** Whether the client already has a line that belongs after one of these. */
  private boolean comesLate(RoomBatch news) {
    Placed first =
        news.timeline().stream()
            .map(ClientEvent::placed)
            .filter(StockClientAdapter::isLine)
            .findFirst()
            .orElse(null);
    if (first == null) return false;
    Set<EventId> given = new HashSet<>();
    for (ClientEvent line : news.timeline()) given.add(line.id());
    for (ClientEvent line : news.superseded()) given.add(line.id());
    int limit = given.size() + RECENT;
    RoomView view = view(room(news.id())).filtered(query.filter().timeline());
    List<Entry> later = view.page(false, first.key(), limit);
    return later.size() == limit
        || later.stream()
            .filter(
                entry ->
                    entry.verdict().isAccepted()
                        && isLine(entry.placed())
                        && view.shows(entry.placed()))
            .anyMatch(entry -> !given.contains(entry.placed().id()));
  }

  /** The rest only change other lines, so their own place does not show. */
  private static boolean isLine(Placed placed) {
    return placed.kind() == Kind.MESSAGE || placed.kind().isState();
  }

  private boolean isRedactable(EventId id) {
    Kind kind = placed(id).kind();
    return kind == Kind.MESSAGE || kind == Kind.REACTION || kind == Kind.EDIT;
  }

  private boolean hasUnsent(Room room) {
    return recentOwnMessages(room).stream().anyMatch(this::isUnsent);
  }

  private List<Placed> recentOwnMessages(Room room) {
    List<Placed> own = new ArrayList<>();
    for (Entry entry : view(room).page(true, null, RECENT)) {
      if (entry.verdict().isAccepted() && isOwnMessage(entry.placed())) own.add(entry.placed());
    }
    return own;
  }

  private boolean isOwnMessage(Placed placed) {
    return placed.kind() == Kind.MESSAGE && placed.roomEvent().sender().equals(query.user());
  }

  private boolean isUnsent(Placed message) {
    OwnEvent own = replica.own(message.id());
    return own != null && own.delivery() == Delivery.ONLY_ON_THIS_DEVICE;
  }

  private List<Room> joinedRooms(Predicate<EventId> wanted) {
    List<Room> rooms = new ArrayList<>();
    for (EventId id : replica.history().roomsConcerning(query.user())) {
      if (wanted.test(id) && isJoined(room(id))) rooms.add(room(id));
    }
    return rooms;
  }

  private boolean isJoined(Room room) {
    return room.membership(query.user()) == Membership.JOINED;
  }

  private RoomView view(Room room) {
    return cache.view(replica, room, query.user());
  }

  private Room room(EventId id) {
    return requireNonNull(replica.room(id));
  }

  private Placed placed(EventId id) {
    return requireNonNull(replica.history().placed(id));
  }
}
