package harbor.web;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.Routes;
import harbor.matrix.session.Sessions;
import harbor.node.Status;
import harbor.node.monitor.Monitor;
import harbor.node.replication.Siblings;
import harbor.room.identity.Role;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway or the home server tells the app about itself. Its fitness goes out on every
 * page's stream, even while the node hangs, so nothing here waits for the node.
 *
 * @param hosts the addresses at which the venue's other servers serve the app
 * @param homes those of them that are active home servers, if this is one
 */
public record HostApi(
    String name,
    List<URI> hosts,
    List<URI> homes,
    Sessions sessions,
    Monitor monitor,
    Siblings siblings) {
  private static final String PATH = "/_matrix/client/unstable/chat.harbor/host";

  /** Longer than a slow write takes. */
  static final long HUNG_MILLIS = 8_000;

  /** How well a host can serve a page, the worst first. Its ordinal is what the API gives. */
  enum Fitness {
    HUNG,
    /** It refuses talk: it cannot store, or is a gateway that is still being filled. */
    REFUSING,
    ALONE,
    OFFLINE,
    WELL;

    static Fitness of(long silentMillis, @Nullable Status status, boolean isFilling) {
      if (silentMillis >= HUNG_MILLIS) return HUNG;
      if (status == null) return ALONE;
      if (status.storageFull() || isFilling) return REFUSING;
      // The home server is always online, but without a gateway it hears nothing of the venue.
      if (status.role() == Role.HOME) return status.gatewayNear() ? WELL : ALONE;
      if (status.online() || status.neighbourOnline()) return WELL;
      return status.neighbours() > 0 ? OFFLINE : ALONE;
    }
  }

  public void addTo(Routes routes) {
    routes.add(
        "GET",
        PATH,
        call -> sessions.authenticate(call.accessToken()).thenApply(session -> describe()));
    routes.describeHostWith(this::condition);
    // Open, so that a page can compare hosts without signing in to them all.
    routes.add(
        "GET",
        PATH + "/fitness",
        call -> completedFuture(homes.isEmpty() ? fitness() : fitness().put("name", name)));
    // For a hall's screen, which has no session. Every page's security policy names them too.
    routes.add("GET", PATH + "/others", call -> completedFuture(withHosts(Json.object())));
  }

  private ObjectNode fitness() {
    Fitness fitness = Fitness.of(monitor.silentMillis(), monitor.lastStatus(), monitor.isFilling());
    if (siblings.state() != Siblings.State.SERVING) fitness = Fitness.HUNG;
    return Json.object().put("fitness", fitness.ordinal());
  }

  private ObjectNode condition() {
    ObjectNode json = fitness().put("users", sessions.userCount());
    return siblings.state().isStopping() ? json.put("leaving", true) : json;
  }

  private JsonNode describe() {
    return withHosts(condition().put("name", name));
  }

  private JsonNode withHosts(ObjectNode json) {
    ArrayNode addresses = json.putArray("hosts");
    for (URI host : hosts) addresses.add(host.toString());
    for (URI home : homes) json.withArrayProperty("homes").add(home.toString());
    return json;
  }
}
