package harbor.web;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.Routes;
import harbor.matrix.session.Sessions;
import java.net.URI;
import java.util.List;

/**
 * What a gateway or the home server tells the app about itself. Each open page asks every few
 * seconds, to learn whether its host is still there, so the answer never waits for the node.
 *
 * @param hosts the addresses at which the venue's other servers serve the app
 */
public record HostApi(String name, List<URI> hosts, Sessions sessions) {
  public void addTo(Routes routes) {
    routes.add(
        "GET",
        "/_matrix/client/unstable/chat.harbor/host",
        call -> sessions.authenticate(call.accessToken()).thenApply(session -> describe()));
  }

  private JsonNode describe() {
    ObjectNode json = Json.object().put("name", name).put("users", sessions.userCount());
    ArrayNode addresses = json.putArray("hosts");
    for (URI host : hosts) addresses.add(host.toString());
    return json;
  }
}
