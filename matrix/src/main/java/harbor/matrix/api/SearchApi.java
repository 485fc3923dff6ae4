package harbor.matrix.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.ContentJson;
import harbor.matrix.json.EventJson;
import harbor.matrix.json.GapJson;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Context;
import harbor.matrix.view.EventFilter;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Page;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.RoomView;
import harbor.matrix.view.Search;
import harbor.matrix.view.SearchTerms;
import harbor.node.Replica;
import harbor.node.partial.Gap;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finding messages in the rooms that the user has joined. */
final class SearchApi {
  private static final int USUAL_PAGE = 10;
  private static final int PAGE_MAX = 50;
  private static final int CONTEXT_MAX = 5;

  /** Searches take turns, so however many there are, the node is held up for one step at most. */
  private CompletableFuture<?> lastStep = completedFuture(true);

  void addTo(Api api) {
    api.add("POST", "/search", this::search);
  }

  private CompletableFuture<JsonNode> search(Exchange exchange) {
    Fields criteria = exchange.call().body().object("search_categories").object("room_events");
    SearchTerms words = SearchTerms.of(criteria.text("search_term"));
    if (!criteria.object("groupings").objects("group_by").isEmpty()
        || criteria.flag("include_state")) {
      throw MatrixError.unsupported("Harbor does not group results, or give state with them.");
    }
    if (criteria.has("keys") && !criteria.texts("keys").contains("content.body"))
      throw MatrixError.unsupported("Harbor searches only messages.");
    // Every result has the same rank, so the order by time is also one by rank.
    if (!List.of("rank", "recent").contains(criteria.text("order_by", "rank")))
      throw MatrixError.badJson("There is no such order.");
    EventFilter filter = new EventFilter(criteria.object("filter"));
    int limit = Math.max(1, Math.min(filter.limitOr(USUAL_PAGE), PAGE_MAX));
    String from = exchange.call().query("next_batch");
    OrderKey before = from == null ? PageTokens.END : PageTokens.parseToken(from);
    UserId user = exchange.session().user();
    ObjectNode gaps = Json.object();
    return exchange
        .node()
        .ask(
            replica -> {
              List<EventId> rooms = DirectoryApi.joinedBy(user, replica);
              rooms.removeIf(room -> !filter.passesRoom(room));
              for (EventId room : rooms) {
                Gap gap = replica.backfill().gap(room);
                if (gap != null) gaps.set(Ids.room(room), GapJson.of(gap));
              }
              return new Search(
                  exchange.session().reader(),
                  rooms,
                  before,
                  entry -> filter.passes(entry.placed(), () -> entry) && words.areIn(entry),
                  limit);
            })
        .thenCompose(search -> finish(search, exchange))
        .thenCompose(
            page ->
                exchange.read(
                    replica -> results(page, criteria, exchange, replica),
                    results ->
                        json(results.page(), results.contexts(), words, gaps, exchange.session())));
  }

  /** What lies around a result, and the members who sent it all, if the client asks for those. */
  private record Surroundings(Context context, @Nullable List<ClientEvent> members) {}

  private record Results(Page page, Map<EventId, Surroundings> contexts) {}

  /** The page ends early, once its results and their contexts together have filled it. */
  private static Results results(Page page, Fields criteria, Exchange exchange, Replica replica) {
    List<ClientEvent> lines = new ArrayList<>();
    Map<EventId, Surroundings> contexts = new HashMap<>();
    int bytes = 0;
    for (ClientEvent event : page.lines()) {
      lines.add(event);
      bytes += event.weightBytes();
      if (criteria.has("event_context")) {
        Surroundings around = around(event, criteria.object("event_context"), exchange, replica);
        contexts.put(event.id(), around);
        for (ClientEvent near : around.context().events()) bytes += near.weightBytes();
      }
      if (bytes >= Page.BYTES_MAX && lines.size() < page.lines().size())
        return new Results(new Page(lines, PageTokens.tokenBefore(event.placed().key())), contexts);
    }
    return new Results(page, contexts);
  }

  private static Surroundings around(
      ClientEvent event, Fields asked, Exchange exchange, Replica replica) {
    Room room = requireNonNull(replica.room(event.placed().room()));
    RoomView view = exchange.reads().cache.view(replica, room, exchange.session().reader());
    Context context =
        Context.around(
            event, view, contextSize(asked, "before_limit"), contextSize(asked, "after_limit"));
    return new Surroundings(
        context, asked.flag("include_profile") ? view.membersIn(context.events()) : null);
  }

  private static int contextSize(Fields asked, String name) {
    return Math.max(0, Math.min(asked.number(name, CONTEXT_MAX), CONTEXT_MAX));
  }

  private static JsonNode json(Surroundings around, Session reader) {
    ObjectNode json = EventJson.of(around.context(), reader);
    if (around.members() == null) return json;
    ObjectNode profiles = json.putObject("profile_info");
    for (ClientEvent member : around.members()) {
      profiles.set(
          requireNonNull(member.slot()).key(), ContentJson.of(member).retain("displayname"));
    }
    return json;
  }

  private CompletableFuture<Page> finish(Search search, Exchange exchange) {
    return stepInTurn(search, exchange)
        .thenCompose(page -> page == null ? finish(search, exchange) : completedFuture(page));
  }

  private synchronized CompletableFuture<@Nullable Page> stepInTurn(
      Search search, Exchange exchange) {
    CompletableFuture<@Nullable Page> step =
        lastStep.thenCompose(
            done ->
                exchange
                    .node()
                    .<@Nullable Page>ask(replica -> search.step(replica, exchange.reads().cache)));
    lastStep = step.handle((page, failure) -> true);
    return step;
  }

  private static JsonNode json(
      Page page,
      Map<EventId, Surroundings> contexts,
      SearchTerms words,
      ObjectNode gaps,
      Session reader) {
    ObjectNode json = Json.object();
    if (!gaps.isEmpty()) json.set("chat.harbor.gaps", gaps);
    ObjectNode found = json.putObject("search_categories").putObject("room_events");
    words.all().forEach(found.putArray("highlights")::add);
    ArrayNode results = found.putArray("results");
    for (ClientEvent line : page.lines()) {
      ObjectNode result =
          results.addObject().put("rank", 1).set("result", EventJson.of(line, reader));
      Surroundings around = contexts.get(line.id());
      if (around != null) result.set("context", json(around, reader));
    }
    if (page.next() != null) found.put("next_batch", page.next());
    return json;
  }
}
