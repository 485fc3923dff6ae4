package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.json.ContentJson;
import harbor.matrix.json.StatusJson;
import harbor.node.Replica;
import java.util.List;

/** What this node is and can do. Clients ask before they start. */
final class ServerApi {
  private ServerApi() {}

  static void addTo(Api api) {
    api.add("GET", "/capabilities", exchange -> completedFuture(capabilities()));

    api.addExtension("GET", "/status", exchange -> exchange.read(Replica::status, StatusJson::of));
  }

  static JsonNode versions() {
    ObjectNode json = Json.object();
    json.putArray("versions").add("r0.6.1").add("v1.1").add("v1.2").add("v1.3").add("v1.4");
    json.putObject("unstable_features")
        .put("chat.harbor", true)
        .put("org.matrix.msc3916.stable", true);
    return json;
  }

  private static JsonNode capabilities() {
    ObjectNode json = Json.object();
    ObjectNode capabilities = json.putObject("capabilities");
    for (String lacking : List.of("m.change_password", "m.set_avatar_url", "m.3pid_changes")) {
      capabilities.putObject(lacking).put("enabled", false);
    }
    capabilities
        .putObject("m.room_versions")
        .put("default", ContentJson.ROOM_VERSION)
        .putObject("available")
        .put(ContentJson.ROOM_VERSION, "stable");
    return json;
  }
}
