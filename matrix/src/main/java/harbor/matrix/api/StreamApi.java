package harbor.matrix.api;

import static java.util.Objects.requireNonNull;

import harbor.matrix.feed.Streams;
import harbor.matrix.http.Call;
import harbor.matrix.http.ResponseStream;
import harbor.matrix.http.Routes;
import harbor.matrix.session.Sessions;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The live view of Harbor's app: one response that goes on. */
record StreamApi(Streams streams, Sessions sessions) implements Routes.StreamHandler {
  @Override
  public CompletableFuture<Consumer<ResponseStream>> handle(Call call) {
    int asked = call.count("heartbeat", 0, Streams.HEARTBEAT_MILLIS_MAX);
    int heartbeatMillis = Math.max(asked, Streams.HEARTBEAT_MILLIS_MIN);
    String token = call.accessToken();
    return sessions
        .authenticate(token)
        .thenApply(
            session ->
                responseStream ->
                    streams.open(
                        call, session, requireNonNull(token), heartbeatMillis, responseStream));
  }
}
