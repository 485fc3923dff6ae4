package harbor.matrix.feed.stock;

import harbor.matrix.feed.Batch;
import harbor.matrix.feed.ClientKind;
import harbor.matrix.feed.LateLines;
import harbor.matrix.feed.ReloadSchedule;
import harbor.matrix.feed.RoomBatch;
import harbor.matrix.feed.RoomReader;
import harbor.matrix.feed.SyncQuery;
import harbor.matrix.feed.SyntheticEvent;
import harbor.matrix.feed.TimelineBudget;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.RoomView;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings a stock client to the true order. Matrix cannot move an event. So a late one is given at
 * once, at the bottom, since some clients would never fetch it otherwise. When things have settled,
 * a sync of its own has the client read the room again. A reading costs the reader their place, so
 * nothing but the order calls for one.
 */
final class TimelineReloads {
  /** How many of a room's arrivals are looked at when a gap is found. A user has many rooms. */
  private static final int LOOKED_AT_MAX = 64;

  private final StockSync sync;
  private final UnsentMarks marks;
  private final ScrollRaces races;
  private final long nowMillis;
  private final Set<EventId> toReadSoon = new LinkedHashSet<>();
  private ReloadSchedule reloads;

  TimelineReloads(
      StockSync sync, UnsentMarks marks, ScrollRaces races, boolean afresh, long nowMillis) {
    this.sync = sync;
    this.marks = marks;
    this.races = races;
    this.nowMillis = nowMillis;
    this.reloads = afresh ? ReloadSchedule.NONE : sync.token.reloads();
  }

  /** The reading that is due in place of this news, if any. */
  @Nullable Batch insteadOf(Batch news) {
    races.noteSync(sync.query.client(), reloads, nowMillis);
    // A client asks for the full state only once, so that cannot wait for the next sync.
    if (reloads.waitMillis(nowMillis) > 0 || sync.query.fullState()) return null;
    ReloadSchedule stillOwed = withMarkedRoomsOnly();
    Predicate<EventId> isRead = room -> reloads.covers(room) && !stillOwed.covers(room);
    List<Room> rooms = sync.joinedRooms(isRead);
    if (!news.deliveries().isEmpty() || (rooms.isEmpty() && !stillOwed.rooms().isEmpty())) {
      reloads = reloads.postponed(nowMillis);
      return null;
    }
    // A reading holds back all news for one sync, and makes up for that only in its own rooms.
    boolean holdsUpOthers = news.rooms().stream().anyMatch(each -> !isRead.test(each.id()));
    return holdsUpOthers && !reloads.isOverdue(nowMillis) ? null : reread(rooms, stillOwed, news);
  }

  /** matrix-js-sdk keeps a reaction through a reading, but can no longer redact it afterwards. */
  private ReloadSchedule withMarkedRoomsOnly() {
    ReloadSchedule later = ReloadSchedule.mendedAt(nowMillis);
    for (Room room : sync.joinedRooms(reloads::covers))
      if (marks.mayHoldAMark(room)) later = later.with(room.id(), nowMillis);
    return later;
  }

  /**
   * The news waits for the next sync: an event that the client knows would call the reading off.
   */
  private Batch reread(List<Room> rooms, ReloadSchedule stillOwed, Batch waiting) {
    TimelineBudget budget = new TimelineBudget(rooms.size());
    SyncQuery ofTheEnd = sync.query.forTheLast(LateLines.RECENT);
    for (Room room : rooms) {
      if (sync.query.clientKind() == ClientKind.NHEKO)
        sync.given.add(new RoomReader(sync.view(room), ofTheEnd, budget).afresh());
      else readNow(room.id());
    }
    return Batch.ofOnly(sync.given, waiting.status())
        .withSynthetics(sync.token.withReading(stillOwed).text(), sync.synthetics);
  }

  void readNow(EventId room) {
    Placed last = sync.view(room).page(true, null, 1).get(0).placed();
    sync.synthetics.add(new SyntheticEvent.Reread(last));
    races.noteReading(sync.query.client(), room, PageTokens.tokenAfter(last.key()), nowMillis);
  }

  void readInTheNextSync(EventId room) {
    toReadSoon.add(room);
  }

  boolean isReadInTheNextSync(EventId room) {
    return toReadSoon.contains(room);
  }

  void readWhenQuiet(EventId room) {
    reloads = reloads.with(room, nowMillis);
  }

  /** What is owed after this sync. */
  ReloadSchedule schedule() {
    for (EventId room : races.due(sync.query.client(), nowMillis)) readWhenQuiet(room);
    for (EventId room : toReadSoon) reloads = reloads.withGapIn(room, nowMillis);
    return reloads;
  }

  /**
   * Whether the client's lines are not the room's own, in their order, once it has appended these.
   */
  boolean spoilsTheOrder(RoomBatch news) {
    if (sync.query.since() == null || news.limited()) return false;
    return !news.returned().isEmpty()
        || !news.withdrawn().keySet().stream().map(sync::placed).allMatch(Withdrawals::isRedactable)
        || LateLines.areIn(news, filteredView(news.id()));
  }

  /**
   * Whether a gap may hide a late event. With {@code timelineSupport}, a reading makes
   * matrix-js-sdk forget nothing, and it then finds no event among those that it knows. What it
   * knows of a lost disk cannot be told.
   */
  boolean mayHideALateEvent(EventId room, long from) {
    if (from == ArrivalOrder.START) return false;
    // Whoever was out of the room lacks older events too, and must not wait for the reading.
    if (sync.isNew(sync.ownMembership(room)) && !sync.view(room).wasJoinedAt(from)) return false;
    List<EventId> ids = sync.arrivals.arrivedAfter(room, from, LOOKED_AT_MAX + 1);
    if (ids.size() > LOOKED_AT_MAX) return true;
    RoomView view = filteredView(room);
    return ids.stream()
        .map(view::entry)
        .filter(entry -> LateLines.isShownLine(entry, view))
        .map(Entry::placed)
        .min(Comparator.comparing(Placed::key))
        .filter(first -> LateLines.comesLate(first, new HashSet<>(ids), view))
        .isPresent();
  }

  private RoomView filteredView(EventId room) {
    return sync.view(room).filtered(sync.query.filter().timeline());
  }
}
