package harbor.matrix.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import harbor.matrix.http.MatrixError;
import harbor.matrix.session.AccountData;
import harbor.matrix.view.Page;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.ReadCache;
import harbor.matrix.view.RoomView;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.Entry;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.identity.UserId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers syncs, at once or when there is news. Any thread may call it. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the client through the answer.
public final class Syncs {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /**
   * Some 80 s of a keynote on a phone, and of a burst on a large server. A client that stays away
   * for longer reads the history again.
   */
  public static final int NEWS_KEPT = 8_192;

  private static final int NEWS_KEPT_BY_LARGE_SERVERS = 32 * NEWS_KEPT;
  private static final boolean IS_LARGE = HEAP_BYTES >= 1L << 30;

  /**
   * When a host comes back, or a large room's state changes, every guest who does not load members
   * lazily is owed a megabyte. All at once, those would fill its memory and keep its thread from
   * the mesh. Too few, and its threads would spend their time waking one another.
   */
  public static final int AT_ONCE = 16;

  /** News without the members is a kilobyte or two, and a turn of the node may wait for a disk. */
  static final int SMALL_AT_ONCE = IS_LARGE ? 256 : 64;

  /** A stream's first line has no members. A busy node has only some 30 turns in a second. */
  static final int STREAMS_AT_ONCE = IS_LARGE ? SMALL_AT_ONCE : AT_ONCE;

  // Apart, so that a crowd at the door keeps no news from those inside.
  private final FairScheduler arrivals;
  private final FairScheduler followers;
  private final FairScheduler lazyFollowers;

  private final Node node;
  private final ReadThrottle throttle;
  private final StockClients stock;
  private final CompletableFuture<SyncNotifier> notifier;
  private final Map<ScheduledExecutorService, SlicedQueue> plainReads = new ConcurrentHashMap<>();

  public Syncs(
      Node node,
      ReadCache cache,
      StockClients stock,
      ReadThrottle throttle,
      FairScheduler.Timer timer) {
    this.stock = stock;
    this.throttle = throttle;
    this.arrivals = new FairScheduler(AT_ONCE, Clock.SYSTEM, timer);
    this.followers = new FairScheduler(AT_ONCE, Clock.SYSTEM, timer);
    this.lazyFollowers = new FairScheduler(SMALL_AT_ONCE, Clock.SYSTEM, timer);
    this.node = node;
    this.notifier =
        node.ask(
            replica -> {
              int kept = IS_LARGE ? NEWS_KEPT_BY_LARGE_SERVERS : NEWS_KEPT;
              SyncNotifier opened = new SyncNotifier(replica, cache, kept);
              replica.listen(opened);
              node.watch(opened::watchStatus);
              return opened;
            });
  }

  /**
   * @param timeout completes when the client wants an answer, news or not
   * @param writing makes the answer, on the {@code writer}
   * @param reader reads and writes an answer that needs no node, one at a time
   * @return the answer. Complete it if the client has gone, and none is worked out
   */
  public CompletableFuture<byte[]> sync(
      SyncQuery query,
      CompletableFuture<?> timeout,
      Function<Batch, byte[]> writing,
      Executor writer,
      Executor reader) {
    LongPoll poll = new LongPoll(query, timeout, writing, writer, reader);
    if (!timeout.isDone()) timeout.thenRun(poll);
    poll.run();
    return poll.answer;
  }

  /** The reader for the syncs of one event loop. */
  public Executor readerOn(ScheduledExecutorService loop) {
    return plainReads.computeIfAbsent(loop, SlicedQueue::new);
  }

  CompletableFuture<SyncNotifier> notifier() {
    return notifier;
  }

  /** How long news is waiting for its readers' turns. */
  public long delayMillis() {
    long millis = Math.max(followers.delayMillis(), lazyFollowers.delayMillis());
    for (SlicedQueue each : plainReads.values()) millis = Math.max(millis, each.delayMillis());
    return millis;
  }

  /** The longest that the sync should wait: a stock client may be due to read a room again. */
  public long maxWaitMillis(SyncQuery query) {
    return query.isStock() ? stock.maxWaitMillis(query) : Long.MAX_VALUE;
  }

  /** Notes that a client has asked for the page of a room's history before a token. */
  public void noteScrolling(String client, EventId room, String from) {
    if (!Feed.isToken(from)) stock.notePage(client, room, from);
  }

  /**
   * Whether it is a sync token for which the node no longer knows what came after. On the node's
   * thread.
   */
  public boolean hasExpired(String token) {
    return Feed.isToken(token) && !notifier.join().knows(token);
  }

  /** A reading between two tokens of either kind. On the node's thread. */
  public Page.Query pageQuery(
      RoomView view, boolean backwards, @Nullable String from, @Nullable String to, int limit) {
    return new Page.Query(
        backwards,
        from == null ? null : place(from, view, backwards),
        to == null ? null : place(to, view, !backwards),
        limit,
        Page.BYTES_MAX);
  }

  /**
   * The place in a room that a page token or a sync token stands for. On the node's thread.
   *
   * <p>A sync token is a moment. Where an event has come late since, no one place divides what came
   * before it from what came after, so the place is chosen to leave out nothing that is wanted. All
   * that came before an expired token lies before the room's end.
   *
   * @param earlierWanted whether the client wants what came before the token, or what came after
   */
  public OrderKey place(String token, RoomView view, boolean earlierWanted) {
    if (!Feed.isToken(token)) return PageTokens.parseToken(token);
    Set<EventId> appeared = notifier.join().appearedSince(token, view.room().id());
    if (appeared == null && earlierWanted) return PageTokens.END;
    if (appeared == null)
      throw MatrixError.invalid("That sync token has expired. Use a newer one, or a prev_batch.");
    if (!earlierWanted && !appeared.isEmpty()) {
      return PageTokens.before(
          appeared.stream()
              .map(id -> view.entry(id).placed().key())
              .min(Comparator.naturalOrder())
              .get());
    }
    for (Entry entry : view.page(true, null, appeared.size() + 1)) {
      if (!appeared.contains(entry.placed().id())) return PageTokens.after(entry.placed().key());
    }
    return PageTokens.START;
  }

  /** Tells the user's clients of account data that has been stored. */
  public CompletableFuture<?> announce(UserId user, List<AccountData.Item> items) {
    return node.ask(
        replica -> {
          notifier.join().announce(user, items);
          return items;
        });
  }

  /** Between its runs it is an entry in a map: no thread, and no work. */
  private final class LongPoll implements Runnable {
    private final CompletableFuture<byte[]> answer = new CompletableFuture<>();
    private final CompletableFuture<?> timeout;
    private final Function<Batch, byte[]> writing;
    private final Executor writer;
    private final Executor reader;
    private final FairScheduler scheduler;

    /** One that does not wait must show all that was confirmed, which only the node knows. */
    private final boolean mayBePlain;

    private final UserId user;
    private final Set<EventId> uncounted = new HashSet<>();
    private final Map<EventId, Map<String, UnreadCounter.Counts>> unread = new HashMap<>();
    private final AtomicInteger turnsAtNode = new AtomicInteger();
    private SyncQuery query;
    private boolean found;

    LongPoll(
        SyncQuery query,
        CompletableFuture<?> timeout,
        Function<Batch, byte[]> writing,
        Executor writer,
        Executor reader) {
      this.query = query;
      this.user = query.user();
      this.timeout = timeout;
      this.writing = writing;
      this.writer = writer;
      this.reader = reader;
      this.mayBePlain = !timeout.isDone() && PlainSync.suits(query);
      if (query.since() == null || timeout.isDone()) this.scheduler = arrivals;
      else this.scheduler = query.filter().lazyMembers() ? lazyFollowers : followers;
    }

    @Override
    public void run() {
      if (!mayBePlain) {
        askNode();
        return;
      }

      notifier
          .thenAcceptAsync(this::readPlainly, reader)
          .whenComplete((done, failure) -> failIf(failure));
    }

    /** It needs no turn, since a user has one bookmark, which serves one poll for each change. */
    private void readPlainly(SyncNotifier news) {
      // While the node may be at work on this poll, only its turns keep two readings apart.
      while (turnsAtNode.get() == 0) {
        news.forget(this);
        if (found || answer.isDone()) return;
        PlainSync sync = maxWaitMillis(query) > 0 ? news.readPlainly(query) : null;
        if (sync == null) break;

        found = !sync.isEmpty() || timeout.isDone();
        if (found) {
          stock.notePlainSync(query);
          answer.complete(writing.apply(sync.answer()));
        }
        if (found || news.awaitMoreThan(sync, user, this)) return;
      }
      askNode();
    }

    private void askNode() {
      turnsAtNode.incrementAndGet();
      // The node answers questions in order, so the notifier is there by then.
      scheduler.take(
          user,
          () ->
              node.<@Nullable Batch>ask(replica -> look(replica, notifier.join()))
                  .thenCompose(batch -> batch == null ? completedFuture(0L) : finish(batch))
                  .whenComplete(
                      (restMillis, failure) -> {
                        turnsAtNode.decrementAndGet();
                        failIf(failure);
                      }));
    }

    private void failIf(@Nullable Throwable failure) {
      if (failure != null) answer.completeExceptionally(failure);
    }

    /** The rooms that are left are counted in further turns, with others' work between them. */
    private CompletableFuture<Long> finish(Batch batch) {
      if (uncounted.isEmpty() || answer.isDone())
        return supplyAsync(() -> write(batch.withUnread(unread)), writer);
      return node.ask(replica -> notifier.join().countSome(uncounted, query))
          .thenCompose(
              counts -> {
                unread.putAll(counts);
                return finish(batch);
              });
    }

    /** Returns how long the user is to rest. */
    private long write(Batch batch) {
      byte[] bytes = writing.apply(batch);
      answer.complete(bytes);
      return throttle.afterNews(bytes.length);
    }

    /** Null if there is nothing to answer yet, or any more. */
    private @Nullable Batch look(Replica replica, SyncNotifier news) {
      news.forget(this);
      if (found || answer.isDone()) return null;
      Batch batch = news.read(query);
      if (query.isStock()) batch = stock.adapt(replica, query, batch);
      found = !batch.isEmpty() || timeout.isDone();
      // Harbor's app counts what is unread for itself.
      if (found && query.isStock()) {
        uncounted.addAll(news.roomsToCount(batch));
        unread.putAll(news.countSome(uncounted, query));
      }
      news.leaveBookmark(query, batch);
      if (found) return batch;
      query = query.from(batch.next());
      news.await(query.user(), this);
      return null;
    }
  }
}
