package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.feed.Syncs;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.SyncJson;
import harbor.matrix.session.AccountData;
import harbor.matrix.session.AccountData.Item;
import harbor.matrix.view.Ids;
import harbor.node.Clock;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Account data and read markers. Only the user's own clients on this node hear of them. */
final class AccountApi {
  private static final String FULLY_READ = "m.fully_read";
  private static final List<String> MARKERS = List.of(FULLY_READ, "m.read", "m.read.private");

  private final AccountData data;
  private final Syncs syncs;

  AccountApi(AccountData data, Syncs syncs) {
    this.data = data;
    this.syncs = syncs;
  }

  void addTo(Api api) {
    for (String scope : List.of("/user/:user", "/user/:user/rooms/:room")) {
      api.add("GET", scope + "/account_data/:type", AccountApi::get);
      api.add("PUT", scope + "/account_data/:type", this::put);
    }
    api.add("POST", "/rooms/:room/receipt/:type/:event", this::receipt);
    api.add("POST", "/rooms/:room/read_markers", this::markers);
  }

  private static CompletableFuture<JsonNode> get(Exchange exchange) {
    UserId user = owner(exchange);
    String room = scope(exchange);
    String type = exchange.call().path("type");
    return exchange.read(
        replica -> AccountData.of(replica, user),
        items ->
            items.stream()
                .filter(item -> item.room().equals(room) && item.type().equals(type))
                .findFirst()
                .orElseThrow(() -> MatrixError.notFound("There is no such account data."))
                .content());
  }

  private CompletableFuture<JsonNode> put(Exchange exchange) {
    String type = exchange.call().path("type");
    if (List.of(FULLY_READ, SyncJson.RECEIPT, "m.push_rules").contains(type)) {
      throw new MatrixError(405, "M_BAD_JSON", "That type cannot be set as account data.");
    }
    Item item = new Item(scope(exchange), type, exchange.call().body().copy());
    return keep(owner(exchange), List.of(item));
  }

  private CompletableFuture<JsonNode> receipt(Exchange exchange) {
    String type = exchange.call().path("type");
    if (!MARKERS.contains(type)) throw MatrixError.invalid("There is no such receipt.");
    Item item = marker(exchange, type, exchange.call().path("event"));
    return keep(exchange.session().user(), List.of(item));
  }

  private CompletableFuture<JsonNode> markers(Exchange exchange) {
    Fields body = exchange.call().body();
    List<Item> items = new ArrayList<>();
    for (String type : MARKERS) {
      if (body.has(type)) items.add(marker(exchange, type, body.text(type)));
    }
    return keep(exchange.session().user(), items);
  }

  /** The event is not looked up, since it may be synthetic. */
  private static Item marker(Exchange exchange, String type, String event) {
    if (!event.matches("\\$[!-~]{1,254}")) throw MatrixError.invalid("That is not an event id.");
    String room = Ids.room(exchange.roomId());
    ObjectNode content = Json.object();
    if (type.equals(FULLY_READ)) return new Item(room, type, content.put("event_id", event));
    content
        .putObject(event)
        .putObject(type)
        .putObject(Ids.user(exchange.session().user()))
        .put("ts", Clock.SYSTEM.wallMillis());
    return new Item(room, SyncJson.RECEIPT, content);
  }

  private CompletableFuture<JsonNode> keep(UserId user, List<Item> items) {
    return data.put(user, items)
        .thenCompose(durable -> syncs.announce(user, items))
        .thenApply(announced -> Json.object());
  }

  private static String scope(Exchange exchange) {
    boolean global = !exchange.call().variables().containsKey("room");
    return global ? AccountData.GLOBAL : Ids.room(exchange.roomId());
  }

  private static UserId owner(Exchange exchange) {
    UserId user = Ids.parseUser(exchange.call().path("user"));
    if (user.equals(exchange.session().user())) return user;
    throw MatrixError.forbidden("Account data is private.");
  }
}
