package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.UrgentAnnouncement;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.Durably;
import harbor.matrix.view.Ids;
import harbor.node.Replica;
import harbor.node.showing.Showings;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * On how many pages and phones an urgent announcement has been shown. It is named by its pin or its
 * edit, and the count is of its present words.
 */
final class ShowingsApi {
  static final String SHOWN = "/urgent/:pin/shown";

  private ShowingsApi() {}

  static void addTo(Api api) {
    api.addExtension("POST", SHOWN, ShowingsApi::shown);
    api.addExtension("GET", "/urgent/:pin/reach", ShowingsApi::reach);
  }

  private static CompletableFuture<JsonNode> shown(Exchange exchange) {
    EventId pin = Ids.parseEvent(exchange.call().path("pin"));
    return exchange
        .node()
        .ask(replica -> replica.showings().isUrgentEdition(pin))
        .thenCompose(
            isKnown -> {
              if (!isKnown) throw Refusals.unknownEvent();
              return Durably.write(
                  exchange.node(),
                  (replica, done) ->
                      replica.showings().noteShown(pin, exchange.session().device().id(), done));
            })
        .thenApply(done -> Json.object());
  }

  private static CompletableFuture<JsonNode> reach(Exchange exchange) {
    EventId pin = Ids.parseEvent(exchange.call().path("pin"));
    return exchange.read(
        replica -> {
          if (!replica.history().isStaff(exchange.session().user()))
            throw MatrixError.forbidden("This is for organisers.");
          UrgentAnnouncement running = namedBy(pin, replica);
          Placed edit = running.message().edit();
          return replica
              .showings()
              .ask(running.edition(), running.pin().id(), edit == null ? running.id() : edit.id());
        },
        ShowingsApi::json);
  }

  private static UrgentAnnouncement namedBy(EventId pin, Replica replica) {
    Placed placed = replica.history().placed(pin);
    Room room = placed == null ? null : replica.room(placed.room());
    if (room != null)
      for (UrgentAnnouncement each : UrgentAnnouncement.allIn(room, replica))
        if (each.pin().id().equals(pin) || each.edition().equals(pin)) return each;
    throw Refusals.unknownEvent();
  }

  private static JsonNode json(List<Showings.Tally> tallies) {
    ObjectNode json = Json.object();
    ArrayNode servers = json.putArray("servers");
    for (Showings.Tally each : tallies)
      servers
          .addObject()
          .put("user_id", Ids.user(each.server()))
          .put("name", each.name())
          .put("state", Ids.word(each.state()))
          .put("pages", each.pages())
          .put("phones", each.phones());
    return json;
  }
}
