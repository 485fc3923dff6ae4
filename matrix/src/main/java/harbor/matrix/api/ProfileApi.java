package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Display names, which hold for the whole venue. */
final class ProfileApi {
  private ProfileApi() {}

  static void addTo(Api api) {
    api.add("GET", "/profile/:user", exchange -> name(exchange, true));
    api.add("GET", "/profile/:user/displayname", exchange -> name(exchange, false));
    api.add("PUT", "/profile/:user/displayname", ProfileApi::rename);
  }

  private static CompletableFuture<JsonNode> name(Exchange exchange, boolean isWhole) {
    UserId user = Ids.parseUser(exchange.call().path("user"));
    return exchange.read(
        replica -> {
          String name = replica.history().displayName(user);
          if (name != null) return profile(name, replica.history().badgeOf(user), isWhole);
          throw Exchange.missing(replica, MatrixError.notFound("This node knows no such user."));
        },
        json -> json);
  }

  private static JsonNode profile(String name, @Nullable Badge badge, boolean isWhole) {
    ObjectNode json = Json.object().put("displayname", name);
    if (isWhole && badge != null && !name.equals(badge.name()))
      json.put("chat.harbor.renamed", true);
    boolean isServer = badge != null && (badge.role() == Role.GATEWAY || badge.role() == Role.HOME);
    return isServer ? json.put("chat.harbor.server", true) : json;
  }

  private static CompletableFuture<JsonNode> rename(Exchange exchange) {
    if (!Ids.parseUser(exchange.call().path("user")).equals(exchange.session().user())) {
      throw MatrixError.forbidden("You can change only your own name.");
    }
    Action rename = new Action.Rename(exchange.call().body().text("displayname"));
    return exchange.submit(EventId.VENUE, rename).thenApply(event -> Json.object());
  }
}
