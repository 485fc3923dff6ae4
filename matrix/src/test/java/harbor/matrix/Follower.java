package harbor.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A client that keeps its rooms by syncs alone, just as docs/client-api.md says to. */
final class Follower {
  private static final class Copy {
    final Map<String, JsonNode> events = new HashMap<>();
    final Map<String, JsonNode> state = new TreeMap<>();
  }

  private final Client client;
  private final int limit;
  private final boolean lazy;
  private final Map<String, Copy> rooms = new TreeMap<>();
  private String since = "";

  Follower(Client client, int limit) {
    this(client, limit, false);
  }

  static Follower lazy(Client client, int limit) {
    return new Follower(client, limit, true);
  }

  private Follower(Client client, int limit, boolean lazy) {
    this.lazy = lazy;
    this.client = client;
    this.limit = limit;
  }

  JsonNode sync() {
    return take(client.get(path(0)));
  }

  /** A long poll, far longer than the client waits: only news can end it. */
  CompletableFuture<JsonNode> poll() {
    return client.begin("GET", path(300_000), "").thenApplyAsync(reply -> take(reply.ok()));
  }

  JsonNode pollUntil(Predicate<JsonNode> wanted) {
    while (true) {
      JsonNode sync = poll().join();
      if (wanted.test(sync)) return sync;
    }
  }

  String path(int timeoutMillis) {
    String filter =
        "{\"room\":{\"timeline\":{\"limit\":%d},\"state\":{\"lazy_load_members\":%b}}}"
            .formatted(limit, lazy);
    return "/sync?chat.harbor.extensions=true&timeout="
        + timeoutMillis
        + "&since="
        + since
        + "&filter="
        + URLEncoder.encode(filter, UTF_8);
  }

  static JsonNode joined(JsonNode sync, String room) {
    return sync.at("/rooms/join").path(room);
  }

  JsonNode take(JsonNode sync) {
    since = sync.path("next_batch").asText();
    if (sync.path("chat.harbor.afresh").asBoolean()) rooms.clear();
    sync.at("/rooms/leave").fieldNames().forEachRemaining(rooms::remove);
    sync.at("/rooms/invite").fieldNames().forEachRemaining(rooms::remove);
    for (var room : sync.at("/rooms/join").properties()) take(room.getKey(), room.getValue());
    return sync;
  }

  private void take(String room, JsonNode news) {
    Copy copy = rooms.computeIfAbsent(room, id -> new Copy());
    if (news.at("/state/chat.harbor.whole").asBoolean()) copy.state.clear();
    news.at("/state/events").forEach(event -> putState(copy.state, event));
    news.at("/timeline/events").forEach(event -> putState(copy.state, event));

    Consumer<JsonNode> keep = event -> copy.events.put(event.path("event_id").asText(), event);
    if (news.at("/timeline/limited").asBoolean()) {
      copy.events.clear();
      client.history(room, "b", 1_000).forEach(keep);
    }
    news.at("/timeline/events").forEach(keep);
    news.path("chat.harbor.superseded").forEach(keep);
    news.path("chat.harbor.withdrawn").fieldNames().forEachRemaining(copy.events::remove);
  }

  static void putState(Map<String, JsonNode> state, JsonNode event) {
    if (!event.has("state_key")) return;
    String slot = event.path("type").asText() + "/" + event.path("state_key").asText();
    state.put(slot, event.path("content"));
  }

  Set<String> rooms() {
    return rooms.keySet();
  }

  List<JsonNode> timeline(String room) {
    return requireNonNull(rooms.get(room)).events.values().stream()
        .sorted(Comparator.comparing(event -> event.at("/unsigned/chat.harbor.order").asText()))
        .toList();
  }

  List<String> texts(String room) {
    return Client.bodies(timeline(room));
  }

  Map<String, JsonNode> state(String room) {
    return requireNonNull(rooms.get(room)).state;
  }
}
