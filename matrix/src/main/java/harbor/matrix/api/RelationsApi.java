package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.feed.Syncs;
import harbor.matrix.http.Call;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.EventJson;
import harbor.matrix.view.Page;
import harbor.matrix.view.RoomView;
import harbor.room.event.EventId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reading threads, and the edits and reactions of an event. */
final class RelationsApi {
  private static final int USUAL_PAGE = 50;

  private final Syncs syncs;

  RelationsApi(Syncs syncs) {
    this.syncs = syncs;
  }

  void addTo(Api api) {
    for (String narrowing : List.of("", "/:relation", "/:relation/:type")) {
      api.addV1("GET", "/rooms/:room/relations/:event" + narrowing, this::relations);
    }
    api.addV1("GET", "/rooms/:room/threads", this::threads);
  }

  private CompletableFuture<JsonNode> relations(Exchange exchange) {
    Call call = exchange.call();
    boolean backwards = call.choice("dir", "b", "f").equals("b");
    return exchange.read(
        replica -> {
          EventId parent = TimelineApi.find(exchange, replica).id();
          RoomView view = exchange.readable(replica);
          return view.relations()
              .children(
                  parent, call.path("relation"), call.path("type"), query(call, view, backwards));
        },
        page -> {
          ObjectNode json = json(page, exchange);
          if (call.query("from") != null) json.put("prev_batch", call.query("from"));
          // Matrix lets a server limit the depth, if it says so.
          return call.query("recurse") == null ? json : json.put("recursion_depth", 1);
        });
  }

  private CompletableFuture<JsonNode> threads(Exchange exchange) {
    boolean onlyParticipated =
        exchange.call().choice("include", "all", "participated").equals("participated");
    return exchange.readRoom(
        view -> view.relations().threads(onlyParticipated, query(exchange.call(), view, true)),
        page -> json(page, exchange));
  }

  private Page.Query query(Call call, RoomView view, boolean backwards) {
    int limit = call.count("limit", USUAL_PAGE, Page.LINES_MAX);
    if (limit == 0) throw MatrixError.invalid("limit must be above 0.");
    return syncs.pageQuery(view, backwards, call.query("from"), call.query("to"), limit);
  }

  private static ObjectNode json(Page page, Exchange exchange) {
    ObjectNode json = Json.object().set("chunk", EventJson.of(page.lines(), exchange.session()));
    return page.next() == null ? json : json.put("next_batch", page.next());
  }
}
