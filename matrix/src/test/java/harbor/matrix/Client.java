package harbor.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls the API over HTTP. Every response is held against the Matrix specification. */
final class Client {
  static final ObjectMapper JSON = new ObjectMapper();
  static final String V3 = "/_matrix/client/v3";
  static final String HARBOR = "/_matrix/client/unstable/chat.harbor";
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final AtomicInteger TRANSACTIONS = new AtomicInteger();

  record Reply(int status, HttpHeaders headers, JsonNode json) {
    String error() {
      return status + " " + json.path("errcode").asText();
    }

    JsonNode ok() {
      assertThat(status).as("%s", json).isEqualTo(200);
      return json;
    }
  }

  private final Supplier<InetSocketAddress> address;
  private final @Nullable String token;

  Client(Supplier<InetSocketAddress> address, @Nullable String token) {
    this.address = address;
    this.token = token;
  }

  String token() {
    return String.valueOf(token);
  }

  /** A path that does not start with /_matrix is under v3. In the body, ' stands for ". */
  CompletableFuture<Reply> begin(String method, String path, String body) {
    String whole =
        path.startsWith("/_matrix") || path.startsWith("/.well-known") ? path : V3 + path;
    URI uri = URI.create("http://localhost:" + address.get().getPort() + whole);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri)
            .timeout(Duration.ofMinutes(1))
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    if (token != null) request.header("Authorization", "Bearer " + token);
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response -> {
              JsonNode json = parse(response.body());
              if (response.statusCode() == 200) MatrixSpec.check(method, uri.getRawPath(), json);
              else MatrixSpec.checkError(json);
              return new Reply(response.statusCode(), response.headers(), json);
            });
  }

  HttpResponse<InputStream> openStream(String since) {
    return openStream(since, false);
  }

  HttpResponse<InputStream> openStream(String since, boolean isCompact) {
    String query = (isCompact ? "?compact=1&since=" : "?since=") + since;
    URI uri = URI.create("http://localhost:" + address.get().getPort() + HARBOR + "/sync" + query);
    HttpRequest request =
        HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build();
    return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream()).join();
  }

  Reply call(String method, String path, String body) {
    return begin(method, path, body).join();
  }

  JsonNode get(String path) {
    return call("GET", path, "").ok();
  }

  JsonNode post(String path, String body) {
    return call("POST", path, body).ok();
  }

  JsonNode put(String path, String body) {
    return call("PUT", path, body).ok();
  }

  String createRoom() {
    return post("/createRoom", "{'preset': 'public_chat'}").path("room_id").asText();
  }

  Reply trySend(String room, String type, String content) {
    return call(
        "PUT", "/rooms/" + room + "/send/" + type + "/t" + TRANSACTIONS.incrementAndGet(), content);
  }

  String send(String room, String type, String content) {
    return trySend(room, type, content).ok().path("event_id").asText();
  }

  String say(String room, String text) {
    return send(room, "m.room.message", text(text));
  }

  static String text(String text) {
    return "{'msgtype': 'm.text', 'body': '" + text + "'}";
  }

  JsonNode event(String room, String id) {
    return get("/rooms/" + room + "/event/" + id);
  }

  /** Reads the whole history, a page at a time. */
  List<JsonNode> history(String room, String direction, int pageSize) {
    List<JsonNode> events = new ArrayList<>();
    String from = "";
    do {
      JsonNode page =
          get(
              "/rooms/"
                  + room
                  + "/messages?dir="
                  + direction
                  + "&limit="
                  + pageSize
                  + "&from="
                  + from);
      page.path("chunk").forEach(events::add);
      from = page.path("end").asText();
    } while (!from.isEmpty());
    return events;
  }

  List<String> texts(String room) {
    return bodies(history(room, "f", 1_000));
  }

  static List<String> bodies(Iterable<JsonNode> events) {
    List<String> bodies = new ArrayList<>();
    for (JsonNode event : events) {
      if (event.path("content").has("body")) bodies.add(event.at("/content/body").asText());
    }
    return bodies;
  }

  /** JSON for a query. ' stands for ". */
  static String encode(String json) {
    return URLEncoder.encode(json.replace('\'', '"'), UTF_8);
  }

  static JsonNode json(String text) {
    return parse(text.replace('\'', '"'));
  }

  static JsonNode parse(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException e) {
      throw new AssertionError("not JSON: " + text, e);
    }
  }
}
