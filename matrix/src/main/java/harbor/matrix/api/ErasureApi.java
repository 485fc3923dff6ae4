package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Removal;
import harbor.node.Replica;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Issuances;
import harbor.room.event.EventId;
import harbor.room.event.Revocation;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Erasing a person, and telling a browser which of its copies to drop. */
final class ErasureApi {
  private static final int ASKED_MAX = 512;

  private ErasureApi() {}

  static void addTo(Api api) {
    api.addExtension("POST", "/erase", ErasureApi::erase);
    api.addExtension("POST", "/erased", ErasureApi::erased);
    api.addExtension("GET", "/removals/:event", ErasureApi::removal);
  }

  /** By this a client tells a host that lacks an act from one that knows it to be undone. */
  private static CompletableFuture<JsonNode> removal(Exchange exchange) {
    EventId act = Ids.parseEvent(exchange.call().path("event"));
    return exchange.read(
        replica -> {
          if (replica.history().placed(act) == null) throw Refusals.unknownEvent();
          return Removal.allIn(replica.history()).stream().anyMatch(each -> each.act().equals(act));
        },
        stands -> Json.object().put("stands", stands));
  }

  /** It only names the holder's other badges, since a volunteer may have been deceived. */
  private static CompletableFuture<JsonNode> erase(Exchange exchange) {
    UserId user = Ids.parseUser(exchange.call().body().text("user_id"));
    return exchange
        .submit(EventId.VENUE, new Action.Retire(user, Revocation.Reason.ERASED))
        .thenApply(Exchange::receipt)
        .thenCompose(json -> exchange.node().ask(replica -> withOtherBadges(json, user, replica)));
  }

  private static JsonNode withOtherBadges(ObjectNode json, UserId badge, Replica replica) {
    History history = replica.history();
    ArrayNode remaining = json.putArray("remaining");
    for (UserId each :
        new Issuances(replica.device().venue()).beforeErasuresIn(history).of(badge)) {
      if (!each.equals(badge) && !history.erasures().isErased(each))
        remaining
            .addObject()
            .put("user_id", Ids.user(each))
            .put("displayname", history.displayName(each));
    }
    return json;
  }

  private static CompletableFuture<JsonNode> erased(Exchange exchange) {
    List<String> asked = exchange.call().body().texts("ids");
    if (asked.size() > ASKED_MAX) throw MatrixError.tooLarge("Ask about fewer.");
    return exchange.read(
        replica ->
            asked.stream()
                .filter(id -> isErased(replica.history(), id))
                .collect(Collectors.toList()),
        ids -> {
          ObjectNode json = Json.object();
          ids.forEach(json.putArray("erased")::add);
          return json;
        });
  }

  private static boolean isErased(History history, String id) {
    if (Ids.isUser(id)) {
      Badge badge = history.badgeOf(Ids.parseUser(id));
      return badge != null && !badge.hasName() && history.erasures().isErased(badge.user());
    }
    Placed placed = history.placed(Ids.parseEvent(id));
    return placed != null && placed.event().isStub() && history.erasures().isDeleted(placed.id());
  }
}
