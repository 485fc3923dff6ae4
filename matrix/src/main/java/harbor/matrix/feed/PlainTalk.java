package harbor.matrix.feed;

import harbor.matrix.account.PushEvaluator;
import harbor.matrix.session.Reader;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.ReadCache;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.node.Status;
import harbor.node.time.Clock;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What lets a stock client's long poll be answered without the node's thread, as long as all its
 * news is plain talk. The node reads that once into each room's {@link TalkTail}, and leaves a
 * {@link SyncCursor} after each sync that it answers. Any other news ends the tail, or takes the
 * bookmark away, and the next sync is the node's again. {@link PlainSync} is the reader.
 *
 * <p>Only the node's thread writes, except where noted. It moves the {@link Present} last, so
 * whoever reads that first sees all that came before it.
 */
final class PlainTalk {
  private static final long SWEEP_GAP_MILLIS = 30_000;

  /** A client is back with its next poll within moments, so tails need not reach far. */
  private static final long POSITIONS_KEPT = Syncs.NEWS_KEPT / 2;

  private static final SyncQuery ANY_MEMBER =
      new SyncQuery(
          Reader.keyless(new UserId(Integer.MAX_VALUE)),
          "",
          null,
          SyncFilter.parse("{\"room\": {\"state\": {\"lazy_load_members\": true}}}"),
          false,
          ClientKind.STOCK);

  /**
   * @param token the feed's, at that position
   * @param statusPosition where the status last changed
   */
  record Present(long position, String token, long arrival, Status status, long statusPosition) {}

  private final Replica replica;
  private final ReadCache cache;
  private final Feed feed;
  private final UnreadCounter unread;
  private final Map<UserId, SyncCursor> bookmarks = new ConcurrentHashMap<>();
  private final Map<EventId, TalkTail> tails = new ConcurrentHashMap<>();
  private volatile Present present;
  private long sweepAt = Clock.SYSTEM.steadyMillis() + SWEEP_GAP_MILLIS;

  PlainTalk(Replica replica, ReadCache cache, Feed feed, UnreadCounter unread) {
    this.replica = replica;
    this.cache = cache;
    this.feed = feed;
    this.unread = unread;
    present = now(replica.status(), -1);
  }

  // Any thread may call these four.

  Present present() {
    return present;
  }

  @Nullable SyncCursor bookmarkOf(UserId user) {
    return bookmarks.get(user);
  }

  @Nullable TalkTail tailOf(EventId room) {
    return tails.get(room);
  }

  /** It stays away if it has been taken meanwhile. */
  void move(UserId user, SyncCursor from, SyncCursor to) {
    bookmarks.replace(user, from, to);
  }

  boolean isIdle() {
    return bookmarks.isEmpty();
  }

  /** For a user whose sync, with this next token, has just been read. */
  void leaveBookmark(UserId user, String next, List<EventId> rooms) {
    for (EventId room : rooms) tails.putIfAbsent(room, TalkTail.emptyAt(feed.end()));
    present = now(present.status(), present.statusPosition());
    Set<EventId> followed = new HashSet<>(rooms);
    followed.removeIf(room -> !viewOf(room, user).isOnlyFollowed());
    bookmarks.put(
        user, new SyncCursor(next, feed.end(), rooms, followed, unread.snapshot(user, rooms)));
  }

  /** What was counted elsewhere need not be counted again. */
  void takeBookmark(UserId user) {
    SyncCursor last = bookmarks.remove(user);
    if (last != null) unread.adopt(user, last.unread(), last.position());
  }

  /** No copy of an erased text may stay. */
  void forget(EventId room) {
    tails.remove(room);
  }

  void publish(Set<EventId> touched, Status status, long statusPosition) {
    if (isIdle()) tails.clear();
    for (EventId room : touched) {
      TalkTail tail = tails.get(room);
      if (tail != null && !replica.readers().run(() -> tails.put(room, extend(room, tail))))
        tails.remove(room);
    }
    present = now(status, statusPosition);
  }

  private Present now(Status status, long statusPosition) {
    return new Present(
        feed.end(), feed.token(), replica.arrivals().latestArrival(), status, statusPosition);
  }

  private RoomView viewOf(EventId room, UserId user) {
    return cache.view(replica, Objects.requireNonNull(replica.room(room)), Reader.keyless(user));
  }

  private TalkTail extend(EventId room, TalkTail tail) {
    RoomView view = viewOf(room, ANY_MEMBER.user()).asAnyMember();
    RoomBatch news = readIfPlain(view);
    if (news == null) return TalkTail.emptyAt(feed.end());

    List<PushEvaluator.Facts> facts = new ArrayList<>();
    int weightBytes = 0;
    for (ClientEvent line : news.timeline()) {
      takeBookmark(line.placed().roomEvent().sender());
      facts.add(unread.factsOf(line.entry(), view, ""));
      weightBytes += line.weightBytes();
    }
    return tail.with(new TalkTail.Part(feed.end(), news, facts, weightBytes))
        .from(feed.end() - POSITIONS_KEPT);
  }

  private @Nullable RoomBatch readIfPlain(RoomView view) {
    Room room = view.room();
    if (room.isSealed() || !view.heroes().isEmpty()) return null;
    for (FeedItem item : feed.about(FeedItem.PEOPLE, present.position()))
      if (room.member(((FeedItem.Personal) item).user()) != null) return null;

    RoomReader reader = new RoomReader(view, ANY_MEMBER, new TimelineBudget(1));
    List<FeedItem> items = feed.about(room.id(), present.position());
    for (FeedItem item : items) {
      if (!(item instanceof FeedItem.Touched news) || news.before() != null) return null;
      Placed placed = view.entry(news.id()).placed();
      if (placed.threadRoot() != null
          || (placed.kind() != Kind.MESSAGE && placed.kind() != Kind.REACTION)) return null;
      reader.note(news);
    }

    RoomBatch news = reader.changes();
    List<ClientEvent> lines = news.timeline();
    boolean isPlain =
        !lines.isEmpty()
            && lines.size() == items.size()
            && !news.limited()
            && news.missing() == null
            && lines.stream()
                .noneMatch(
                    line ->
                        line.thread() != null
                            || line.isRestored()
                            || line.entry().isUnwitnessed()
                            || line.entry().foldedEdit() != null
                            || line.entry().redaction() != null);
    return isPlain && !LateLines.areIn(news, view) ? news : null;
  }

  /**
   * Now and then, forgets the clients that are not waiting, and the rooms that only they were in.
   */
  void sweep(Predicate<UserId> isWaiting, long nowMillis) {
    if (nowMillis < sweepAt) return;
    sweepAt = nowMillis + SWEEP_GAP_MILLIS;

    Set<EventId> wanted = new HashSet<>();
    bookmarks.forEach(
        (user, syncCursor) -> {
          if (isWaiting.test(user)) wanted.addAll(syncCursor.rooms());
          else takeBookmark(user);
        });
    tails.keySet().retainAll(wanted);
    tails.replaceAll((room, tail) -> tail.from(feed.end() - POSITIONS_KEPT));
  }
}
