package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.account.IgnoreList;
import harbor.matrix.feed.FairScheduler;
import harbor.matrix.feed.ReadThrottle;
import harbor.matrix.feed.Streams;
import harbor.matrix.feed.Syncs;
import harbor.matrix.feed.stock.Workarounds;
import harbor.matrix.http.Call;
import harbor.matrix.http.Document;
import harbor.matrix.http.Routes;
import harbor.matrix.session.AccountData;
import harbor.matrix.session.BadgeSignIn;
import harbor.matrix.session.Session;
import harbor.matrix.session.Sessions;
import harbor.matrix.stage.Stages;
import harbor.matrix.view.ReadCache;
import harbor.node.Node;
import harbor.node.commit.Request;
import harbor.node.media.Media;
import harbor.node.signing.Answer;
import harbor.node.time.Clock;
import harbor.room.event.RoomEvent;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The table of endpoints. None is reached without a session, but for those added as open. */
public final class Api {
  private static final String CLIENT = "/_matrix/client";
  static final String EXTENSIONS = CLIENT + "/unstable/chat.harbor";
  private static final List<String> VERSIONS = List.of("/r0", "/v3");

  interface Endpoint {
    CompletableFuture<JsonNode> answer(Exchange exchange);
  }

  /** What waits in the {@link BulkQueue}, beside sign-ins and the first syncs of streams. */
  private static final Set<String> BULK =
      Set.of(
          "/join/:room",
          "/rooms/:room/join",
          "/rooms/:room/messages",
          "/rooms/:room/members",
          "/rooms/:room/joined_members",
          "/publicRooms",
          "/search",
          ShowingsApi.SHOWN,
          "/user_directory/search");

  private final Routes routes;
  private final BulkQueue bulk;
  private final InFlightLimit inFlight = new InFlightLimit(Runtime.getRuntime().maxMemory());
  private final InFlightLimit uploads = InFlightLimit.ofUploads(Runtime.getRuntime().maxMemory());
  private final ReadQueue reads;
  private final Sessions sessions;
  private final SigningApi signing;
  private final KeyGranter granter;
  private final @Nullable SendLimits limits;

  private Api(
      Routes routes,
      BulkQueue bulk,
      ReadQueue reads,
      Sessions sessions,
      KeyGranter granter,
      @Nullable SendLimits limits) {
    this.limits = limits;
    this.routes = routes;
    this.bulk = bulk;
    this.reads = reads;
    this.granter = granter;
    this.sessions = sessions;
    this.signing = new SigningApi(reads.node);
  }

  public static Routes routes(
      Node node,
      @Nullable Media media,
      Sessions sessions,
      AccountData accountData,
      @Nullable Clock limitsClock,
      FairScheduler.Timer timer) {
    ReadCache cache = ReadCache.of(node, IgnoreList::of);
    ReadThrottle throttle = new ReadThrottle(sessions::userCount);
    Routes routes = new Routes();
    Syncs syncs = new Syncs(node, cache, new Workarounds(cache), throttle, timer);
    Streams streams =
        new Streams(node, syncs, new Streams.Host(sessions, routes::describeHost), throttle, timer);
    LongSupplier nodeDelay = LoadShedder.delayOf(node);
    LongSupplier delay =
        () -> Math.max(nodeDelay.getAsLong(), Math.max(syncs.delayMillis(), streams.delayMillis()));
    BulkQueue bulk = BulkQueue.before(node, delay, timer);
    Api api =
        new Api(
            routes,
            bulk,
            new ReadQueue(node, cache, throttle, timer),
            sessions,
            new KeyGranter(node, timer),
            limitsClock == null ? null : new SendLimits(node, limitsClock));
    api.routes.add("GET", CLIENT + "/versions", call -> completedFuture(ServerApi.versions()));
    ServerApi.addTo(api);
    new LoginApi(sessions, new BadgeSignIn(node, sessions, bulk::awaitTurn)).addTo(api);
    api.signing.addTo(api);
    new SyncApi(syncs, sessions).addTo(api);
    routes.addStream(EXTENSIONS + "/sync", new StreamApi(streams, sessions, bulk));
    new AccountApi(accountData, syncs, BulkQueue.before(node, delay, timer)).addTo(api);
    KeysApi.addTo(api);
    SealingApi.addTo(api, api.signing.cursors);
    UserDirectoryApi.addTo(api);
    ProfileApi.addTo(api);
    new ProgrammeApi().addTo(api);
    ErasureApi.addTo(api);
    MobileDataApi.addTo(api);
    ReportApi.addTo(api);
    new DirectoryApi(timer).addTo(api);
    WarmUp.begin(node, cache);
    CreationApi.addTo(api);
    StateChanges changes = new StateChanges();
    new MembershipApi(changes).addTo(api);
    GapApi gaps = new GapApi(timer);
    gaps.addTo(api);
    Stages stages = new Stages(node);
    TimelineApi.addTo(api, media, syncs, gaps, stages, new LoadShedder(delay, Clock.SYSTEM));
    new RelationsApi(syncs).addTo(api);
    new StateApi(changes, syncs).addTo(api);
    new RestoreApi(node).addTo(api);
    new SearchApi().addTo(api);
    AlertsApi.addTo(api, node);
    ShowingsApi.addTo(api);
    StageApi.addTo(api, stages);
    new ScreenApi(node, cache, stages, routes::describeHost).addTo(api);
    if (media != null) new MediaApi(media).addTo(api);
    return api.routes;
  }

  void add(String method, String path, Endpoint endpoint) {
    addOpen(method, path, authenticated(afterTalkIfBulk(path, endpoint)));
  }

  /** For what counts against an attendee's limits. */
  Endpoint limited(SendLimits.Deed deed, Endpoint endpoint) {
    return limited(deed, 1, endpoint);
  }

  Endpoint limited(SendLimits.Deed deed, int count, Endpoint endpoint) {
    if (limits == null || count == 0) return endpoint;
    return exchange -> limits.within(deed, count, exchange, () -> endpoint.answer(exchange));
  }

  private Endpoint afterTalkIfBulk(String path, Endpoint endpoint) {
    if (!BULK.contains(path)) return endpoint;
    return exchange -> {
      if (!sessions.isGuest(exchange.session())) return endpoint.answer(exchange);
      return bulk.awaitTurn(exchange.session().device().enrolment().badge())
          .thenComposeAsync(turn -> endpoint.answer(exchange), exchange.call().loop());
    };
  }

  void addOpen(String method, String path, Routes.Handler handler) {
    for (String version : VERSIONS)
      routes.add(method, CLIENT + version + path, translated(handler));
  }

  /** For the endpoints that came after Matrix began to give each its own version. */
  void addV1(String method, String path, Endpoint endpoint) {
    routes.add(method, CLIENT + "/v1" + path, translated(authenticated(endpoint)));
  }

  /** With the whole path. */
  void addAt(String method, String path, Endpoint endpoint) {
    routes.add(method, path, translated(authenticated(endpoint)));
  }

  /** With the whole path, for a body that is a file. It makes no event. */
  void addUpload(String method, String path, Endpoint endpoint) {
    routes.add(
        method,
        path,
        translated(
            call ->
                sessions
                    .authenticate(call.accessToken())
                    .thenComposeAsync(
                        session ->
                            uploads.run(
                                session.user(),
                                call.content().length,
                                () ->
                                    endpoint.answer(
                                        new Exchange(call, session, reads, this::signHere))),
                        call.loop())));
  }

  /** With the whole path, for an answer that is a file. */
  void addDownload(String path, Function<Exchange, CompletableFuture<Document>> endpoint) {
    addOpenDocument(
        path,
        call ->
            sessions
                .authenticate(call.accessToken())
                .thenComposeAsync(
                    session -> {
                      Exchange exchange = new Exchange(call, session, reads, this::signHere);
                      return sessions.isGuest(session)
                          ? inFlight.run(session.user(), 0, () -> endpoint.apply(exchange))
                          : endpoint.apply(exchange);
                    },
                    call.loop()));
  }

  void addOpenDocument(String path, Routes.DocumentHandler handler) {
    routes.addDocument(path, handler);
  }

  /** What Matrix does not have. */
  void addExtension(String method, String path, Endpoint endpoint) {
    addOpenExtension(method, path, authenticated(afterTalkIfBulk(path, endpoint)));
  }

  void addOpenExtension(String method, String path, Routes.Handler handler) {
    routes.add(method, EXTENSIONS + path, translated(handler));
  }

  private Routes.Handler authenticated(Endpoint endpoint) {
    return call ->
        sessions
            .authenticate(call.accessToken())
            .thenComposeAsync(
                session -> answer(endpoint, call, session.usedBy(call.userAgent())), call.loop());
  }

  private CompletableFuture<JsonNode> answer(Endpoint endpoint, Call call, Session session) {
    Function<Exchange.Submitter, CompletableFuture<JsonNode>> run =
        submitter -> endpoint.answer(new Exchange(call, session, reads, submitter));
    if (!sessions.isGuest(session)) return run.apply(this::signHere);
    if (!session.keyInBrowser()) granter.notice(session.user());
    return inFlight.run(
        session.user(),
        call.content().length,
        () -> session.keyInBrowser() ? signing.run(call, session, run) : run.apply(this::signHere));
  }

  private CompletableFuture<RoomEvent> signHere(Request request) {
    CompletableFuture<RoomEvent> made = new CompletableFuture<>();
    reads.node.tell(replica -> replica.submit(request, Answer.completing(made)));
    return made;
  }

  private static Routes.Handler translated(Routes.Handler handler) {
    return call ->
        handler
            .handle(call)
            .exceptionally(
                failure -> {
                  throw new CompletionException(Refusals.translate(failure));
                });
  }
}
