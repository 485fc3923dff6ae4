package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.json.EventJson;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Page;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.Search;
import harbor.matrix.view.SearchTerms;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finding messages in the rooms that the user has joined. */
final class SearchApi {
  private static final int USUAL_PAGE = 10;
  private static final int PAGE_MAX = 50;

  /** Searches take turns, so however many there are, the node is held up for one step at most. */
  private CompletableFuture<?> lastStep = completedFuture(true);

  void addTo(Api api) {
    api.add("POST", "/search", this::search);
  }

  private CompletableFuture<JsonNode> search(Exchange exchange) {
    Fields criteria = exchange.call().body().object("search_categories").object("room_events");
    SearchTerms words = SearchTerms.of(criteria.text("search_term"));
    Fields filter = criteria.object("filter");
    List<String> named = filter.texts("rooms");
    int limit = Math.max(1, Math.min(filter.number("limit", USUAL_PAGE), PAGE_MAX));
    String from = exchange.call().query("next_batch");
    OrderKey before = from == null ? PageTokens.END : PageTokens.parseToken(from);
    UserId user = exchange.session().user();
    return exchange
        .node()
        .ask(
            replica -> {
              List<EventId> rooms = DirectoryApi.joinedBy(user, replica);
              if (filter.has("rooms")) rooms.removeIf(room -> !named.contains(Ids.room(room)));
              return new Search(user, rooms, before, words::areIn, limit);
            })
        .thenCompose(search -> finish(search, exchange))
        .thenApplyAsync(page -> json(page, words, exchange.session()), exchange.call().loop());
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

  private static JsonNode json(Page page, SearchTerms words, Session reader) {
    ObjectNode json = Json.object();
    ObjectNode found = json.putObject("search_categories").putObject("room_events");
    words.all().forEach(found.putArray("highlights")::add);
    ArrayNode results = found.putArray("results");
    for (ClientEvent line : page.lines()) {
      results.addObject().put("rank", 1).set("result", EventJson.of(line, reader));
    }
    if (page.next() != null) found.put("next_batch", page.next());
    return json;
  }
}
