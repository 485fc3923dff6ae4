package harbor.matrix.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.MentionSearch;
import harbor.matrix.account.Mentions;
import harbor.matrix.account.UrgentAnnouncement;
import harbor.matrix.http.Json;
import harbor.matrix.json.EventJson;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Page;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.RoomView;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.Entry;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a user must not miss, even where the client has not loaded it. */
final class AlertsApi {
  /** No later pin brings back what is withdrawn. */
  private static final String AFTER_ALL = "~";

  private AlertsApi() {}

  static void addTo(Api api, Node node) {
    MentionSearch search = new MentionSearch();
    node.tell(replica -> replica.listen(search));
    api.addExtension("GET", "/rooms/:room/urgent", AlertsApi::urgent);
    api.addExtension("GET", "/rooms/:room/mentions", exchange -> mentions(exchange, search));
    api.addExtension("GET", "/rooms/:room/names", AlertsApi::names);
    api.addExtension("GET", "/held/:event", AlertsApi::held);
  }

  /** It tells nothing of the event, whose id nobody can guess. */
  private static CompletableFuture<JsonNode> held(Exchange exchange) {
    EventId id = Ids.eventBehind(exchange.call().path("event"));
    return exchange.read(
        replica -> id != null && replica.history().placed(id) != null,
        isHeld -> {
          if (!isHeld) throw Refusals.unknownEvent();
          return Json.object();
        });
  }

  private static CompletableFuture<JsonNode> urgent(Exchange exchange) {
    return exchange.read(replica -> urgentIn(exchange, replica), json -> json);
  }

  /** They are for everyone in the building, so a ban from the room does not hide them. */
  private static JsonNode urgentIn(Exchange exchange, Replica replica) {
    RoomView view = exchange.view(replica);
    ObjectNode json = Json.object();
    ArrayNode chunk = json.putArray("chunk");
    if (!view.mayReadAll() && view.room().joinRule() != JoinRule.PUBLIC) return json;
    for (UrgentAnnouncement each : UrgentAnnouncement.allIn(view.room(), replica)) {
      Placed message = each.message().placed();
      UserId sender = message.roomEvent().sender();
      ObjectNode item =
          chunk
              .addObject()
              .put("room_id", Ids.room(message.room()))
              .put("event_id", Ids.event(message.id()))
              .put("sender_name", requireNonNull(exchange.reads().cache.names().of(sender)).name())
              .put("origin_server_ts", message.event().clock())
              .put("body", each.text());
      each.wordings().forEach(item.putArray("wordings")::add);
      putStep(item, "pin", each.pin());
      putStep(item, "edit", each.message().edit());
    }
    String shown = exchange.call().query("shown");
    if (shown == null || !RoomView.isAnnouncements(view.room(), replica)) return json;
    ObjectNode ends = json.putObject("ends");
    for (String name : shown.split(",", -1)) {
      Placed message = replica.history().placed(Ids.parseEvent(name));
      if (message == null || !message.room().equals(view.room().id())) continue;
      Entry entry = view.room().entry(message);
      putStep(ends, name, UrgentAnnouncement.endOf(entry, view.room(), replica));
      if (ends.has(name) || entry.verdict().isAccepted()) continue;
      EventId act = view.sanctionBehind(Map.of(message.id(), entry.verdict()));
      if (act != null) ends.putObject(name).put("event_id", Ids.event(act)).put("order", AFTER_ALL);
    }
    return json;
  }

  private static void putStep(ObjectNode item, String name, @Nullable Placed event) {
    if (event == null) return;
    item.putObject(name)
        .put("event_id", Ids.event(event.id()))
        .put("order", PageTokens.orderKey(event.key()));
  }

  /** Of others' messages, as read marks name them. None unless one reading gives them all. */
  private static CompletableFuture<JsonNode> names(Exchange exchange) {
    Page.Query query = stretchAskedFor(exchange);
    UserId user = exchange.session().user();
    return exchange.readRoom(
        view -> Page.readUpToGap(view, query),
        page -> {
          ObjectNode json = Json.object();
          if (page.next() != null) return json;
          ArrayNode names = json.putArray("names");
          for (ClientEvent line : page.lines()) {
            if (!isOthersMessage(line.entry(), user)) continue;
            String order = PageTokens.orderKey(line.placed().key());
            names.add(order.substring(0, 16) + order.substring(order.length() - 3));
          }
          return json;
        });
  }

  private static boolean isOthersMessage(Entry entry, UserId reader) {
    return entry.placed().kind() == Kind.MESSAGE
        && entry.redaction() == null
        && !entry.placed().roomEvent().sender().equals(reader);
  }

  private static Page.Query stretchAskedFor(Exchange exchange) {
    return new Page.Query(
        true, place(exchange, "from"), place(exchange, "to"), Page.LINES_MAX, Page.BYTES_MAX);
  }

  private static CompletableFuture<JsonNode> mentions(Exchange exchange, MentionSearch search) {
    Page.Query query = stretchAskedFor(exchange);
    UserId user = exchange.session().user();
    return exchange.read(
        replica -> search.read(replica.history(), exchange.readable(replica), user, query),
        page -> {
          List<ClientEvent> found =
              page.lines().stream()
                  .filter(line -> mayMention(line, exchange.session()))
                  .collect(Collectors.toList());
          ObjectNode json = Json.object().set("chunk", EventJson.of(found, exchange.session()));
          return page.next() == null ? json : json.put("end", page.next());
        });
  }

  /** Only a browser itself can tell whom a message that is sealed to it mentions. */
  private static boolean mayMention(ClientEvent line, Session reader) {
    Entry entry = line.entry();
    UserId user = reader.user();
    Placed placed = entry.placed();
    return isOthersMessage(entry, user)
        && !entry.isUnwitnessed()
        && ((line.isSealed() && reader.keyInBrowser())
            || Mentions.areForUser(placed, user)
            || Mentions.mayBeInText(entry));
  }

  private static @Nullable OrderKey place(Exchange exchange, String name) {
    String token = exchange.call().query(name);
    return token == null ? null : PageTokens.parseToken(token);
  }
}
