package harbor.matrix.feed.stock;

import harbor.matrix.feed.ClientKind;
import harbor.matrix.feed.RoomBatch;
import harbor.matrix.feed.RoomPositions;
import harbor.matrix.feed.RoomReader;
import harbor.matrix.feed.SyncToken;
import harbor.matrix.feed.TimelineBudget;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Page;
import harbor.matrix.view.RoomView;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.seal.Opener;
import harbor.room.seal.Sealing;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a stock client its rooms' news, and fills the gaps in it.
 *
 * <p>A <em>gap</em> is where the feed cannot list a room's changes, as after a restart. The client
 * is then told to read the room again, and is <em>behind</em> there until it has been given all
 * that the store gained since its token; if some of that came late, the reading follows it. If any
 * of that may have changed older verdicts or marks, the room is then <em>searched</em> for those, a
 * page in each sync. No step waits for anything.
 */
final class Gaps {
  /** Between two stays lie a few events, such as a ban, its end and an invitation. */
  private static final int STEPS_BACK_MAX = 16;

  private final StockSync sync;
  private final TimelineReloads timelineReloads;
  private final UnsentMarks marks;
  private final Withdrawals withdrawals;

  /** The rooms that are behind, and the arrival number that each has reached. */
  private final Map<EventId, Long> owed;

  private final Map<EventId, RoomBatch> newsOfOwed = new HashMap<>();

  Gaps(StockSync sync, TimelineReloads timelineReloads, UnsentMarks marks) {
    this.sync = sync;
    this.timelineReloads = timelineReloads;
    this.marks = marks;
    this.withdrawals = new Withdrawals(sync);
    this.owed =
        sync.unfinished(
            sync.token.behind(),
            room -> sync.isJoined(room) || sync.hasLeft(room) || sync.isInvited(room));
  }

  void give(List<RoomBatch> rooms) {
    for (RoomBatch news : rooms) {
      if (news.membership() == Membership.JOINED) giveJoined(news);
      else giveOther(news);
    }
    int turns = Math.min(owed.size(), RoomPositions.LISTED_MAX);
    TimelineBudget budget = new TimelineBudget(turns);
    for (Map.Entry<EventId, Long> each : owed.entrySet()) {
      Room room = sync.room(each.getKey());
      // An invitation has no timeline, so what is owed there waits for the answer to it.
      if (!sync.isInvited(room) && turns-- > 0 && !budget.isSpent())
        sync.given.add(catchUp(room, each.getValue(), newsOfOwed.get(room.id()), budget));
      else leaveBehind(room.id(), each.getValue());
    }
    search();
  }

  private void giveJoined(RoomBatch news) {
    EventId id = news.id();
    withdrawals.addWithdrawals(news);
    boolean gap = hasGap(news);
    boolean spoilsTheOrder = timelineReloads.spoilsTheOrder(news);
    // The news of a room that is behind is dropped if the room has no turn in this sync.
    if (gap || (owed.containsKey(id) && !news.returned().isEmpty()))
      sync.gapStarts.add(sync.cursor.number());
    if (gap) searchWhatCameWhileOut(id);
    else if (hidesTalkSinceTheJoin(news))
      owed.merge(id, sync.arrivals.arrivalOf(sync.ownMembership(id).id()), Math::min);
    // nheko takes any limited timeline for a reading.
    if (gap && sync.query.clientKind() != ClientKind.NHEKO) {
      long from = owed.merge(id, lastArrivalGiven(id), Math::min);
      if (marks.isMarked(id) || timelineReloads.mayHideALateEvent(id, from)) {
        timelineReloads.readInTheNextSync(id);
      } else {
        timelineReloads.readNow(id);
        owed.remove(id);
        leaveBehind(id, from);
      }
    } else if (owed.containsKey(id)) {
      newsOfOwed.put(id, news);
    } else {
      sync.given.add(gap || spoilsTheOrder ? news : withinLimit(news));
      marks.markOwnMessages(news, news.limited());
      if (gap) timelineReloads.readInTheNextSync(id);
    }
    if (spoilsTheOrder) timelineReloads.readWhenQuiet(id);
  }

  /** Of a room that is new to it a client is given the end, which may not reach back that far. */
  private boolean hidesTalkSinceTheJoin(RoomBatch news) {
    if (sync.query.since() == null || !news.limited()) return false;
    // One that has set a limit expects a gap.
    if (sync.query.filter().timeline().limit() != Integer.MAX_VALUE) return false;
    return news.timeline().isEmpty()
        || news.timeline().get(0).placed().key().compareTo(sync.ownMembership(news.id()).key()) > 0;
  }

  private void searchWhatCameWhileOut(EventId room) {
    Placed departure = sync.isNew(sync.ownMembership(room)) ? lastDeparture(room) : null;
    if (departure != null && !sync.isNew(departure))
      sync.toSearch.merge(room, sync.arrivals.arrivalOf(departure.id()), Math::min);
  }

  /** What was written while the user was a member, and arrived when syncs passed the room over. */
  private Predicate<Placed> cameWhileOut(EventId room) {
    Placed departure = lastDeparture(room);
    if (departure == null) return placed -> false;
    long left = sync.arrivals.arrivalOf(departure.id());
    long back = sync.arrivals.arrivalOf(sync.ownMembership(room).id());
    return placed -> {
      if (placed.key().compareTo(departure.key()) >= 0) return false;
      long came = sync.arrivals.arrivalOf(placed.id());
      return left < came && came < back && !sync.gapStarts.subSet(came, back).isEmpty();
    };
  }

  /** The event that ended the stay before the present one. */
  private @Nullable Placed lastDeparture(EventId room) {
    RoomView view = sync.view(room);
    Placed departure = null;
    ClientEvent at = view.line(view.entry(sync.ownMembership(room).id())).previous();
    for (int steps = 0; at != null && steps < STEPS_BACK_MAX; steps++) {
      if (at.placed().kind() == Kind.JOIN || at.placed().kind() == Kind.CREATE) return departure;
      departure = at.placed();
      at = view.line(at.entry()).previous();
    }
    return null;
  }

  private void giveOther(RoomBatch news) {
    EventId id = news.id();
    if (leftInAGap(news) || isInvitedBack(news)) owed.merge(id, lastArrivalGiven(id), Math::min);
    if (owed.containsKey(id) && sync.hasLeft(sync.room(id))) newsOfOwed.put(id, news);
    else sync.given.add(withoutOldState(news));
  }

  /**
   * A client fills a gap only back to the first event that it knows, and a mark outlasts one for
   * good. So the filter's limit is exceeded where a gap would hide a withdrawal or a change of
   * text, or follow a mark.
   */
  private RoomBatch withinLimit(RoomBatch news) {
    if (news.limited()) return sync.query.since() == null ? news.unlimitedIfWhole() : news;
    int limit = sync.query.filter().timeline().limit();
    boolean mayCut =
        news.timeline().size() > limit
            && news.withdrawn().isEmpty()
            && !marks.isMarked(news.id())
            && news.timeline().stream()
                .noneMatch(line -> Edits.messageOf(line.placed(), sync) != null);
    return mayCut ? news.limitedTo(limit) : news;
  }

  /** In a former room matrix-js-sdk heeds no gap, and takes an old join for a new one. */
  private RoomBatch withoutOldState(RoomBatch news) {
    if (sync.query.since() == null || !news.limited()) return news;
    List<ClientEvent> lines = new ArrayList<>(news.timeline());
    lines.removeIf(line -> line.slot() != null && !sync.isNew(line.placed()));
    return news.with(news.state(), lines);
  }

  private void leaveBehind(EventId room, long number) {
    sync.behind.merge(SyncToken.nameOf(room), number, Math::min);
  }

  /**
   * The room's state, and the next page of what has arrived there since a number.
   *
   * <p>Straight after a reading the timeline is limited, and has the room's end, so that
   * matrix-js-sdk keeps the order that it has just read. It drops whatever comes before an event
   * that it knows in such a timeline. So if it has not just read all of them, they are appended.
   */
  private RoomBatch catchUp(Room room, long from, @Nullable RoomBatch news, TimelineBudget budget) {
    RoomView view = sync.readable(room);
    List<EventId> arrived = sync.arrivals.arrivedAfter(room.id(), from, Page.LINES_MAX + 1);
    int count = 0;
    int countMax = Math.min(arrived.size(), Page.LINES_MAX);
    for (int bytes = 0; count < countMax && bytes <= budget.shareBytes(); )
      bytes += weightBytes(view, arrived.get(count++));
    boolean isLast = count == arrived.size();
    if (!isLast) leaveBehind(room.id(), sync.arrivals.arrivalOf(arrived.get(count - 1)));
    List<EventId> ids = new ArrayList<>(arrived.subList(0, count));
    if (news != null) for (ClientEvent line : news.timeline()) ids.add(line.id());
    RoomReader reader = new RoomReader(view, sync.query, budget).afterAReading();
    if (!sync.isJoined(room)) return isLast ? reader.endWith(ids) : reader.only(ids);

    if (withdrawals.mayHaveChanged(room.id(), from, arrived.subList(0, count)))
      sync.toSearch.put(room.id(), ArrivalOrder.START);
    boolean withEnd =
        isLast
            && news == null
            && !marks.isMarked(room.id())
            && !timelineReloads.isReadInTheNextSync(room.id());
    RoomBatch page = withEnd ? reader.endWith(ids) : reader.only(ids);
    if (page.timeline().size() > (withEnd ? sync.query.filter().timelineLimit() : 0))
      timelineReloads.readWhenQuiet(room.id());
    marks.markOwnMessages(page, true);
    if (isLast) withdrawals.addRecentWithdrawals(room);
    return page;
  }

  /** What is not shown still has to be read. */
  private static int weightBytes(RoomView view, EventId id) {
    Entry entry = view.entry(id);
    return entry.isShown() && view.shows(entry.placed())
        ? view.line(entry).weightBytes()
        : ClientEvent.weightBytes(entry);
  }

  /**
   * For the clients that never read a room again. Verdicts are not stored, so what was withdrawn in
   * a gap is not known, and they are told of all that is withdrawn now. They are also given what
   * was rejected or had no key when a gap began, and can be read now.
   */
  private void search() {
    sync.unfinished(sync.token.searching(), sync::isJoined)
        .forEach((id, from) -> sync.toSearch.merge(id, from, Math::min));
    // The feed has nothing of an event that is rejected as it arrives, but the lost disk showed it.
    if (sync.cursor.followedOtherDisk() && sync.cursor.number() != sync.arrivals.latestArrival()) {
      for (Room room : sync.joinedRooms(id -> true))
        sync.toSearch.merge(room.id(), sync.cursor.number(), Math::min);
    }
    int left = Page.LINES_MAX;
    int bytesLeft = Page.BYTES_MAX;
    for (Map.Entry<EventId, Long> each : sync.toSearch.entrySet()) {
      EventId room = each.getKey();
      long reached = each.getValue();
      if (left > 0 && bytesLeft > 0 && !sync.staysBehind(room)) {
        List<EventId> page = sync.arrivals.arrivedAfter(room, reached, left);
        Predicate<Placed> wasMissed =
            page.isEmpty() ? placed -> false : wasRejectedAtAGap(room).or(cameWhileOut(room));
        List<EventId> returned = new ArrayList<>();
        List<Placed> own = new ArrayList<>();
        int count = 0;
        while (count < page.size() && bytesLeft > 0) {
          Placed placed = sync.placed(page.get(count++));
          Verdict verdict = sync.history.verdict(placed);
          withdrawals.addWithdrawal(placed, verdict);
          boolean isShown = verdict.shows(placed.kind());
          if (isShown && marks.isOwnMessage(placed)) own.add(placed);
          if (!isShown || !(wasMissed.test(placed) || wasLockedAtAGap(placed))) continue;
          returned.add(placed.id());
          bytesLeft -= weightBytes(sync.view(room), placed.id());
        }
        if (!returned.isEmpty()) giveLate(sync.room(room), returned);
        marks.markOldMessages(sync.room(room), own);
        boolean isDone = count == page.size() && count < left;
        left -= count;
        // To resolve a room again is about as much work as to read its state.
        if (count > 0 && !sync.gapStarts.isEmpty()) left -= sync.history.stateEvents(room).size();
        if (isDone) {
          marks.searchHasEnded(sync.room(room));
          continue;
        }
        reached = sync.arrivals.arrivalOf(page.get(count - 1));
      }
      sync.searching.merge(SyncToken.nameOf(room), reached, Math::min);
    }
  }

  /** If some gaps have been forgotten, anything may have been. A repeat is better than a loss. */
  private Predicate<Placed> wasRejectedAtAGap(EventId room) {
    if (sync.gapStarts.size() >= SyncToken.GAP_STARTS_MAX) return placed -> true;
    Predicate<Placed> rejected = placed -> false;
    for (long start : sync.gapStarts) rejected = rejected.or(sync.history.rejectedAt(room, start));
    return rejected;
  }

  private boolean wasLockedAtAGap(Placed post) {
    Room room = sync.room(post.room());
    if (!room.isSealed()) return false;
    Opener opener = Sealing.of(sync.history).opener;
    long postCame = sync.arrivals.arrivalOf(post.id());
    long keyCame = Long.MAX_VALUE;
    for (Device key : sync.view(room).keys())
      for (Placed share : opener.sharesFor(key.id(), room, post.roomEvent()))
        keyCame = Math.min(keyCame, sync.arrivals.arrivalOf(share.id()));
    return postCame < keyCame
        && keyCame != Long.MAX_VALUE
        && !sync.gapStarts.subSet(postCame, keyCame).isEmpty();
  }

  /** Adds events to what this sync gives of their room. */
  private void giveLate(Room room, List<EventId> ids) {
    List<EventId> all = new ArrayList<>(ids);
    for (ClientEvent line : sync.takeBack(room.id()).timeline()) all.add(line.id());
    sync.given.add(
        new RoomReader(sync.view(room), sync.query, new TimelineBudget(1))
            .afterAReading()
            .only(all));
    timelineReloads.readWhenQuiet(room.id());
  }

  /** A disk can have gained most of a room before the user's join comes back to it. */
  private long lastArrivalGiven(EventId room) {
    return sync.cursor.followedOtherDisk() && sync.isNew(sync.ownMembership(room))
        ? ArrivalOrder.START
        : sync.cursor.number();
  }

  /** Whether the client may hold some of the room, and cannot be given all that has changed. */
  private boolean hasGap(RoomBatch news) {
    return sync.query.since() != null && news.limited() && !isNewToClient(news.id());
  }

  /** Whether the user has joined for the first time, on this disk and since the client's token. */
  private boolean isNewToClient(EventId room) {
    Placed join = sync.ownMembership(room);
    if (sync.cursor.followedOtherDisk() || !sync.isNew(join) || sync.replica.own(join.id()) == null)
      return false;
    RoomView view = sync.view(room);
    ClientEvent before = view.line(view.entry(join.id())).previous();
    if (before != null && before.placed().kind() == Kind.INVITE)
      before = view.line(before.entry()).previous();
    return before == null;
  }

  /** Whether the user has left since the client's token, and the feed lacks what came before. */
  private boolean leftInAGap(RoomBatch news) {
    return sync.query.since() != null
        && news.limited()
        && sync.hasLeft(sync.room(news.id()))
        && sync.isNew(sync.ownMembership(news.id()));
  }

  /** Whether the user has been put out and invited again since the client's token. */
  private boolean isInvitedBack(RoomBatch news) {
    if (sync.query.since() == null || news.membership() != Membership.INVITED) return false;
    RoomView view = sync.view(news.id());
    ClientEvent before = view.line(view.entry(sync.ownMembership(news.id()).id())).previous();
    return before != null && sync.isNew(before.placed());
  }
}
