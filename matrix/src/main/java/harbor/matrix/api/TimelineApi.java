package harbor.matrix.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.feed.SyncFilter;
import harbor.matrix.feed.SyncQuery;
import harbor.matrix.feed.Syncs;
import harbor.matrix.http.Call;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.Actions;
import harbor.matrix.json.EventJson;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Page;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writing to a room's history, and reading it. */
final class TimelineApi {
  private static final int USUAL_PAGE = 10;
  private static final long DELAY_MILLIS_MAX = 1_000;

  private record Reading(Page page, @Nullable List<ClientEvent> members, boolean catchingUp) {}

  private record Context(ClientEvent line, Page before, Page after, List<ClientEvent> senders) {}

  private TimelineApi() {}

  static void addTo(Api api, Syncs syncs) {
    api.add("PUT", "/rooms/:room/send/:type/:transaction", exchange -> send(exchange, syncs));
    api.add("PUT", "/rooms/:room/redact/:event/:transaction", TimelineApi::redact);
    api.add("GET", "/rooms/:room/messages", TimelineApi::messages);
    api.add("GET", "/rooms/:room/event/:event", TimelineApi::event);
    api.add("GET", "/rooms/:room/context/:event", TimelineApi::context);
  }

  /**
   * More talk than can be passed on would only make all of it later. Organisers still get a word.
   */
  private static CompletableFuture<JsonNode> send(Exchange exchange, Syncs syncs) {
    long delayMillis = syncs.delayMillis();
    Role role = exchange.session().device().enrolment().badge().role();
    if (delayMillis > DELAY_MILLIS_MAX && role == Role.ATTENDEE)
      throw MatrixError.overloaded().retryAfter(delayMillis);
    String type = exchange.call().path("type");
    return submitOnce(exchange, type, Actions.ofTalk(type, exchange.call().body()));
  }

  private static CompletableFuture<JsonNode> redact(Exchange exchange) {
    EventId target = Ids.parseEvent(exchange.call().path("event"));
    return submitOnce(exchange, target.toString(), new Action.Redact(target));
  }

  /** As in Matrix, a request is a repeat if the same client sends it to the same path. */
  private static CompletableFuture<JsonNode> submitOnce(
      Exchange exchange, String purpose, Action action) {
    String id = exchange.call().path("transaction");
    if (id.length() > Session.TRANSACTION_LENGTH_MAX) {
      throw MatrixError.invalid("The transaction id is too long.");
    }
    EventId room = exchange.roomId();
    String transaction = exchange.session().transaction(room + "/" + purpose, id);
    return exchange.submit(room, action, transaction).thenApply(Exchange::receipt);
  }

  private static CompletableFuture<JsonNode> messages(Exchange exchange) {
    Call call = exchange.call();
    String direction = call.query("dir");
    if (!"b".equals(direction) && !"f".equals(direction)) {
      throw MatrixError.invalid("dir must be b or f.");
    }
    boolean backwards = "b".equals(direction);
    String from = call.query("from");
    String to = call.query("to");
    // A sync token marks a moment, which is no place in an order that late events are put into.
    // So it stands for whatever leaves nothing out.
    Page.Query query =
        new Page.Query(
            backwards,
            from == null || SyncQuery.isToken(from) ? null : PageTokens.parseToken(from),
            to == null || SyncQuery.isToken(to) ? null : PageTokens.parseToken(to),
            Math.max(1, call.count("limit", USUAL_PAGE, Page.LINES_MAX)),
            Page.BYTES_MAX);
    String start =
        from != null
            ? from
            : PageTokens.tokenAfter(backwards ? PageTokens.END : new OrderKey(0, EventId.VENUE));
    String filter = call.query("filter");
    boolean lazy =
        filter != null
            && filter.startsWith("{")
            && Json.parse(filter.getBytes(UTF_8)).flag(SyncFilter.LAZY);
    return exchange.read(
        replica -> {
          RoomView view = exchange.readable(replica);
          Page page = withEnd(Page.read(view, query), query);
          return new Reading(
              page, lazy ? view.membersIn(page.lines()) : null, replica.status().catchingUp());
        },
        reading -> json(reading, start, exchange.session()));
  }

  /**
   * nheko throws away a page that has no end, so whoever scrolls back is given an empty last one.
   */
  private static Page withEnd(Page page, Page.Query query) {
    List<ClientEvent> lines = page.lines();
    boolean scrolling = query.backwards() && query.from() != null && query.to() == null;
    if (!scrolling || page.next() != null || lines.isEmpty()) return page;
    return new Page(lines, PageTokens.tokenBefore(lines.get(lines.size() - 1).placed().key()));
  }

  private static JsonNode json(Reading reading, String start, Session reader) {
    ObjectNode json = Json.object().put("start", start);
    json.set("chunk", EventJson.of(reading.page().lines(), reader));
    if (reading.members() != null) json.set("state", EventJson.of(reading.members(), reader));
    if (reading.page().next() != null) json.put("end", reading.page().next());
    return json.put("chat.harbor.catching_up", reading.catchingUp());
  }

  private static CompletableFuture<JsonNode> event(Exchange exchange) {
    return exchange.read(
        replica -> find(exchange, replica), line -> EventJson.of(line, exchange.session()));
  }

  private static ClientEvent find(Exchange exchange, Replica replica) {
    EventId id = Ids.parseEvent(exchange.call().path("event"));
    RoomView view = exchange.view(replica);
    Placed placed = replica.history().placed(id);
    if (placed == null) throw Exchange.missing(replica, Refusals.unknownEvent());
    if (!placed.room().equals(view.room().id()) || !view.mayRead(placed)) {
      throw Refusals.unknownEvent();
    }
    return view.line(view.room().entry(placed));
  }

  private static CompletableFuture<JsonNode> context(Exchange exchange) {
    int limit = exchange.call().count("limit", USUAL_PAGE, Page.LINES_MAX);
    return exchange.read(
        replica -> around(find(exchange, replica), exchange.readable(replica), limit),
        context -> json(context, exchange.session()));
  }

  private static Context around(ClientEvent line, RoomView view, int limit) {
    Page before = beside(line, view, true, limit / 2);
    Page after = beside(line, view, false, limit - limit / 2);
    List<ClientEvent> all = new ArrayList<>(List.of(line));
    all.addAll(before.lines());
    all.addAll(after.lines());
    return new Context(line, before, after, view.membersIn(all));
  }

  private static Page beside(ClientEvent line, RoomView view, boolean backwards, int limit) {
    OrderKey key = line.placed().key();
    if (limit == 0) {
      return new Page(
          List.of(), backwards ? PageTokens.tokenBefore(key) : PageTokens.tokenAfter(key));
    }
    return Page.read(view, new Page.Query(backwards, key, null, limit, Page.BYTES_MAX / 2));
  }

  private static JsonNode json(Context context, Session reader) {
    ObjectNode json = Json.object();
    json.set("event", EventJson.of(context.line(), reader));
    json.set("events_before", EventJson.of(context.before().lines(), reader));
    json.set("events_after", EventJson.of(context.after().lines(), reader));
    json.set("state", EventJson.of(context.senders(), reader));
    if (context.before().next() != null) json.put("start", context.before().next());
    if (context.after().next() != null) json.put("end", context.after().next());
    return json;
  }
}
