package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;

/**
 * No room has Matrix's own encryption, so no device publishes keys. But Hydrogen does not finish a
 * login until it has uploaded its own, nor Element until it has asked for them. So uploads are
 * counted and dropped, and every question finds none.
 */
final class KeysApi {
  private KeysApi() {}

  static void addTo(Api api) {
    api.add("POST", "/keys/upload", exchange -> completedFuture(count(exchange.call().body())));
    api.add(
        "POST",
        "/keys/query",
        exchange -> completedFuture(none(exchange.call().body(), "device_keys")));
    api.add(
        "POST",
        "/keys/claim",
        exchange -> completedFuture(none(exchange.call().body(), "one_time_keys")));
    api.add("GET", "/keys/changes", exchange -> completedFuture(noChanges()));
  }

  private static JsonNode count(Fields upload) {
    ObjectNode json = Json.object();
    json.putObject("one_time_key_counts")
        .put("signed_curve25519", upload.object("one_time_keys").names().size());
    return json;
  }

  private static JsonNode none(Fields request, String name) {
    if (!request.has(name)) throw MatrixError.badJson(name + " must be an object.");
    ObjectNode json = Json.object();
    json.putObject("failures");
    ObjectNode byUser = json.putObject(name);
    for (String user : request.object(name).names()) byUser.putObject(user);
    return json;
  }

  private static JsonNode noChanges() {
    ObjectNode json = Json.object();
    json.putArray("changed");
    json.putArray("left");
    return json;
  }
}
