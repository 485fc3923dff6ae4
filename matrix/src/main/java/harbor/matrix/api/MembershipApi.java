package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.Actions;
import harbor.matrix.session.Durably;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Coming and going, and moderation. */
final class MembershipApi {
  private final StateChanges changes;

  MembershipApi(StateChanges changes) {
    this.changes = changes;
  }

  void addTo(Api api) {
    api.add("POST", "/join/:room", this::join);
    api.add("POST", "/rooms/:room/join", this::join);
    api.add(
        "POST",
        "/rooms/:room/leave",
        exchange -> act(exchange, new Action.Leave(reason(exchange))));
    api.add(
        "POST",
        "/rooms/:room/invite",
        api.limited(SendLimits.Deed.MESSAGE, upon(Action.Invite::new)));
    api.add("POST", "/rooms/:room/kick", upon(Action.Kick::new));
    api.add("POST", "/rooms/:room/ban", upon(Action.Ban::new));
    api.add("POST", "/rooms/:room/unban", upon(Action.Unban::new));
    api.addExtension("POST", "/ban", MembershipApi::banFromVenue);
    api.addExtension("POST", "/rooms/:room/follow", exchange -> follow(exchange, true));
    api.addExtension("DELETE", "/rooms/:room/follow", exchange -> follow(exchange, false));
  }

  private static CompletableFuture<JsonNode> follow(Exchange exchange, boolean follows) {
    UserId user = exchange.session().user();
    EventId room = exchange.roomId();
    return Durably.write(
            exchange.node(), (replica, done) -> replica.follow(user, room, follows, done))
        .thenApply(done -> Json.object());
  }

  private static CompletableFuture<JsonNode> banFromVenue(Exchange exchange) {
    UserId user = Ids.parseUser(exchange.call().body().text("user_id"));
    return exchange.submit(EventId.VENUE, new Action.Ban(user)).thenApply(Exchange::receipt);
  }

  private CompletableFuture<JsonNode> join(Exchange exchange) {
    if (exchange.call().body().has("third_party_signed"))
      throw MatrixError.unsupported("Harbor has no third-party invitations.");
    return changes
        .submit(exchange, new Action.Join(reason(exchange)))
        .thenApply(event -> Json.object().put("room_id", Ids.room(exchange.roomId())));
  }

  private Api.Endpoint upon(BiFunction<UserId, String, Action> action) {
    return exchange ->
        act(
            exchange,
            action.apply(Ids.parseUser(exchange.call().body().text("user_id")), reason(exchange)));
  }

  private CompletableFuture<JsonNode> act(Exchange exchange, Action action) {
    return changes.submit(exchange, action).thenApply(event -> Json.object());
  }

  private static String reason(Exchange exchange) {
    return Actions.reason(exchange.call().body());
  }
}
