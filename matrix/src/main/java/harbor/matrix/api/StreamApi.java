package harbor.matrix.api;

import static java.util.Objects.requireNonNull;

import harbor.matrix.feed.Streams;
import harbor.matrix.http.Call;
import harbor.matrix.http.ResponseStream;
import harbor.matrix.http.Routes;
import harbor.matrix.session.Session;
import harbor.matrix.session.Sessions;
import java.util.concurrent.CompletableFuture;

/** The live view of Harbor's app: one response that goes on. */
record StreamApi(Streams streams, Sessions sessions, BulkQueue bulk)
    implements Routes.StreamHandler {
  @Override
  public CompletableFuture<ResponseStream.Source> handle(Call call) {
    int asked = call.count("heartbeat", 0, Streams.HEARTBEAT_MILLIS_MAX);
    int heartbeatMillis = Math.max(asked, Streams.HEARTBEAT_MILLIS_MIN);
    boolean isCompact = "1".equals(call.query("compact"));
    String token = call.accessToken();
    return sessions
        .authenticate(token)
        .thenApply(
            session ->
                new ResponseStream.Source(
                    isCompact ? "application/vnd.harbor.stream" : "application/x-ndjson",
                    body ->
                        streams.open(
                            call,
                            session,
                            requireNonNull(token),
                            heartbeatMillis,
                            isCompact,
                            turnOf(session),
                            body)));
  }

  private CompletableFuture<?> turnOf(Session session) {
    return sessions.isGuest(session)
        ? bulk.awaitTurnPatiently(session.device().enrolment().badge())
        : CompletableFuture.completedFuture(true);
  }
}
