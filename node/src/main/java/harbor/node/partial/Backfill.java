package harbor.node.partial;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.Request;
import harbor.node.commit.StoredHistory;
import harbor.node.commit.WindowNotes;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.room.window.Paging;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Moves each room's window as sync fetches pages, and tells sync what users are waiting for. */
public final class Backfill implements Paging, BackgroundWriter {
  /** A shorter gap is filled in order. */
  private static final int SKIPPED_MIN = 20;

  /** As many as the app asks for at a time. */
  private static final int SCROLL_MESSAGES = 50;

  /** A client that still waits, or still has the room open, says so again within this time. */
  private static final long INTEREST_MILLIS = 60_000;

  private static final int COUNTED_MAX = 2_048;

  /** So much talk may be on its way at any time. */
  private static final int IN_FLIGHT_MAX = 8;

  /** Listeners hear of progress in this many steps. */
  private static final int PROGRESS_STEPS = 50;

  /** Told what keepers have proved of the rooms, and when that no longer holds. */
  public interface Proofs {
    /** A keeper has answered, and all that it named is stored. */
    void fetched(PageQuery query);

    /** This phone has all of the room that a keeper has. */
    void proved(EventId room);

    /** The room is left, or its gap has grown. */
    void forget(EventId room);
  }

  private record Progress(int missing, int missingAtFirst) {
    long step() {
      return (long) PROGRESS_STEPS * missing / Math.max(1, missingAtFirst);
    }
  }

  private static final Progress UNKNOWN = new Progress(0, 0);

  private final StoredHistory storage;
  private final Followers followers;
  private final WaitingEvents waiting;
  private final Clock clock;
  private final WindowNotes notes;
  private final List<Proofs> proofs = new ArrayList<>();

  /** What sync has reported since the last commit. */
  private final List<Runnable> reports = new ArrayList<>();

  private final Map<EventId, GapFill> fillings = new LinkedHashMap<>();
  private final Set<EventId> behind = new HashSet<>();
  private final Map<EventId, Progress> progress = new HashMap<>();
  private final Map<PageQuery, Long> wantedAt = new LinkedHashMap<>();
  private final Map<EventId, Long> openAt = new HashMap<>();

  public Backfill(StoredHistory storage, Followers followers, WaitingEvents waiting, Clock clock) {
    this.storage = storage;
    this.followers = followers;
    this.waiting = waiting;
    this.notes = storage.windowNotes;
    this.clock = clock;
  }

  public void tellProofsTo(Proofs listener) {
    proofs.add(listener);
  }

  /** Null if all the room's talk is here, as far as this node knows. */
  public @Nullable Gap gap(EventId room) {
    OrderKey start = startOf(room);
    if (start == null || start.time() == 0) return null;
    Progress known = progress.getOrDefault(room, UNKNOWN);
    return new Gap(start, known.missing(), known.missingAtFirst());
  }

  /** See {@link WaitingEvents}. */
  public boolean hasWaitingEvent(EventId room) {
    return waiting.areAnyIn(room);
  }

  /** A user has the room on the screen. */
  public void shown(EventId room) {
    if (storage.history().placed(room) != null) openAt.put(room, clock.steadyMillis());
  }

  /** A user has come to the room's gap, and waits for the next page of it. */
  public void reachedGap(EventId room) {
    PageQuery next = next(room, SCROLL_MESSAGES);
    if (next != null) want(next);
  }

  /** A join may be held for a while, and its room need not wait for that. */
  public void anticipate(Request request) {
    if (storage.isHost) return;
    if (request.action() instanceof Action.Leave)
      proofs.forEach(each -> each.forget(request.room()));
    if (request.action() instanceof Action.Join)
      want(PageQuery.newest(request.room(), PageQuery.OPENING_MESSAGES));
  }

  public void want(PageQuery query) {
    shown(query.room());
    wantedAt.put(query, clock.steadyMillis());
  }

  @Override
  public List<PageQuery> wanted() {
    if (wantedAt.isEmpty() && fillings.isEmpty()) return List.of();
    wantedAt.entrySet().removeIf(each -> hasLapsed(each.getValue()) || !isOfUse(each.getKey()));
    Set<PageQuery> wanted = new LinkedHashSet<>(wantedAt.keySet());
    fillings.forEach(
        (room, gapFill) -> {
          EventId talk = gapFill.obstacle();
          if (talk != null) wanted.add(new PageQuery.Before(room, talk, SCROLL_MESSAGES));
          int messages = gapFill.messagesHeldBack();
          PageQuery again = messages == 0 ? null : next(room, messages);
          if (again != null) wanted.add(again);
        });
    return List.copyOf(wanted);
  }

  private boolean isOfUse(PageQuery query) {
    if (query instanceof PageQuery.Newest) return !hasGap(query.room());

    return query instanceof PageQuery.LastOf || query.equals(next(query.room(), SCROLL_MESSAGES));
  }

  @Override
  public boolean isOpen(EventId room) {
    Long at = openAt.get(room);
    return at != null && !hasLapsed(at);
  }

  /** Those that a user has lately had on the screen. */
  public Set<EventId> roomsShown() {
    openAt.values().removeIf(this::hasLapsed);
    return openAt.keySet();
  }

  private boolean hasLapsed(long since) {
    return clock.steadyMillis() - since > INTEREST_MILLIS;
  }

  @Override
  public @Nullable Page page(PageQuery query) {
    Page page = storage.history().page(query);
    if (page == null) return null;
    int later = talkAfter(query);
    GapFill gapFill = query instanceof PageQuery.Newest ? fillings.get(query.room()) : null;
    PageEnd end = gapFill == null ? page.end() : gapFill.namingTheGap(page.end());
    return new Page(
        page.events(),
        end.asTold(later, standingIn(query.room(), end.start())),
        page.reads() + later);
  }

  private PageEnd.Holder standingIn(EventId id, OrderKey from) {
    if (storage.isHost) return PageEnd.Holder.SERVER;
    UserId user = storage.owner();
    Room room =
        storage.history().roomsConcerning(user).contains(id) ? storage.history().room(id) : null;
    Member member = room == null ? null : room.member(user);
    boolean wasThere =
        member != null
            && member.membership() == Membership.JOINED
            && member.since().key().compareTo(from) <= 0;
    return wasThere && !hasGap(id) ? PageEnd.Holder.MEMBER : PageEnd.Holder.STRANGER;
  }

  private int talkAfter(PageQuery query) {
    History history = storage.history();
    Placed end = query instanceof PageQuery.Before before ? history.placed(before.event()) : null;
    if (end == null) return 0;
    int count = 0;
    for (Placed each : storage.store.events().pageAfter(query.room(), end.key(), COUNTED_MAX))
      if (each.kind().isTalk() && history.verdict(each).isAccepted()) count++;
    return count;
  }

  @Override
  public boolean hasGap(EventId room) {
    return startOf(room) != null;
  }

  @Override
  public boolean isUnfetched(EventId room) {
    return followers.unfetched.contains(room);
  }

  @Override
  public @Nullable PageQuery next(EventId room, int messages) {
    OrderKey start = startOf(room);
    return start == null || start.time() == 0
        ? null
        : new PageQuery.Before(room, start.id(), messages);
  }

  private @Nullable OrderKey startOf(EventId room) {
    return storage.history().windows().get(room);
  }

  @Override
  public void fetched(PageQuery query, PageEnd end, boolean byKeeper) {
    if (query instanceof PageQuery.Members) return;
    wantedAt.remove(query);
    reports.add(() -> take(query, end, byKeeper));
  }

  @Override
  public void lacks(EventId room, int events) {
    behind.remove(room);
    if (events == 0 || !hasGap(room)) return;
    behind.add(room);
    GapFill gapFill = fillings.get(room);
    if (gapFill != null && events >= SKIPPED_MIN) gapFill.doubt();
    Progress before = progress.getOrDefault(room, UNKNOWN);
    Progress now = new Progress(events, Math.max(events, before.missingAtFirst()));
    progress.put(room, now);
    if (now.step() != before.step() && gap(room) != null)
      reports.add(() -> storage.group().gaps.add(room));
  }

  @Override
  public void whole(EventId room, boolean byKeeper) {
    if (byKeeper) proofs.forEach(each -> each.proved(room));
    if (!hasGap(room) && reports.isEmpty()) return;
    reports.add(
        () -> {
          OrderKey start = startOf(room);
          if (start != null) fillingOf(room, start).claimWhole(byKeeper, behind.contains(room));
        });
  }

  private GapFill fillingOf(EventId room, OrderKey start) {
    GapFill gapFill = fillings.computeIfAbsent(room, id -> new GapFill(storage, clock, id, start));
    gapFill.look();
    return gapFill;
  }

  private void take(PageQuery query, PageEnd end, boolean byKeeper) {
    EventId room = query.room();
    if (query instanceof PageQuery.LastOf) {
      if (byKeeper) proofs.forEach(each -> each.fetched(query));
      return;
    }
    OrderKey start = startOf(room);
    if (!isInRoom(end.start(), room)) return;
    if (query instanceof PageQuery.Newest) storage.history().doubtLinksOf(room, end.waiting());
    if (start != null && query instanceof PageQuery.Before before) {
      GapFill gapFill = fillingOf(room, start);
      if (byKeeper) gapFill.searchedBefore(before.event());
      if (!before.event().equals(start.id())) return;
    }
    boolean widens = start != null && end.start().compareTo(start) < 0;
    if (!widens) {
      if (!(query instanceof PageQuery.Newest) || skipped(room, start, end) < SKIPPED_MIN) return;
      proofs.forEach(each -> each.forget(room));
      fillings.remove(room);
    }
    GapFill gapFill = fillingOf(room, end.start());
    // A member doubts itself for a while after meeting anyone who lacks much, such as this node.
    boolean isBelieved = byKeeper || end.holder() == PageEnd.Holder.MEMBER;
    if (isBelieved && talkAfter(query) >= end.laterTalk() - IN_FLIGHT_MAX) gapFill.vouch(end);
    if (widens) gapFill.reachFor(end.start());
    else gapFill.open(end);
  }

  /** No honest holder could go on from a made-up place. */
  private boolean isInRoom(OrderKey key, EventId room) {
    if (storage.history().placed(room) == null) return false;
    if (key.equals(new OrderKey(0, room))) return true;
    Placed placed = storage.history().placed(key.id());
    if (placed != null) return placed.room().equals(room) && placed.time() == key.time();
    return storage.store.events().held(key.id()) instanceof RoomEvent event
        && event.roomHint() == room.hint()
        && event.clock() + event.advance() == key.time();
  }

  /** At least so many messages are missing between the window's start, if any, and the page's. */
  private int skipped(EventId room, @Nullable OrderKey start, PageEnd end) {
    EventStore events = storage.store.events();
    Set<Integer> hints = new HashSet<>();
    if (start == null || end.beyondTime() > start.time()) hints.addAll(end.beyond());
    hints.removeIf(hint -> !events.heldWithHint(hint).isEmpty());
    // One for each author, since anyone can make up links.
    Set<UserId> authors = new HashSet<>();
    events.forEachWaiting(
        event -> {
          if (!(event instanceof RoomEvent talk) || talk.roomHint() != room.hint()) return;
          EventId link = talk.link();
          if (link == null || !events.heldWithHint(link.hint()).isEmpty()) return;
          long bound = talk.linkTimeBound();
          boolean isBetween =
              bound <= end.start().time() && (start == null || bound > start.time());
          if (isBetween && authors.add(talk.sender())) hints.add(link.hint());
        });
    return hints.size();
  }

  @Override
  public void write(boolean maySign) {
    if (reports.isEmpty() && notes.isEmpty()) return;
    List<Runnable> due = List.copyOf(reports);
    reports.clear();
    due.forEach(Runnable::run);
    fillings.values().forEach(GapFill::advance);
    fillings.values().forEach(GapFill::endGroup);
    for (EventId room : List.copyOf(fillings.keySet())) if (!hasGap(room)) noteClosed(room);
    if (!storage.group().gaps.isEmpty() || !storage.group().placed.isEmpty())
      notes.save(storage.history());
  }

  private void noteClosed(EventId room) {
    fillings.remove(room);
    progress.remove(room);
    proofs.forEach(each -> each.proved(room));
    storage.group().gaps.add(room);
  }

  @Override
  public long dueAt() {
    boolean isBusy = !reports.isEmpty() || fillings.values().stream().anyMatch(GapFill::isBusy);
    return isBusy ? clock.steadyMillis() : Timers.NEVER;
  }

  @Override
  public void reload() {
    fillings.clear();
    reports.clear();
  }
}
