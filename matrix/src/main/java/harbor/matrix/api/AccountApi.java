package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.account.IgnoreList;
import harbor.matrix.account.Receipts;
import harbor.matrix.account.Receipts.Receipt;
import harbor.matrix.feed.Syncs;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.own.ReadMarks;
import harbor.matrix.session.Account;
import harbor.matrix.session.AccountData;
import harbor.matrix.session.AccountData.Item;
import harbor.matrix.session.PushRules;
import harbor.matrix.session.Tags;
import harbor.matrix.view.Ids;
import harbor.node.Replica;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Account data, tags and read markers. Only the user's own clients hear of them. */
final class AccountApi {
  private static final String FULLY_READ = Receipts.FULLY_READ;
  private static final List<String> MARKERS = List.of(FULLY_READ, "m.read", "m.read.private");

  private record Marker(String type, String event, @Nullable String thread) {}

  private final AccountData data;

  /** A whole hall marks a message as read in the same second. */
  private final BulkQueue marks;

  AccountApi(AccountData data, Syncs syncs, BulkQueue marks) {
    this.marks = marks;
    this.data = data;
    data.watch(syncs::announce);
  }

  void addTo(Api api) {
    for (String scope : List.of("/user/:user", "/user/:user/rooms/:room")) {
      api.add("GET", scope + "/account_data/:type", AccountApi::get);
      api.add("PUT", scope + "/account_data/:type", this::put);
    }
    api.add("GET", "/user/:user/rooms/:room/tags", AccountApi::tags);
    api.add("PUT", "/user/:user/rooms/:room/tags/:tag", this::tag);
    api.add("DELETE", "/user/:user/rooms/:room/tags/:tag", this::untag);
    api.add("POST", "/rooms/:room/receipt/:type/:event", this::receipt);
    api.add("POST", "/rooms/:room/read_markers", this::markers);
    new PushRulesApi(this).addTo(api);
  }

  static CompletableFuture<JsonNode> read(Exchange exchange, Function<Account, JsonNode> json) {
    return exchange.read(
        replica -> json.apply(AccountData.of(replica, exchange.session().user())), same -> same);
  }

  /** Stores the items that {@code change} gives, and tells the user's clients. */
  CompletableFuture<JsonNode> update(Exchange exchange, AccountData.Change change) {
    return data.update(exchange.session().user(), change).thenApply(announced -> Json.object());
  }

  private CompletableFuture<JsonNode> store(Exchange exchange, Item item) {
    return update(exchange, (replica, account) -> List.of(item));
  }

  private CompletableFuture<JsonNode> updateMarks(Exchange exchange, AccountData.Change change) {
    return marks
        .awaitTurn(exchange.session().device().enrolment().badge())
        .thenCompose(turn -> update(exchange, change));
  }

  private static CompletableFuture<JsonNode> get(Exchange exchange) {
    String room = scope(exchange);
    String type = exchange.call().path("type");
    return read(
        exchange,
        account -> {
          JsonNode content = account.content(room, type);
          if (content.isMissingNode()) throw MatrixError.notFound("There is no such account data.");
          return content;
        });
  }

  private CompletableFuture<JsonNode> put(Exchange exchange) {
    String type = exchange.call().path("type");
    if (List.of(FULLY_READ, Receipts.TYPE, PushRules.TYPE).contains(type)) {
      throw new MatrixError(405, "M_BAD_JSON", "That type cannot be set as account data.");
    }
    Fields body = exchange.call().body();
    if (type.equals(IgnoreList.TYPE)) body.object("ignored_users");
    String room = scope(exchange);
    if (type.equals(Tags.TYPE) && !room.equals(AccountData.GLOBAL)) {
      Fields tags = body.object("tags");
      return update(
          exchange, (replica, account) -> Tags.replacing(room, account.content(room, type), tags));
    }
    Item item = new Item(room, type, body.copy());
    if (type.equals(ReadMarks.TYPE))
      return updateMarks(exchange, (replica, account) -> List.of(item));
    return store(exchange, item);
  }

  private static CompletableFuture<JsonNode> tags(Exchange exchange) {
    String room = scope(exchange);
    return read(
        exchange, account -> Tags.contentOf(account.content(room, Tags.TYPE), Json.object()));
  }

  private CompletableFuture<JsonNode> tag(Exchange exchange) {
    Call call = exchange.call();
    return store(exchange, Tags.set(scope(exchange), call.path("tag"), call.body()));
  }

  private CompletableFuture<JsonNode> untag(Exchange exchange) {
    return store(exchange, Tags.deletion(scope(exchange), exchange.call().path("tag")));
  }

  private CompletableFuture<JsonNode> receipt(Exchange exchange) {
    String type = exchange.call().path("type");
    if (!MARKERS.contains(type)) throw MatrixError.invalid("There is no such receipt.");
    JsonNode thread = exchange.call().body().copy().path("thread_id");
    if (!thread.isMissingNode()
        && (type.equals(FULLY_READ)
            || !thread.asText().matches(Receipts.MAIN + "|\\$[0-9a-f]{40}"))) {
      throw MatrixError.invalid("That receipt cannot have that thread_id.");
    }
    return mark(exchange, List.of(marker(type, exchange.call().path("event"), thread.textValue())));
  }

  private CompletableFuture<JsonNode> markers(Exchange exchange) {
    Fields body = exchange.call().body();
    List<Marker> markers = new ArrayList<>();
    for (String type : MARKERS)
      if (body.has(type)) markers.add(marker(type, body.text(type), null));
    return mark(exchange, markers);
  }

  /**
   * The event is not looked up, since it may be synthetic, or known only to another host so far.
   */
  private static Marker marker(String type, String event, @Nullable String thread) {
    if (!event.matches("\\$[!-~]{1,254}")) throw MatrixError.invalid("That is not an event id.");
    return new Marker(type, event, thread);
  }

  private CompletableFuture<JsonNode> mark(Exchange exchange, List<Marker> markers) {
    String room = Ids.room(exchange.roomId());
    UserId user = exchange.session().user();
    return updateMarks(
        exchange, (replica, account) -> withMarkers(replica, account, room, user, markers));
  }

  private static List<Item> withMarkers(
      Replica replica, Account account, String room, UserId user, List<Marker> markers) {
    List<Item> changed = new ArrayList<>();
    List<Receipt> receipts = new ArrayList<>();
    long now = replica.venueMillis();
    long arrival = replica.arrivals().latestArrival();
    for (Marker marker : markers) {
      if (marker.type().equals(FULLY_READ))
        changed.add(new Item(room, FULLY_READ, Json.object().put("event_id", marker.event())));
      else receipts.add(new Receipt(marker.type(), marker.event(), marker.thread(), now, arrival));
    }
    if (!receipts.isEmpty()) {
      changed.add(
          new Item(
              room,
              Receipts.TYPE,
              Receipts.with(
                  account.content(room, Receipts.TYPE), user, receipts, replica.history())));
    }
    return changed;
  }

  private static String scope(Exchange exchange) {
    exchange.requireOwnPath();
    boolean global = !exchange.call().variables().containsKey("room");
    return global ? AccountData.GLOBAL : Ids.room(exchange.roomId());
  }
}
