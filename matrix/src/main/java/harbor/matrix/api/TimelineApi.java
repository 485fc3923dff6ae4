package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.feed.Syncs;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.Actions;
import harbor.matrix.json.EventJson;
import harbor.matrix.json.GapJson;
import harbor.matrix.session.Session;
import harbor.matrix.stage.Stages;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Context;
import harbor.matrix.view.EventFilter;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Page;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.Relations;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.node.media.Media;
import harbor.node.partial.Gap;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Attachment;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.seal.KeyShare;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writing to a room's history, and reading it. */
final class TimelineApi {
  private static final int USUAL_PAGE = 10;

  private record Reading(
      Page page, @Nullable List<ClientEvent> members, boolean catchingUp, @Nullable Gap gap) {}

  private TimelineApi() {}

  static void addTo(
      Api api,
      @Nullable Media media,
      Syncs syncs,
      GapApi gaps,
      Stages stages,
      LoadShedder shedder) {
    api.add(
        "PUT",
        "/rooms/:room/send/:type/:transaction",
        api.limited(SendLimits.Deed.MESSAGE, exchange -> send(exchange, media, stages, shedder)));
    api.add("PUT", "/rooms/:room/redact/:event/:transaction", TimelineApi::redact);
    api.add("GET", "/rooms/:room/messages", exchange -> messages(exchange, syncs, gaps));
    api.add("GET", "/rooms/:room/event/:event", TimelineApi::event);
    api.add("GET", "/rooms/:room/context/:event", TimelineApi::context);
  }

  private static CompletableFuture<JsonNode> send(
      Exchange exchange, @Nullable Media media, Stages stages, LoadShedder shedder) {
    Session session = exchange.session();
    shedder.admit(session.user(), session.device().enrolment().badge().role());
    String type = exchange.call().path("type");
    if (PollAnswers.include(type)) {
      Fields content = exchange.call().body();
      return exchange
          .node()
          .ask(replica -> PollAnswers.actionOf(type, content, exchange, replica))
          .thenCompose(answer -> submitOnce(exchange, type, answer));
    }
    Action action = Actions.ofTalk(type, exchange.call().body());
    Attachment file = action instanceof Action.Post post ? post.options().attachment() : null;
    Supplier<CompletableFuture<JsonNode>> submit =
        () ->
            file == null
                ? sendTalk(exchange, type, action, stages)
                : sendFile(exchange, media, action, file);
    EventId root = action instanceof Action.Post post ? post.options().thread() : null;
    if (root == null) return submit.get();
    return exchange
        .node()
        .ask(replica -> requireRoot(root, exchange, replica))
        .thenCompose(found -> submit.get());
  }

  private static CompletableFuture<JsonNode> sendTalk(
      Exchange exchange, String type, Action action, Stages stages) {
    if (!ChairsActs.mayInclude(action)) return submitOnce(exchange, type, action);
    String transaction = transactionOf(exchange, type);
    return new ChairsActs(exchange, stages)
        .send(action, () -> exchange.submit(exchange.roomId(), action, transaction))
        .thenApply(Exchange::receipt);
  }

  private static CompletableFuture<JsonNode> sendFile(
      Exchange exchange, @Nullable Media media, Action action, Attachment file) {
    String transaction = transactionOf(exchange, exchange.call().path("type"));
    Supplier<CompletableFuture<RoomEvent>> submit =
        () -> exchange.submit(exchange.roomId(), action, transaction);
    return MediaApi.sendWith(file.blob(), media, exchange, transaction, submit)
        .thenApply(Exchange::receipt);
  }

  private static Placed requireRoot(EventId id, Exchange exchange, Replica replica) {
    Placed root = replica.history().placed(id);
    if (root == null || !root.room().equals(exchange.roomId()))
      throw Exchange.missing(replica, Refusals.unknownEvent());
    if (Relations.typeOf(root) == null) return root;
    throw new MatrixError(
        400, "M_UNKNOWN", "A thread cannot start at an event that relates to another.");
  }

  private static CompletableFuture<JsonNode> redact(Exchange exchange) {
    EventId target = Ids.parseEvent(exchange.call().path("event"));
    Action.Redact redaction = new Action.Redact(target, Actions.reason(exchange.call().body()));
    // The setting goes first, since a browser's request ends with the draft of its redaction.
    return exchange
        .node()
        .<@Nullable Action>ask(
            replica -> {
              Room room = replica.room(exchange.roomId());
              if (room == null) return null;
              SpecialRooms.requireFitting(redaction, room, exchange, replica);
              Action empty = emptying(redaction, exchange, replica);
              if (empty != null) SpecialRooms.requireFitting(empty, room, exchange, replica);
              return empty;
            })
        .thenCompose(
            empty ->
                empty == null ? completedFuture(null) : exchange.submit(exchange.roomId(), empty))
        .thenCompose(done -> submitOnce(exchange, target.toString(), redaction));
  }

  /** A redaction only hides a setting's line. One that is in force must be replaced as well. */
  private static @Nullable Action emptying(
      Action.Redact redaction, Exchange exchange, Replica replica) {
    Placed target = replica.history().placed(redaction.target());
    if (target == null || target.kind() != Kind.SETTING) return null;
    Body.Setting setting = (Body.Setting) target.roomEvent().body();
    Room room = replica.room(exchange.roomId());
    if (room == null
        || setting.value().isEmpty()
        || !target.equals(room.settings().get(setting.key()))) return null;
    try {
      replica
          .history()
          .compose(exchange.session().device(), room.id(), redaction, target.event().clock());
      return new Action.Configure(setting.key(), "");
    } catch (Refused refusal) {
      // The redaction will be refused for the same reason, and must change nothing.
      return null;
    }
  }

  private static CompletableFuture<JsonNode> submitOnce(
      Exchange exchange, String purpose, Action action) {
    String transaction = transactionOf(exchange, purpose);
    return exchange.submit(exchange.roomId(), action, transaction).thenApply(Exchange::receipt);
  }

  /** As in Matrix, a request is a repeat if the same client sends it to the same path. */
  private static String transactionOf(Exchange exchange, String purpose) {
    String id = exchange.call().path("transaction");
    if (id.length() > Session.TRANSACTION_LENGTH_MAX) {
      throw MatrixError.invalid("The transaction id is too long.");
    }
    return exchange.session().transaction(exchange.roomId() + "/" + purpose, id);
  }

  private static CompletableFuture<JsonNode> messages(Exchange exchange, Syncs syncs, GapApi gaps) {
    Call call = exchange.call();
    String direction = call.query("dir");
    if (!"b".equals(direction) && !"f".equals(direction)) {
      throw MatrixError.invalid("dir must be b or f.");
    }
    boolean backwards = "b".equals(direction);
    String from = call.query("from");
    String to = call.query("to");
    EventFilter filter = EventFilter.parse(call.query("filter"));
    int limit =
        Math.min(
            filter.limit(),
            call.count(
                "limit", Math.min(filter.limitOr(USUAL_PAGE), Page.LINES_MAX), Page.LINES_MAX));
    String start =
        from != null ? from : PageTokens.tokenOf(backwards ? PageTokens.END : PageTokens.START);
    GapApi.AtGap atGap = GapApi.AtGap.of(call);
    return gaps.readOnceFetched(
        exchange,
        replica -> {
          RoomView view = exchange.readable(replica).filtered(filter);
          Page.Query query = syncs.pageQuery(view, backwards, from, to, limit);
          if (atGap == GapApi.AtGap.WAIT) GapApi.requireTalk(query, view, replica);
          if (backwards && from != null)
            syncs.noteScrolling(exchange.session().scope(), view.room().id(), from);
          Page read =
              atGap == GapApi.AtGap.CROSS ? Page.read(view, query) : Page.readUpToGap(view, query);
          Page page = withEnd(read, query, start);
          return new Reading(
              page,
              filter.lazyMembers() ? view.membersIn(page.lines()) : null,
              view.mayBeIncomplete(),
              view.gap());
        },
        reading -> json(reading, start, exchange.session()));
  }

  /**
   * Whoever scrolls is given an empty last page. nheko throws away a page that has no end.
   * matrix-js-sdk reads one event forward from a prev_batch, and scrolls its threads back from that
   * page's end, so there must be one even if no event follows.
   */
  private static Page withEnd(Page page, Page.Query query, String start) {
    if (query.from() == null || query.to() != null || page.next() != null) return page;
    List<ClientEvent> lines = page.lines();
    OrderKey last = lines.isEmpty() ? null : lines.get(lines.size() - 1).placed().key();
    if (query.backwards())
      return last == null ? page : new Page(lines, PageTokens.tokenBefore(last));
    if (last == null && PageTokens.isLast(start)) return page;
    return new Page(
        lines, PageTokens.lastTokenOf(last == null ? query.from() : PageTokens.after(last)));
  }

  private static JsonNode json(Reading reading, String start, Session reader) {
    ObjectNode json = Json.object().put("start", start);
    json.set("chunk", EventJson.of(reading.page().lines(), reader));
    if (reading.members() != null) json.set("state", EventJson.of(reading.members(), reader));
    if (reading.page().next() != null) json.put("end", reading.page().next());
    if (reading.gap() != null) json.set(GapJson.FIELD, GapJson.of(reading.gap()));
    return json.put("chat.harbor.catching_up", reading.catchingUp());
  }

  private static CompletableFuture<JsonNode> event(Exchange exchange) {
    return exchange.read(
        replica -> find(exchange, replica), line -> EventJson.of(line, exchange.session()));
  }

  /** The event in the path. */
  static ClientEvent find(Exchange exchange, Replica replica) {
    String name = exchange.call().path("event");
    EventId id = Ids.eventBehind(name);
    RoomView view = exchange.view(replica);
    if (id == null) throw Refusals.unknownEvent();
    Placed placed = replica.history().placed(id);
    if (placed == null && view.gap() != null && view.mayRead()) throw Refusals.catchingUp();
    if (placed == null) throw Exchange.missing(replica, Refusals.unknownEvent());
    if (!placed.room().equals(view.room().id())
        || !view.mayRead(placed)
        || KeyShare.is(placed)
        || placed.kind() == Kind.KEEP) throw Refusals.unknownEvent();
    List<ClientEvent> events = new ArrayList<>(List.of(view.line(view.room().entry(placed))));
    if (placed.kind() == Kind.CREATE && view.mayRead()) {
      RoomView atCreation = view.asOf(placed.key());
      events.addAll(atCreation.stateBesidesMembers());
      events.addAll(
          atCreation.members(List.of(placed.roomEvent().sender(), exchange.session().user())));
    }
    for (ClientEvent event : events) if (event.matrixId().equals(name)) return event;
    throw Refusals.unknownEvent();
  }

  private static CompletableFuture<JsonNode> context(Exchange exchange) {
    int limit = exchange.call().count("limit", USUAL_PAGE, Page.LINES_MAX);
    EventFilter filter = EventFilter.parse(exchange.call().query("filter"));
    return exchange.read(
        replica -> {
          ClientEvent event = find(exchange, replica);
          RoomView view = exchange.readable(replica).filtered(filter);
          Context context = Context.around(event, view, limit / 2, limit - limit / 2);
          List<ClientEvent> events = context.events();
          RoomView atEnd = view.asOf(events.get(events.size() - 1).placed().key());
          List<ClientEvent> state = filter.lazyMembers() ? atEnd.membersIn(events) : atEnd.state();
          state.removeIf(each -> !filter.passes(each));
          return Map.entry(context, state);
        },
        found -> {
          ObjectNode json = EventJson.of(found.getKey(), exchange.session());
          json.set("event", EventJson.of(found.getKey().event(), exchange.session()));
          return json.set("state", EventJson.of(found.getValue(), exchange.session()));
        });
  }
}
