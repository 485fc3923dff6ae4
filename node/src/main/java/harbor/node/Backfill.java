package harbor.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.room.window.Paging;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Moves each room's window as sync fetches pages, and tells sync what users are waiting for. */
public final class Backfill implements Paging, Duty {
  /** A shorter gap is filled in order. */
  private static final int SKIPPED_MIN = 20;

  /** About what a look at every name of a large venue costs. */
  private static final int SEARCH_READS = 200;

  /** As many as the app asks for at a time. */
  private static final int SCROLL_MESSAGES = 50;

  /** A client that still waits, or still has the room open, says so again within this time. */
  private static final long INTEREST_MILLIS = 60_000;

  /** Listeners hear of progress in this many steps. */
  private static final int PROGRESS_STEPS = 50;

  /** How long a gap that is said to be filled stays open for links that are still missing. */
  private static final long DOUBT_MILLIS = 60_000;

  /** The same, if whoever said so holds a few events more, which a jam may be holding up. */
  private static final long LONG_DOUBT_MILLIS = 600_000;

  private static final long RETRY_MILLIS = 10_000;

  private record Closing(long since, long triedAt, long dueAt) {}

  private record Progress(int missing, int missingAtFirst) {
    long step() {
      return (long) PROGRESS_STEPS * missing / Math.max(1, missingAtFirst);
    }
  }

  private static final Progress UNKNOWN = new Progress(0, 0);

  private final Archive archive;
  private final Clock clock;
  private final WindowNotes notes;
  private final BlindCuts blindCuts;
  private Function<String, List<UserId>> directory = term -> List.of();

  /** What sync has reported since the last commit. */
  private final List<Runnable> reports = new ArrayList<>();

  private final Map<EventId, Closing> closings = new LinkedHashMap<>();

  /**
   * Where users are told that a new window starts, while talk that waited for it is being placed.
   */
  private final Map<EventId, OrderKey> provisionalStarts = new LinkedHashMap<>();

  private final Set<EventId> behind = new HashSet<>();
  private final Map<EventId, Progress> progress = new HashMap<>();
  private final Map<PageQuery, Long> wantedAt = new LinkedHashMap<>();
  private final Map<EventId, Long> openAt = new HashMap<>();

  Backfill(Archive archive, WindowNotes notes, Clock clock) {
    this.archive = archive;
    this.notes = notes;
    this.clock = clock;
    blindCuts = new BlindCuts(clock, this::want);
  }

  /** Null if all the room's talk is here, as far as this node knows. */
  public @Nullable Gap gap(EventId room) {
    OrderKey start = startOf(room);
    if (start == null || start.time() == 0) return null;
    Progress known = progress.getOrDefault(room, UNKNOWN);
    return new Gap(
        provisionalStarts.getOrDefault(room, start), known.missing(), known.missingAtFirst());
  }

  /** A user has the room on the screen. */
  public void shown(EventId room) {
    if (archive.history().placed(room) != null) openAt.put(room, clock.steadyMillis());
  }

  /**
   * Sets how this node finds the few people that it names to another which is looking for someone.
   */
  public void findPeopleBy(Function<String, List<UserId>> directory) {
    this.directory = directory;
  }

  /**
   * A user is looking for someone. A phone in a large venue holds only the people whom it has met.
   */
  public void seeks(String name) {
    if (archive.isHost
        || name.isBlank()
        || name.getBytes(UTF_8).length > PageQuery.Named.TERM_BYTES_MAX) return;
    wantedAt.keySet().removeIf(each -> each instanceof PageQuery.Named);
    want(new PageQuery.Named(name));
  }

  /** A user has come to the room's gap, and waits for the next page of it. */
  public void reachedGap(EventId room) {
    PageQuery next = next(room, SCROLL_MESSAGES);
    if (next != null) want(next);
  }

  /** Refuses the request if it would withdraw talk unseen, and asks for that talk. */
  void check(Request request) throws Refused {
    blindCuts.check(request, archive.history());
  }

  /** A join may be held for a while, and its room need not wait for that. */
  void anticipate(Request request) {
    if (archive.isHost) return;
    if (request.action() instanceof Action.Join)
      want(PageQuery.newest(request.room(), SCROLL_MESSAGES));
  }

  private void want(PageQuery query) {
    shown(query.room());
    wantedAt.put(query, clock.steadyMillis());
  }

  @Override
  public List<PageQuery> wanted() {
    if (wantedAt.isEmpty()) return List.of();
    wantedAt.entrySet().removeIf(each -> hasLapsed(each.getValue()) || !isOfUse(each.getKey()));
    return List.copyOf(wantedAt.keySet());
  }

  private boolean isOfUse(PageQuery query) {
    if (query instanceof PageQuery.Newest) return !hasGap(query.room());
    if (query instanceof PageQuery.Named) return true;
    return query instanceof PageQuery.LastOf
        ? hasGap(query.room())
        : query.equals(next(query.room(), SCROLL_MESSAGES));
  }

  @Override
  public boolean isOpen(EventId room) {
    Long at = openAt.get(room);
    return at != null && !hasLapsed(at);
  }

  private boolean hasLapsed(long since) {
    return clock.steadyMillis() - since > INTEREST_MILLIS;
  }

  @Override
  public @Nullable Page page(PageQuery query) {
    if (query instanceof PageQuery.Named named) {
      List<Event> events = archive.history().introductionsOf(directory.apply(named.term()));
      // Only a host can tell that there is nobody of that name.
      if (events.isEmpty() && !archive.isHost) return null;
      return new Page(events, PageEnd.at(new OrderKey(0, EventId.VENUE)), SEARCH_READS);
    }
    return archive.history().page(query);
  }

  @Override
  public boolean hasGap(EventId room) {
    return startOf(room) != null;
  }

  @Override
  public @Nullable PageQuery next(EventId room, int messages) {
    OrderKey start = startOf(room);
    return start == null || start.time() == 0
        ? null
        : new PageQuery.Before(room, start.id(), messages);
  }

  private @Nullable OrderKey startOf(EventId room) {
    return archive.history().windows().get(room);
  }

  @Override
  public void fetched(PageQuery query, PageEnd end) {
    wantedAt.remove(query);
    reports.add(() -> take(query, end));
  }

  @Override
  public void lacks(EventId room, int events) {
    behind.remove(room);
    if (events == 0 || !hasGap(room)) return;
    behind.add(room);
    if (events >= SKIPPED_MIN) closings.remove(room);
    Progress before = progress.getOrDefault(room, UNKNOWN);
    Progress now = new Progress(events, Math.max(events, before.missingAtFirst()));
    progress.put(room, now);
    if (now.step() != before.step() && gap(room) != null)
      reports.add(() -> archive.group().gaps.add(room));
  }

  @Override
  public void whole(EventId room) {
    if (hasGap(room) || !reports.isEmpty()) reports.add(() -> beginClosing(room));
  }

  private void take(PageQuery query, PageEnd end) {
    EventId room = query.room();
    if (query instanceof PageQuery.LastOf) {
      blindCuts.fetched(query);
      return;
    }
    OrderKey start = startOf(room);
    if (!isInRoom(end.start(), room)) return;
    if (query instanceof PageQuery.Newest) archive.history().doubtLinksOf(room, end.waiting());
    if (start != null && end.start().compareTo(start) < 0) {
      if (!(query instanceof PageQuery.Before before) || before.event().equals(start.id()))
        move(room, end.start());
    } else if (query instanceof PageQuery.Newest && skipped(room, start, end) >= SKIPPED_MIN) {
      blindCuts.forget(room);
      move(room, end.start());
      noteProvisionalStart(room, end.start());
    }
  }

  private void noteProvisionalStart(EventId room, OrderKey start) {
    provisionalStarts.remove(room);
    if (!archive.history().hasBacklog()) return;
    for (Placed last : archive.store.events().pageBefore(room, null, 1))
      if (last.key().compareTo(start) > 0) provisionalStarts.put(room, last.key());
  }

  /** No honest holder could go on from a made-up place. */
  private boolean isInRoom(OrderKey key, EventId room) {
    if (archive.history().placed(room) == null) return false;
    if (key.equals(new OrderKey(0, room))) return true;
    Placed placed = archive.history().placed(key.id());
    if (placed != null) return placed.room().equals(room) && placed.time() == key.time();
    return archive.store.events().held(key.id()) instanceof RoomEvent event
        && event.roomHint() == room.hint()
        && event.clock() + event.advance() == key.time();
  }

  /** At least so many messages are missing between the window's start, if any, and the page's. */
  private int skipped(EventId room, @Nullable OrderKey start, PageEnd end) {
    EventStore events = archive.store.events();
    Set<Integer> hints = new HashSet<>();
    if (start == null || end.beyondTime() > start.time()) hints.addAll(end.beyond());
    hints.removeIf(hint -> !events.placedWithHint(hint).isEmpty());
    // One for each author, since anyone can make up links.
    Set<UserId> authors = new HashSet<>();
    events.forEachWaiting(
        event -> {
          if (!(event instanceof RoomEvent talk) || talk.roomHint() != room.hint()) return;
          EventId link = talk.link();
          if (link == null || !events.heldWithHint(link.hint()).isEmpty()) return;
          boolean isBefore = talk.linkTimeBound() <= end.start().time();
          if (isBefore && authors.add(talk.sender())) hints.add(link.hint());
        });
    return hints.size();
  }

  private void move(EventId room, OrderKey start) {
    closings.remove(room);
    archive.history().moveWindow(room, start);
    archive.group().gaps.add(room);
  }

  /** Missing links speak against a peer's word, so they are given time to come from another. */
  private void beginClosing(EventId room) {
    if (!hasGap(room)) return;
    long now = clock.steadyMillis();
    Closing before = closings.get(room);
    if (before != null && now - before.triedAt() < RETRY_MILLIS) return;
    long since = before == null ? now : before.since();
    long doubt = behind.contains(room) ? LONG_DOUBT_MILLIS : DOUBT_MILLIS;
    closings.put(room, new Closing(since, now, since + doubt));
    archive.history().closeGapIfLinked(room);
  }

  /** Returns whether the gap is closed. */
  private boolean finishClosing(EventId room, Closing closing) {
    if (hasGap(room) && clock.steadyMillis() < closing.dueAt()) return false;
    if (hasGap(room)) archive.history().closeGap(room);
    progress.remove(room);
    blindCuts.forget(room);
    archive.group().gaps.add(room);
    return true;
  }

  @Override
  public void write(boolean maySign) {
    if (!provisionalStarts.isEmpty() && !archive.history().hasBacklog()) {
      archive.group().gaps.addAll(provisionalStarts.keySet());
      provisionalStarts.clear();
    }
    if (reports.isEmpty() && notes.isEmpty()) return;
    for (Placed placed : archive.group().placed) {
      OrderKey start = startOf(placed.room());
      if (start != null && placed.key().compareTo(start) < 0) closings.remove(placed.room());
    }
    List<Runnable> due = List.copyOf(reports);
    reports.clear();
    due.forEach(Runnable::run);
    closings.entrySet().removeIf(each -> finishClosing(each.getKey(), each.getValue()));
    if (!archive.group().gaps.isEmpty() || !archive.group().placed.isEmpty())
      notes.save(archive.history());
  }

  @Override
  public long dueAt() {
    long dueAt = reports.isEmpty() ? Timers.NEVER : clock.steadyMillis();
    for (Closing closing : closings.values()) dueAt = Math.min(dueAt, closing.dueAt());
    return dueAt;
  }

  @Override
  public void reload() {
    reports.clear();
  }
}
