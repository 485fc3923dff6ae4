package harbor.matrix.feed;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.ResponseStream;
import harbor.matrix.session.Reader;
import harbor.matrix.session.Session;
import harbor.matrix.session.Sessions;
import harbor.matrix.view.ClientEvent;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pushes syncs to clients, as docs/client-api.md describes. A stream begins with a sync of its own,
 * and then follows the {@link Publisher}. Any thread may call it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure ends the stream.
public final class Streams {
  public static final int HEARTBEAT_MILLIS_MIN = 1_000;

  /** Under the minute after which proxies give up. */
  public static final int HEARTBEAT_MILLIS_MAX = 30_000;

  /** One more ends the user's oldest, which is most likely that of a page that has moved on. */
  public static final int PER_USER_MAX = 16;

  private static final Logger LOG = LoggerFactory.getLogger(Streams.class);

  /** The same for all, or they could not share their bytes. */
  private static final SyncFilter FILTER =
      SyncFilter.parse(
          """
          {"room": {"include_leave": true, "state": {"lazy_load_members": true},
                    "timeline": {"limit": 50}}}
          """);

  /** Whom the node serves, and what it says of itself. */
  public record Host(Sessions sessions, Supplier<JsonNode> description) {}

  private final Node node;
  private final CompletableFuture<SyncNotifier> notifier;
  private final Host host;
  private final ReadThrottle throttle;

  /** A herd that returns waits here, with heartbeats, and keeps no news from those inside. */
  private final FairScheduler arrivals;

  private final FairScheduler followers;
  private final SyncJson json = new SyncJson();
  private final Map<ScheduledExecutorService, Fanout> fanouts = new ConcurrentHashMap<>();
  private final Map<UserId, List<Subscriber>> byUser = new HashMap<>();

  public Streams(
      Node node, Syncs syncs, Host host, ReadThrottle throttle, FairScheduler.Timer timer) {
    this.node = node;
    this.notifier = syncs.notifier();
    this.host = host;
    this.throttle = throttle;
    this.arrivals = new FairScheduler(Syncs.STREAMS_AT_ONCE, Clock.SYSTEM, timer);
    this.followers = new FairScheduler(Syncs.SMALL_AT_ONCE, Clock.SYSTEM, timer);
    host.sessions().watch(user -> syncs.notifier().join().publisher().dismiss(user));
  }

  static SyncQuery query(Reader reader, @Nullable String since) {
    return new SyncQuery(reader, "", since, FILTER, false, ClientKind.STREAM);
  }

  /**
   * On the call's loop.
   *
   * @param token the session's
   * @param turn its first sync waits for this, which is cancelled if the client hangs up
   */
  public void open(
      Call call,
      Session session,
      String token,
      int heartbeatMillis,
      boolean isCompact,
      CompletableFuture<?> turn,
      ResponseStream responseStream) {
    Consumer<Replica> check = host.sessions().checkOf(token);
    Fanout fanout = fanouts.computeIfAbsent(call.loop(), loop -> new Fanout(loop, json, host));
    Subscriber subscriber =
        new Subscriber(
            session,
            isCompact,
            fanout,
            responseStream,
            heartbeatMillis,
            (behind, since) -> catchUp(followers, behind, since, check));
    enter(subscriber);
    subscriber.start();
    call.hungUp().thenRun(() -> leave(subscriber));
    call.hungUp().thenRun(() -> turn.cancel(false));
    String asked = call.query("since");
    // Only a browser that keeps its events can ask how far they have come during a break.
    String since =
        asked == null || session.keyInBrowser() ? asked : SyncToken.parse(asked).position();
    turn.thenRun(() -> catchUp(arrivals, subscriber, since, check));
  }

  /** How long news is waiting for its readers' turns. */
  public long delayMillis() {
    long delayMillis = followers.delayMillis();
    for (Fanout each : fanouts.values()) delayMillis = Math.max(delayMillis, each.delayMillis());
    return delayMillis;
  }

  private synchronized void enter(Subscriber subscriber) {
    List<Subscriber> open =
        byUser.computeIfAbsent(subscriber.session().user(), user -> new ArrayList<>(1));
    open.add(subscriber);
    if (open.size() <= PER_USER_MAX) return;
    Subscriber oldest = open.remove(0);
    oldest.fanout().loop().execute(oldest::end);
  }

  private synchronized void leave(Subscriber subscriber) {
    subscriber.noteHangUp();
    byUser.computeIfPresent(
        subscriber.session().user(),
        (user, open) -> open.remove(subscriber) && open.isEmpty() ? null : open);
    node.ask(replica -> notifier.join().publisher().remove(subscriber) != null);
  }

  /** Its turn lasts until the loop has put the answer into bytes, so that few are in memory. */
  private void catchUp(
      FairScheduler scheduler,
      Subscriber subscriber,
      @Nullable String since,
      Consumer<Replica> check) {
    scheduler.take(
        subscriber.session().user(),
        () ->
            node.ask(replica -> read(replica, subscriber, since, check))
                .handleAsync(
                    (weightBytes, failure) -> {
                      if (failure == null) return throttle.afterNews(weightBytes);
                      if (!(failure instanceof MatrixError))
                        LOG.error("A client's stream failed", failure);
                      subscriber.end();
                      return 0L;
                    },
                    subscriber.fanout().loop()));
  }

  /** Returns roughly the size of the answer. */
  private int read(
      Replica replica, Subscriber subscriber, @Nullable String since, Consumer<Replica> check) {
    if (subscriber.hasEnded()) return 0;
    check.accept(replica);
    SyncNotifier news = notifier.join();
    Batch batch = news.read(query(subscriber.session().reader(), since));
    news.subscribe(subscriber, batch);
    return batch.rooms().stream()
        .flatMap(room -> room.timeline().stream())
        .mapToInt(ClientEvent::weightBytes)
        .sum();
  }
}
