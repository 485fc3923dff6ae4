package harbor.assembly.monitor;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.Routes;
import harbor.node.monitor.Monitor;
import harbor.node.monitor.Reading;
import harbor.room.identity.Role;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The checks for a supervisor or a load balancer. Anyone may call them, so they give no figure. */
public final class Health {
  /** A node that is taken for dead is restarted, which must not happen over one slow write. */
  public static final long STUCK_MILLIS = 30_000;

  static final long SLOW_MILLIS = 2_000;

  private final Monitor monitor;

  public Health(Monitor monitor) {
    this.monitor = monitor;
  }

  public void addTo(Routes routes) {
    routes.add("GET", "/health/live", call -> completedFuture(live()));
    routes.add("GET", "/health/ready", call -> reading(call).thenApply(this::ready));
  }

  /** Fails rather than keep a caller waiting for a node that is stuck. */
  public CompletableFuture<Reading> reading(Call call) {
    long patienceMillis = SLOW_MILLIS - monitor.silentMillis();
    // At once, or callers would pile up behind a reading that may never come.
    if (patienceMillis <= 0) throw stuck();
    CompletableFuture<Reading> answer = monitor.read().thenApply(reading -> reading);
    Future<?> limit =
        call.loop()
            .schedule(() -> answer.completeExceptionally(stuck()), patienceMillis, MILLISECONDS);
    return answer.whenCompleteAsync((reading, failure) -> limit.cancel(false), call.loop());
  }

  private JsonNode live() {
    if (monitor.silentMillis() >= STUCK_MILLIS) throw stuck();
    return well();
  }

  private JsonNode ready(Reading reading) {
    if (!reading.canStore()) throw unwell("STORAGE_FULL", "The disk is full, or has failed.");
    // A balancer has nobody else to turn to, so a gateway's backlog must not close the home server.
    boolean isHome = reading.status().role() == Role.HOME;
    if (isHome ? monitor.isStarting() : reading.status().catchingUp())
      throw unwell("CATCHING_UP", "The node is catching up.");
    return well();
  }

  private static JsonNode well() {
    return Json.object().put("status", "ok");
  }

  private static MatrixError stuck() {
    return unwell("STUCK", "The node's own thread does not answer.");
  }

  private static MatrixError unwell(String code, String message) {
    return new MatrixError(503, "CHAT.HARBOR_" + code, message);
  }
}
