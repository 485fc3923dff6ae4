package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.Confusables;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Names;
import harbor.matrix.view.Person;
import harbor.node.partial.AttendeeList;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Finds people by name, among those whom this node holds. A phone asks others for more. */
final class UserDirectoryApi {
  private static final int USUAL_LIMIT = 10;
  private static final int LIMIT_MAX = 100;
  private static final int TERM_LENGTH_MAX = 100;

  private UserDirectoryApi() {}

  static void addTo(Api api) {
    api.addExtension("POST", "/user_directory/search", UserDirectoryApi::search);
  }

  private static CompletableFuture<JsonNode> search(Exchange exchange) {
    Fields body = exchange.call().body();
    String term = body.text("search_term");
    if (term.length() > TERM_LENGTH_MAX) throw MatrixError.invalid("That is too long for a name.");
    int limit = Math.max(0, Math.min(LIMIT_MAX, body.number("limit", USUAL_LIMIT)));
    return exchange.read(
        replica -> {
          Names names = exchange.reads().cache.names();
          List<UserId> found = names.find(term, limit + 1);
          int room = Math.max(0, limit - found.size());
          List<AttendeeList.Listed> awaited = replica.searches().awaited(term, room + 1);
          ObjectNode json = Json.object().put("limited", found.size() + awaited.size() > limit);
          SearchProgress.of(replica.searches().seekPeople(term), replica).addTo(json);
          ArrayNode results = json.putArray("results");
          for (UserId user : found.subList(0, Math.min(limit, found.size()))) {
            Person person = Objects.requireNonNull(names.of(user));
            ObjectNode result = results.addObject().put("user_id", Ids.user(user));
            result.put("display_name", person.name());
            if (person.staff()) result.put("chat.harbor.staff", true);
            if (person.visitor()) result.put("chat.harbor.visitor", true);
          }
          for (AttendeeList.Listed each : awaited.subList(0, Math.min(room, awaited.size()))) {
            // Nobody has compared such a name with the others, so it always has its number.
            results
                .addObject()
                .put("user_id", Ids.user(each.user()))
                .put("display_name", Confusables.tidy(each.name()) + " (" + each.user() + ")")
                .put("chat.harbor.awaited", true);
          }
          return json;
        },
        json -> json);
  }
}
