package harbor.assembly.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.Routes;
import harbor.matrix.session.Session;
import harbor.matrix.session.Sessions;
import harbor.matrix.view.Ids;
import harbor.node.monitor.Monitor;
import harbor.node.monitor.TimeSeries;
import harbor.room.event.Device;
import harbor.room.identity.Role;
import java.util.concurrent.CompletableFuture;

/** What the status page reads. It is for the node's operator and for organisers. */
public final class OverviewApi {
  private final Device own;
  private final Monitor monitor;
  private final Sessions sessions;

  public OverviewApi(Device own, Monitor monitor, Sessions sessions) {
    this.own = own;
    this.monitor = monitor;
    this.sessions = sessions;
  }

  public void addTo(Routes routes) {
    routes.add("GET", "/_matrix/client/unstable/chat.harbor/overview", this::overview);
  }

  private CompletableFuture<JsonNode> overview(Call call) {
    return sessions
        .authenticate(call.accessToken())
        .thenAccept(this::requireInCharge)
        .thenCompose(allowed -> new Health(monitor).reading(call))
        .thenApply(
            now ->
                OverviewJson.of(own.enrolment().badge(), monitor, now, spanOf(call))
                    .put("frames_sealed", own.frameKey() != null));
  }

  /** Any badge gets a session on a gateway, so having one proves nothing. */
  private void requireInCharge(Session session) {
    Device device = session.device();
    if (device.equals(own) || device.enrolment().badge().role() == Role.ORGANISER) return;
    throw MatrixError.forbidden("This is for organisers, and for whoever runs this node.");
  }

  private static TimeSeries.Span spanOf(Call call) {
    String word = call.query("span");
    if (word == null) return TimeSeries.Span.QUARTER_HOUR;
    for (TimeSeries.Span span : TimeSeries.Span.values())
      if (Ids.word(span).equals(word)) return span;
    throw MatrixError.invalid("There is no such span.");
  }
}
