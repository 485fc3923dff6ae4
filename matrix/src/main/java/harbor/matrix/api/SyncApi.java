package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.feed.ClientKind;
import harbor.matrix.feed.SyncFilter;
import harbor.matrix.feed.SyncJson;
import harbor.matrix.feed.SyncQuery;
import harbor.matrix.feed.Syncs;
import harbor.matrix.http.Call;
import harbor.matrix.http.Json;
import harbor.matrix.session.Sessions;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The live view, and its filters. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the client through the answer.
final class SyncApi {
  private static final int TIMEOUT_MILLIS_MAX = 300_000;

  private static final int FILTERS_KEPT = 64;

  /** A crowd of clients uses a few filters, and sends one with every sync. */
  private final Map<String, SyncFilter> filters = new ConcurrentHashMap<>();

  private final Syncs syncs;
  private final Sessions sessions;
  private final SyncJson json = new SyncJson();

  SyncApi(Syncs syncs, Sessions sessions) {
    this.sessions = sessions;
    this.syncs = syncs;
  }

  void addTo(Api api) {
    api.add("GET", "/sync", this::sync);
    api.add("POST", "/user/:user/filter", SyncApi::makeFilter);
    api.add("GET", "/user/:user/filter/:filter", SyncApi::filter);
  }

  private CompletableFuture<JsonNode> sync(Exchange exchange) {
    Call call = exchange.call();
    SyncQuery query =
        new SyncQuery(
            exchange.session().reader(),
            exchange.session().scope(),
            call.query("since"),
            parsed(Objects.toString(call.query("filter"), "{}")),
            "true".equals(call.query("full_state")),
            clientKind(call));
    int askedMillis = query.fullState() ? 0 : call.count("timeout", 0, TIMEOUT_MILLIS_MAX);
    long timeoutMillis = Math.min(askedMillis, syncs.maxWaitMillis(query));
    CompletableFuture<Boolean> timeout = new CompletableFuture<>();
    Runnable giveUp = () -> timeout.complete(true);
    if (timeoutMillis == 0) giveUp.run();
    Future<?> timer = call.loop().schedule(giveUp, timeoutMillis, TimeUnit.MILLISECONDS);
    CompletableFuture<byte[]> answer =
        syncs.sync(
            query,
            timeout,
            batch -> json.write(batch, exchange.session()),
            call.loop(),
            syncs.readerOn(call.loop()));
    call.hungUp().thenRun(() -> answer.complete(new byte[0])).thenRun(giveUp);
    return answer
        .whenComplete((bytes, failure) -> timer.cancel(false))
        // The session may have ended while the poll waited.
        .thenCompose(
            bytes ->
                sessions.authenticate(call.accessToken()).thenApply(same -> Json.written(bytes)));
  }

  private SyncFilter parsed(String filter) {
    if (filters.size() > FILTERS_KEPT) filters.clear();
    return filters.computeIfAbsent(filter, SyncFilter::parse);
  }

  private static ClientKind clientKind(Call call) {
    if ("true".equals(call.query("chat.harbor.extensions"))) return ClientKind.HARBOR;
    return call.userAgent().startsWith("mtxclient") ? ClientKind.NHEKO : ClientKind.STOCK;
  }

  private static CompletableFuture<JsonNode> makeFilter(Exchange exchange) {
    exchange.requireOwnPath();
    return completedFuture(Json.object().put("filter_id", SyncFilter.idOf(exchange.call().body())));
  }

  private static CompletableFuture<JsonNode> filter(Exchange exchange) {
    exchange.requireOwnPath();
    return completedFuture(SyncFilter.withId(exchange.call().path("filter")).copy());
  }
}
