package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Page;
import harbor.matrix.view.ReadCache;
import harbor.matrix.view.RoomView;
import harbor.matrix.view.StateKey;
import harbor.node.Replica;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@link SyntheticEvent}s to one sync of a client that knows nothing of Harbor.
 *
 * <p>Matrix cannot move an event. So a late one is given at once, at the bottom, since some clients
 * would never fetch it otherwise. When things have settled, a sync of its own has the client read
 * the room again.
 *
 * <p>A <em>gap</em> is where the feed cannot list a room's changes, as after a restart. The client
 * is then told to read the room again, and is <em>behind</em> there until it has been given all
 * that the store gained since its token; if some of that came late, the reading follows it. If any
 * of that may have changed older verdicts or marks, the room is then <em>searched</em> for those, a
 * page in each sync. No step waits for anything. See journal/stock-clients.md for what else was
 * tried.
 */
final class StockClientAdapter {
  /**
   * How many of a user's own events have their marks mended without a search, and what counts as a
   * room's end.
   */
  private static final int RECENT = 256;

  /** How many of a room's arrivals are looked at when a gap is found. A user has many rooms. */
  private static final int LOOKED_AT_MAX = 64;

  /** In the token of a client that has read some room again, or has had a gap in a timeline. */
  private static final String HAS_READ = ".q";

  /** Only in the token that comes with a reading. */
  private static final String IS_READING = ".j";

  private static final char BEHIND = 'r';
  private static final char SEARCHING = 'w';

  private final Replica replica;
  private final ReadCache cache;
  private final SyncQuery query;
  private final long nowMillis;
  private final List<SyntheticEvent> synthetics = new ArrayList<>();
  private final List<EventId> owedMarks = new ArrayList<>();
  private final Set<EventId> toReadSoon = new LinkedHashSet<>();
  private final Set<String> marked;
  private final Set<EventId> unmarkedIn = new HashSet<>();
  private final ArrivalOrder arrivals;
  private final ArrivalCursor cursor;
  private final SortedMap<String, Long> behind = new TreeMap<>();
  private final SortedMap<String, Long> searching = new TreeMap<>();
  private final Map<EventId, Long> toSearch = byName();
  private final SortedSet<Long> gapStarts;
  private final Set<EventId> withdrawn = new HashSet<>();
  private @Nullable Long lastVenueSanction;
  private @Nullable Set<EventId> roomsWithUnsent;
  private ReloadSchedule reloads = ReloadSchedule.NONE;

  StockClientAdapter(
      Replica replica, ReadCache cache, SyncQuery query, boolean afresh, long nowMillis) {
    this.replica = replica;
    this.cache = cache;
    this.query = query;
    this.nowMillis = nowMillis;
    this.marked = RoomTag.MARKED.in(query.since());
    this.arrivals = replica.arrivals();
    this.cursor = cursorIn(query.since(), afresh, arrivals);
    this.gapStarts = GapStarts.in(query.since());
  }

  /**
   * Of a disk that the client has not followed, it may lack anything. So it may if its token has
   * expired, and is from before tokens had cursors.
   */
  private static ArrivalCursor cursorIn(
      @Nullable String token, boolean afresh, ArrivalOrder arrivals) {
    ArrivalCursor cursor = ArrivalCursor.in(token);
    if (token == null || (cursor == null && !afresh))
      return new ArrivalCursor(arrivals.latestArrival(), false);
    return cursor != null && arrivals.hasArrival(cursor.number())
        ? cursor
        : new ArrivalCursor(ArrivalOrder.START, true);
  }

  /** Whether the client may be scrolling through the news that was held back for a reading. */
  static boolean isReading(@Nullable String token) {
    return token != null && token.contains(IS_READING);
  }

  /** Whether the next sync has work to do, even if there is no news. */
  static boolean isSearching(@Nullable String token) {
    return !new RoomPositions(token, SEARCHING).isEmpty();
  }

  private static Map<EventId, Long> byName() {
    return new TreeMap<>(Comparator.comparing(EventId::toString));
  }

  /** A disk can hold the same events as a lost one, and have taken them in another order. */
  private Map<EventId, Long> unfinished(char tag) {
    Map<EventId, Long> numbers = byName();
    RoomPositions positions = new RoomPositions(query.since(), tag);
    if (positions.isEmpty()) return numbers;
    for (EventId id : replica.history().roomsConcerning(query.user())) {
      Long number = positions.of(RoomTag.nameOf(id));
      if (number != null && (isJoined(room(id)) || (tag == BEHIND && mayReturn(room(id)))))
        numbers.put(id, arrivals.hasArrival(number) ? number : ArrivalOrder.START);
    }
    return numbers;
  }

  Batch adapt(Batch batch) {
    if (!batch.afresh()) reloads = ReloadSchedule.in(query.since());
    if (reloads.waitMillis(nowMillis) == 0) {
      List<Room> rooms = joinedRooms(reloads::covers);
      // matrix-js-sdk keeps a reaction through a reading, but can no longer redact it afterwards.
      if (!batch.deliveries().isEmpty() || rooms.stream().anyMatch(this::mayHoldAMark)) {
        reloads = reloads.postponed(nowMillis);
      } else if (!holdsUpOtherRooms(batch) || reloads.isOverdue(nowMillis)) {
        return reread(rooms, batch);
      }
    }
    if (!batch.afresh()) addOwedMarks();
    Map<EventId, Long> owed = unfinished(BEHIND);
    Map<EventId, RoomBatch> newsOfOwed = new HashMap<>();
    List<RoomBatch> given = new ArrayList<>();
    for (RoomBatch news : batch.rooms()) {
      EventId id = news.id();
      if (news.membership() != Membership.JOINED) {
        if (leftInAGap(news) || isInvitedBack(news))
          owed.merge(id, lastArrivalGiven(id), Math::min);
        if (owed.containsKey(id) && hasLeft(room(id))) newsOfOwed.put(id, news);
        else given.add(withoutOldState(news));
        continue;
      }
      addWithdrawals(news);
      boolean gap = hasGap(news);
      // The news of a room that is behind is dropped if the room has no turn in this sync.
      if (gap || (owed.containsKey(id) && !news.returned().isEmpty()))
        gapStarts.add(cursor.number());
      // nheko takes any limited timeline for a reading.
      if (gap && query.clientKind() != ClientKind.NHEKO) {
        owed.merge(id, lastArrivalGiven(id), Math::min);
        if (isMarked(id) || mayHideALateEvent(id, requireNonNull(owed.get(id)))) {
          toReadSoon.add(id);
        } else {
          addReload(room(id));
          leaveBehind(id, requireNonNull(owed.remove(id)));
        }
      } else if (owed.containsKey(id)) {
        newsOfOwed.put(id, news);
      } else {
        given.add(gap ? news : withinLimit(news));
        markOwnMessages(news, news.limited());
        if (gap) toReadSoon.add(id);
      }
      if (needsReload(news)) reloads = reloads.with(id, nowMillis);
    }
    int turns = Math.min(owed.size(), RoomPositions.LISTED_MAX);
    TimelineBudget budget = new TimelineBudget(turns);
    for (Map.Entry<EventId, Long> each : owed.entrySet()) {
      EventId id = each.getKey();
      // An invitation has no timeline, so what is owed there waits for the answer to it.
      if (!isInvited(room(id)) && turns-- > 0 && !budget.isSpent())
        given.add(catchUp(room(id), each.getValue(), newsOfOwed.get(id), budget));
      else leaveBehind(id, each.getValue());
    }
    search(given);
    for (EventId id : toReadSoon) reloads = reloads.withGapIn(id, nowMillis);
    for (EventId id : batch.deliveries().keySet()) {
      Placed placed = placed(id);
      if (placed.kind() == Kind.MESSAGE && isJoined(room(placed.room()))) {
        synthetics.add(new SyntheticEvent.Sent(placed));
      }
    }
    unmarkInFormerRooms(batch, given);
    restate(given);
    synthetics.removeIf(synthetic -> !isWanted(synthetic));
    for (RoomBatch news : given) rankEdits(news);
    noteMarks();
    String next = OwedMarks.onto(reloads.onto(batch.next()), owedMarks);
    next = RoomTag.SET_BACK.onto(RoomTag.MARKED.onto(next, marked), setBackBy(given));
    next = new ArrivalCursor(arrivals.latestArrival(), cursor.followedOtherDisk()).onto(next);
    next = RoomPositions.onto(RoomPositions.onto(next, BEHIND, behind), SEARCHING, searching);
    if (!behind.isEmpty() || !searching.isEmpty()) next = GapStarts.onto(next, gapStarts);
    return batch.withRooms(given).withSynthetics(withReadingsNoted(next, given), synthetics);
  }

  private boolean hasReadAgain() {
    return query.since() != null && query.since().contains(HAS_READ);
  }

  /** Any limited timeline makes matrix-js-sdk start the room afresh, as a reading does. */
  private String withReadingsNoted(String next, List<RoomBatch> given) {
    boolean reads =
        synthetics.stream().anyMatch(SyntheticEvent.Reread.class::isInstance)
            || given.stream()
                .anyMatch(news -> news.membership() == Membership.JOINED && hasGap(news));
    return (reads || hasReadAgain()) && !next.contains(HAS_READ) ? next + HAS_READ : next;
  }

  /** In a former room matrix-js-sdk heeds no gap, and takes an old join for a new one. */
  private RoomBatch withoutOldState(RoomBatch news) {
    if (query.since() == null || !news.limited()) return news;
    List<ClientEvent> lines = new ArrayList<>(news.timeline());
    lines.removeIf(line -> line.slot() != null && !isNew(line.placed()));
    return news.with(news.state(), lines);
  }

  /**
   * The rooms whose timeline has a state event and then its successor, which the client may know.
   * matrix-js-sdk then applies only the first, unless a limited timeline makes it drop both.
   */
  private Set<String> setBackBy(List<RoomBatch> given) {
    Set<String> names = new TreeSet<>();
    for (RoomBatch news : given) {
      boolean mayRepeat =
          query.since() != null && (news.wholeState() || cursor.followedOtherDisk());
      if (!mayRepeat || (news.limited() && news.membership() == Membership.JOINED)) continue;
      Set<StateKey> slots = new HashSet<>();
      for (ClientEvent line : news.timeline())
        if (line.slot() != null && !slots.add(line.slot())) names.add(RoomTag.nameOf(news.id()));
    }
    return names;
  }

  /** Gives the state once more where the last sync {@linkplain #setBackBy may have set it back}. */
  private void restate(List<RoomBatch> given) {
    Set<String> names = RoomTag.SET_BACK.in(query.since());
    if (names.isEmpty()) return;
    for (EventId id : replica.history().roomsConcerning(query.user())) {
      boolean isNamed = names.contains(RoomTag.ANY) || names.contains(RoomTag.nameOf(id));
      if (!isNamed || !query.filter().rooms().passesRoom(id) || isInvited(room(id))) continue;
      RoomView view = isJoined(room(id)) ? view(room(id)) : view(room(id)).asDeparted();
      Map<StateKey, ClientEvent> state = new LinkedHashMap<>();
      for (ClientEvent event : view.state()) {
        // Most of a large room's state is first joins, which have replaced nothing.
        boolean isFirstJoin = event.placed().kind() == Kind.JOIN && event.previous() == null;
        if (!isFirstJoin && query.filter().state().passes(event))
          state.put(requireNonNull(event.slot()), event);
      }
      if (state.isEmpty()) continue;
      RoomBatch news =
          given.stream()
              .filter(each -> each.id().equals(id))
              .findFirst()
              .orElse(RoomBatch.empty(id, room(id).membership(query.user())));
      for (ClientEvent event : news.state()) state.put(requireNonNull(event.slot()), event);
      given.removeIf(each -> each.id().equals(id));
      given.add(news.with(new ArrayList<>(state.values()), news.timeline()));
    }
  }

  /** A client can still show a room that its user is out of, with the marks that it has there. */
  private void unmarkInFormerRooms(Batch batch, List<RoomBatch> given) {
    if (marked.isEmpty()) return;
    Set<EventId> listed = new LinkedHashSet<>();
    for (RoomBatch news : given) listed.add(news.id());
    Map<EventId, Set<Placed>> messages = byRoom(batch.deliveries().keySet());
    for (EventId id : listed) messages.putIfAbsent(id, new LinkedHashSet<>());
    messages.forEach(
        (id, sent) -> {
          Membership membership = room(id).membership(query.user());
          boolean isOut = membership != Membership.JOINED && membership != Membership.INVITED;
          if (!isOut || !isMarked(id) || !query.filter().rooms().passesRoom(id)) return;
          if (listed.contains(id)) sent.addAll(recentOwnMessages(room(id)));
          else if (behind.containsKey(RoomTag.nameOf(id))) return;
          else given.add(RoomBatch.empty(id, membership));
          for (Placed message : sent)
            if (!isUnsent(message)) synthetics.add(new SyntheticEvent.Sent(message));
        });
  }

  private Map<EventId, Set<Placed>> byRoom(Set<EventId> ids) {
    Map<EventId, Set<Placed>> messages = new TreeMap<>();
    for (EventId id : ids) {
      Placed placed = placed(id);
      if (isOwnMessage(placed))
        messages.computeIfAbsent(placed.room(), room -> new LinkedHashSet<>()).add(placed);
    }
    return messages;
  }

  /** One user's two devices need not agree on the time. */
  private void rankEdits(RoomBatch news) {
    if (news.membership() != Membership.JOINED) return;
    for (ClientEvent line : news.timeline()) {
      if (line.placed().kind() != Kind.EDIT) continue;
      long millis = room(news.id()).rankedClockOf(line.placed());
      if (millis != line.placed().event().clock())
        synthetics.add(new SyntheticEvent.Retimed(line.placed(), millis));
    }
  }

  private void leaveBehind(EventId room, long number) {
    behind.merge(RoomTag.nameOf(room), number, Math::min);
  }

  /** A reading holds back all news for one sync, and makes up for that only in its own rooms. */
  private boolean holdsUpOtherRooms(Batch batch) {
    return batch.rooms().stream().anyMatch(news -> !reloads.covers(news.id()));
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
            && !isMarked(news.id())
            && !needsReload(news);
    return mayCut ? news.limitedTo(limit) : news;
  }

  private boolean isWanted(SyntheticEvent synthetic) {
    EventId room = synthetic.about().room();
    if (!query.filter().rooms().passesRoom(room)) return false;
    if (synthetic instanceof SyntheticEvent.Emptied) {
      String type = requireNonNull(StateKey.of(synthetic.about())).type();
      return query.filter().state().passes(Ids.room(room), Ids.SYSTEM_USER, type);
    }
    String type = synthetic instanceof SyntheticEvent.Unsent ? "m.reaction" : "m.room.redaction";
    return synthetic instanceof SyntheticEvent.Reread
        || query.filter().timeline().passes(Ids.room(room), Ids.SYSTEM_USER, type);
  }

  /**
   * The room's state, and the next page of what has arrived there since a number.
   *
   * <p>Straight after a reading the timeline is limited, and has the room's end, so that
   * matrix-js-sdk keeps the order that it has just read. It drops whatever comes before an event
   * that it knows in such a timeline. So if it has not just read all of them, they are appended.
   */
  private RoomBatch catchUp(Room room, long from, @Nullable RoomBatch news, TimelineBudget budget) {
    RoomView view = isJoined(room) ? view(room) : view(room).asDeparted();
    List<EventId> arrived = arrivals.arrivedAfter(room.id(), from, Page.LINES_MAX + 1);
    int count = 0;
    int countMax = Math.min(arrived.size(), Page.LINES_MAX);
    for (int bytes = 0; count < countMax && bytes <= budget.shareBytes(); )
      bytes += weightBytes(view, arrived.get(count++));
    boolean isLast = count == arrived.size();
    if (!isLast) leaveBehind(room.id(), arrivals.arrivalOf(arrived.get(count - 1)));
    List<EventId> ids = new ArrayList<>(arrived.subList(0, count));
    if (news != null) for (ClientEvent line : news.timeline()) ids.add(line.id());
    RoomReader reader = new RoomReader(view, query, budget).afterAReading();
    if (!isJoined(room)) return isLast ? reader.endWith(ids) : reader.only(ids);

    if (lastVenueSanction() > from
        || arrived.subList(0, count).stream().anyMatch(id -> placed(id).kind().governs())
        || lastTipOfABan(replica.history().stateEvents(room.id())) > from)
      toSearch.put(room.id(), ArrivalOrder.START);
    boolean withEnd =
        isLast && news == null && !isMarked(room.id()) && !toReadSoon.contains(room.id());
    RoomBatch page = withEnd ? reader.endWith(ids) : reader.only(ids);
    if (page.timeline().size() > (withEnd ? query.filter().timelineLimit() : 0))
      reloads = reloads.with(room.id(), nowMillis);
    markOwnMessages(page, true);
    if (isLast) addRecentWithdrawals(room);
    return page;
  }

  /** What is not shown still has to be read. */
  private static int weightBytes(RoomView view, EventId id) {
    Entry entry = view.entry(id);
    return entry.verdict().isAccepted() && view.shows(entry.placed())
        ? view.line(entry).weightBytes()
        : ClientEvent.weightBytes(entry);
  }

  /** A disk can have gained most of a room before the user's join comes back to it. */
  private long lastArrivalGiven(EventId room) {
    return cursor.followedOtherDisk() && isNew(ownMembership(room))
        ? ArrivalOrder.START
        : cursor.number();
  }

  private boolean isMarked(EventId room) {
    return marked.contains(RoomTag.ANY) || marked.contains(RoomTag.nameOf(room));
  }

  private boolean mayHoldAMark(Room room) {
    return hasUnsent(room)
        || (isMarked(room.id()) && hasOldEvents(room) && isUnfinished(RoomTag.nameOf(room.id())));
  }

  /** Whether the client's token has the room behind, or still to be searched. */
  private boolean isUnfinished(String name) {
    return new RoomPositions(query.since(), BEHIND).of(name) != null
        || new RoomPositions(query.since(), SEARCHING).of(name) != null;
  }

  /** A room stays marked until the search has come to the last of its old messages. */
  private boolean keepsMark(Room room) {
    return hasUnsent(room)
        || (searching.containsKey(RoomTag.nameOf(room.id())) && hasOldEvents(room));
  }

  private void noteMarks() {
    // The rooms are found again, unless the client may hold marks that this disk knows nothing of.
    if (!cursor.followedOtherDisk() && marked.remove(RoomTag.ANY)) {
      for (Room room : joinedRooms(id -> true)) {
        String name = RoomTag.nameOf(room.id());
        if (behind.containsKey(name) || keepsMark(room)) marked.add(name);
      }
    }
    for (SyntheticEvent synthetic : synthetics)
      if (synthetic instanceof SyntheticEvent.Sent) unmarkedIn.add(synthetic.about().room());
    for (EventId id : unmarkedIn)
      if (isMarked(id) && !keepsMark(room(id))) marked.remove(RoomTag.nameOf(id));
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
    TimelineBudget budget = new TimelineBudget(rooms.size());
    for (Room room : rooms) {
      if (query.clientKind() == ClientKind.NHEKO)
        ends.add(new RoomReader(view(room), query.forTheLast(RECENT), budget).afresh());
      else addReload(room);
    }
    String next = ReloadSchedule.mendedAt(nowMillis).onto(requireNonNull(query.since()));
    if (!isReading(next)) next += IS_READING;
    return Batch.ofOnly(ends, waiting.status())
        .withSynthetics(withReadingsNoted(next, List.of()), synthetics);
  }

  /** The token comes from the client, so it may name anything. */
  private void addOwedMarks() {
    for (EventId id : OwedMarks.in(query.since())) {
      Placed message = replica.history().placed(id);
      if (message == null || !isOwnMessage(message) || !isUnsent(message)) continue;
      if (isJoined(room(message.room()))) synthetics.add(new SyntheticEvent.Unsent(message));
    }
  }

  /**
   * @param afterGap the client may have missed the mark of any recent message, or its removal
   */
  private void markOwnMessages(RoomBatch news, boolean afterGap) {
    Set<EventId> appended = new HashSet<>();
    for (ClientEvent line : news.limited() ? List.<ClientEvent>of() : news.timeline()) {
      if (!isOwnMessage(line.placed())) continue;
      // A message that was marked on a lost disk has come back from another node.
      if (!afterGap && cursor.followedOtherDisk() && line.own() == null)
        synthetics.add(new SyntheticEvent.Sent(line.placed()));
      if (!isUnsent(line.placed())) continue;
      appended.add(line.id());
      if (owedMarks.size() < OwedMarks.COUNT_MAX) owedMarks.add(line.id());
      else synthetics.add(new SyntheticEvent.Unsent(line.placed()));
    }
    if (!afterGap) return;
    // Even if no removal is given: the marked message may have been lost with a disk.
    unmarkedIn.add(news.id());
    Room room = room(news.id());
    // Where the token knows of no mark, only the room's end is worth a removal for each message.
    boolean mayHoldOldMark = mayHoldOldMark(room.id());
    if ((mayHoldOldMark || hasUnsent(room)) && hasOldEvents(room))
      toSearch.put(room.id(), ArrivalOrder.START);
    List<Entry> end = view(room).page(true, null, RECENT);
    OrderKey endBegins = end.get(end.size() - 1).placed().key();
    for (Placed message : recentOwnMessages(room)) {
      if (appended.contains(message.id())) continue;
      if (isUnsent(message)) synthetics.add(new SyntheticEvent.Unsent(message));
      else if (query.since() != null && (mayHoldOldMark || message.key().compareTo(endBegins) >= 0))
        synthetics.add(new SyntheticEvent.Sent(message));
    }
  }

  private boolean mayHoldOldMark(EventId room) {
    return isMarked(room) || cursor.followedOtherDisk();
  }

  /** For the part of a search's page that {@link #markOwnMessages} does not look at. */
  private void markOldMessages(Room room, List<Placed> own) {
    if (own.isEmpty() || !hasOldEvents(room)) return;
    Set<EventId> recent = new HashSet<>();
    for (Placed message : recentOwnMessages(room)) recent.add(message.id());
    for (Placed message : own) {
      if (recent.contains(message.id())) continue;
      if (isUnsent(message)) synthetics.add(new SyntheticEvent.Unsent(message));
      else if (mayHoldOldMark(room.id())) synthetics.add(new SyntheticEvent.Sent(message));
    }
  }

  /** The likeliest ones, without waiting for a search. They may be older than arrival numbers. */
  private void addRecentWithdrawals(Room room) {
    for (Entry entry : room.pageBefore(null, RECENT))
      addWithdrawal(entry.placed(), entry.verdict());
  }

  /**
   * For the clients that never read a room again. Verdicts are not stored, so what was withdrawn in
   * a gap is not known, and they are told of all that is withdrawn now. They are also given what
   * was rejected when a gap began, and is accepted now.
   */
  private void search(List<RoomBatch> given) {
    unfinished(SEARCHING).forEach((id, from) -> toSearch.merge(id, from, Math::min));
    // The feed has nothing of an event that is rejected as it arrives, but the lost disk showed it.
    if (cursor.followedOtherDisk() && cursor.number() != arrivals.latestArrival()) {
      for (Room room : joinedRooms(id -> true))
        toSearch.merge(room.id(), cursor.number(), Math::min);
    }
    int left = Page.LINES_MAX;
    int bytesLeft = Page.BYTES_MAX;
    for (Map.Entry<EventId, Long> each : toSearch.entrySet()) {
      EventId room = each.getKey();
      String name = RoomTag.nameOf(room);
      long reached = each.getValue();
      if (left > 0 && bytesLeft > 0 && !behind.containsKey(name)) {
        List<EventId> page = arrivals.arrivedAfter(room, reached, left);
        Predicate<Placed> wasRejected = page.isEmpty() ? placed -> false : wasRejectedAtAGap(room);
        List<EventId> returned = new ArrayList<>();
        List<Placed> own = new ArrayList<>();
        int count = 0;
        while (count < page.size() && bytesLeft > 0) {
          Placed placed = placed(page.get(count++));
          Verdict verdict = replica.history().verdict(placed);
          addWithdrawal(placed, verdict);
          if (verdict.isAccepted() && isOwnMessage(placed)) own.add(placed);
          if (!verdict.isAccepted() || !wasRejected.test(placed)) continue;
          returned.add(placed.id());
          bytesLeft -= weightBytes(view(room(room)), placed.id());
        }
        if (!returned.isEmpty()) giveLate(room(room), returned, given);
        markOldMessages(room(room), own);
        boolean isDone = count == page.size() && count < left;
        left -= count;
        // To resolve a room again is about as much work as to read its state.
        if (count > 0 && !gapStarts.isEmpty()) left -= replica.history().stateEvents(room).size();
        if (isDone && marked.contains(name) && hasOldEvents(room(room))) unmarkedIn.add(room);
        if (isDone) continue;
        reached = arrivals.arrivalOf(page.get(count - 1));
      }
      searching.merge(name, reached, Math::min);
    }
  }

  /** If some gaps have been forgotten, anything may have been. A repeat is better than a loss. */
  private Predicate<Placed> wasRejectedAtAGap(EventId room) {
    if (gapStarts.size() >= GapStarts.COUNT_MAX) return placed -> true;
    Predicate<Placed> rejected = placed -> false;
    for (long start : gapStarts) rejected = rejected.or(replica.history().rejectedAt(room, start));
    return rejected;
  }

  /** Adds events to what this sync gives of their room. */
  private void giveLate(Room room, List<EventId> ids, List<RoomBatch> given) {
    List<EventId> all = new ArrayList<>(ids);
    for (RoomBatch news : given) {
      if (news.id().equals(room.id())) for (ClientEvent line : news.timeline()) all.add(line.id());
    }
    given.removeIf(news -> news.id().equals(room.id()));
    given.add(new RoomReader(view(room), query, new TimelineBudget(1)).afterAReading().only(all));
    reloads = reloads.with(room.id(), nowMillis);
  }

  /** The arrival number of the last event that may have withdrawn talk in every room. */
  private long lastVenueSanction() {
    if (lastVenueSanction == null) {
      List<Placed> sanctions = replica.history().venueSanctions();
      lastVenueSanction =
          replica.history().hasOverdrafts()
              ? arrivals.latestArrival()
              : sanctions.stream()
                  .mapToLong(sanction -> arrivals.arrivalOf(sanction.id()))
                  .reduce(lastTipOfABan(sanctions), Math::max);
    }
    return lastVenueSanction;
  }

  /** A ban is placed before its tips, and what it keeps changes when they come. */
  private long lastTipOfABan(List<Placed> events) {
    return events.stream()
        .filter(each -> each.kind() == Kind.BAN)
        .flatMap(ban -> ((Body.SetMembership) ban.roomEvent().body()).cut().tips().stream())
        .mapToLong(arrivals::arrivalOf)
        .reduce(ArrivalOrder.START, Math::max);
  }

  private void addWithdrawals(RoomBatch news) {
    news.withdrawn().forEach((id, verdict) -> addWithdrawal(placed(id), verdict));
  }

  private void addWithdrawal(Placed placed, Verdict verdict) {
    if (verdict.isAccepted() || !withdrawn.add(placed.id())) return;
    StateKey slot = StateKey.of(placed);
    if (isRedactable(placed.id())) synthetics.add(new SyntheticEvent.Withdrawn(placed, verdict));
    else if (slot != null && view(room(placed.room())).current(slot) == null)
      synthetics.add(new SyntheticEvent.Emptied(placed));
  }

  /** Whether the user has left since the client's token, and the feed lacks what came before. */
  private boolean leftInAGap(RoomBatch news) {
    return query.since() != null
        && news.limited()
        && hasLeft(room(news.id()))
        && isNew(ownMembership(news.id()));
  }

  /** Whether the client may hold some of the room, and cannot be given all that has changed. */
  private boolean hasGap(RoomBatch news) {
    return query.since() != null && news.limited() && !isNewToClient(news.id());
  }

  private boolean needsReload(RoomBatch news) {
    if (query.since() == null || news.limited()) return false;
    return !news.returned().isEmpty()
        || !news.withdrawn().keySet().stream().allMatch(this::isRedactable)
        || comesLate(news)
        || takesAnEditBack(news)
        || (hasReadAgain() && news.timeline().stream().anyMatch(this::isAFurtherEdit));
  }

  /** matrix-js-sdk may never go back from an edit that came bundled with its message. */
  private boolean takesAnEditBack(RoomBatch news) {
    List<EventId> gone = new ArrayList<>(news.withdrawn().keySet());
    for (ClientEvent line : news.timeline())
      if (line.placed().kind() == Kind.REDACTION) gone.add(requireNonNull(line.placed().target()));
    return gone.stream().anyMatch(id -> placed(id).kind() == Kind.EDIT);
  }

  /**
   * After a reading, matrix-js-sdk applies such an edit to the copy of the message that it had
   * before. Only a new copy has the right text.
   */
  private boolean isAFurtherEdit(ClientEvent line) {
    Placed placed = line.placed();
    return placed.kind() == Kind.EDIT
        && room(placed.room()).editsOf(requireNonNull(placed.target())).size() > 1;
  }

  /** Whether the user has joined for the first time, on this disk and since the client's token. */
  private boolean isNewToClient(EventId room) {
    Placed join = ownMembership(room);
    if (cursor.followedOtherDisk() || !isNew(join) || replica.own(join.id()) == null) return false;
    RoomView view = view(room(room));
    ClientEvent before = view.line(view.entry(join.id())).previous();
    if (before != null && before.placed().kind() == Kind.INVITE)
      before = view.line(before.entry()).previous();
    return before == null;
  }

  private Placed ownMembership(EventId room) {
    return requireNonNull(room(room).member(query.user())).since();
  }

  private boolean isNew(Placed placed) {
    return arrivals.arrivalOf(placed.id()) > cursor.number();
  }

  /**
   * Whether a gap may hide a late event. With {@code timelineSupport}, a reading makes
   * matrix-js-sdk forget nothing, and it then finds no event among those that it knows. What it
   * knows of a lost disk cannot be told.
   */
  private boolean mayHideALateEvent(EventId room, long from) {
    if (from == ArrivalOrder.START) return false;
    // Whoever was out of the room lacks older events too, and must not wait for the reading.
    if (isNew(ownMembership(room)) && !view(room(room)).wasJoinedAt(from)) return false;
    List<EventId> ids = arrivals.arrivedAfter(room, from, LOOKED_AT_MAX + 1);
    if (ids.size() > LOOKED_AT_MAX) return true;
    RoomView view = view(room(room)).filtered(query.filter().timeline());
    return ids.stream()
        .map(view::entry)
        .filter(entry -> isShownLine(entry, view))
        .map(Entry::placed)
        .min(Comparator.comparing(Placed::key))
        .filter(first -> comesLate(first, new HashSet<>(ids)))
        .isPresent();
  }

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
    return comesLate(first, given);
  }

  /** Whether the client already has a line that belongs after the first of those that are given. */
  private boolean comesLate(Placed first, Set<EventId> given) {
    int limit = given.size() + RECENT;
    RoomView view = view(room(first.room())).filtered(query.filter().timeline());
    List<Entry> later = view.page(false, first.key(), limit);
    return later.size() == limit
        || later.stream()
            .anyMatch(entry -> isShownLine(entry, view) && !given.contains(entry.placed().id()));
  }

  private static boolean isShownLine(Entry entry, RoomView view) {
    return entry.verdict().isAccepted() && isLine(entry.placed()) && view.shows(entry.placed());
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
    if (recentOwnMessages(room).stream().anyMatch(this::isUnsent)) return true;
    if (!hasOldEvents(room)) return false;
    if (roomsWithUnsent == null) {
      roomsWithUnsent = new HashSet<>();
      for (Placed each : replica.listMessagesOnlyHere()) {
        if (isOwnMessage(each) && mayBeShown(each)) roomsWithUnsent.add(each.room());
      }
    }
    return roomsWithUnsent.contains(room.id());
  }

  /** Whether the user has more events there than the recent ones. */
  private boolean hasOldEvents(Room room) {
    return replica.history().lastOfSender(room.id(), query.user(), RECENT + 1).size() > RECENT;
  }

  private List<Placed> recentOwnMessages(Room room) {
    List<Placed> own = new ArrayList<>();
    for (Placed each : replica.history().lastOfSender(room.id(), query.user(), RECENT)) {
      if (isOwnMessage(each) && mayBeShown(each)) own.add(each);
    }
    return own;
  }

  /** A client is told of withdrawals only in the rooms that its user is in. */
  private boolean mayBeShown(Placed message) {
    return replica.history().verdict(message).isAccepted() || !isJoined(room(message.room()));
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

  /** Whether the user has been put out and invited again since the client's token. */
  private boolean isInvitedBack(RoomBatch news) {
    if (query.since() == null || news.membership() != Membership.INVITED) return false;
    RoomView view = view(room(news.id()));
    ClientEvent before = view.line(view.entry(ownMembership(news.id()).id())).previous();
    return before != null && isNew(before.placed());
  }

  private boolean mayReturn(Room room) {
    return hasLeft(room) || isInvited(room);
  }

  private boolean isInvited(Room room) {
    return room.membership(query.user()) == Membership.INVITED;
  }

  private boolean hasLeft(Room room) {
    return room.membership(query.user()) == Membership.LEFT;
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
