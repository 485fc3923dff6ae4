package harbor.android;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.UUID;

/** A client of a node's API. */
public record Caller(Door door) {
  public record Answer(int status, JsonNode body) {}

  public Answer call(String method, String path, String json) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(door.origin() + "/_matrix/client/" + path))
            .method(method, HttpRequest.BodyPublishers.ofString(json));
    if (!door.token().isEmpty()) request.header("Authorization", "Bearer " + door.token());
    try {
      HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
      var response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return new Answer(response.statusCode(), new ObjectMapper().readTree(response.body()));
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  public JsonNode must(String method, String path, String json) {
    Answer answer = call(method, "v3/" + path, json);
    assertThat(answer.status()).as("%s", answer).isEqualTo(200);
    return answer.body();
  }

  public String createRoom(String name) {
    String json = "{\"preset\":\"public_chat\",\"name\":\"" + name + "\"}";
    return must("POST", "createRoom", json).get("room_id").asText();
  }

  public void set(String room, String key, String value) {
    must(
        "PUT",
        "rooms/" + room + "/state/chat.harbor.setting/" + key,
        "{\"value\":\"" + value + "\"}");
  }

  public String say(String room, String text) {
    return send(room, "\"body\":\"" + text + "\"");
  }

  public String reply(String room, String target, String text) {
    return send(
        room,
        "\"body\":\""
            + text
            + "\",\"m.relates_to\":{\"m.in_reply_to\":{\"event_id\":\""
            + target
            + "\"}}");
  }

  public String send(String room, String fields) {
    String path = "rooms/" + room + "/send/m.room.message/" + UUID.randomUUID();
    return must("PUT", path, "{\"msgtype\":\"m.text\"," + fields + "}").get("event_id").asText();
  }

  public boolean holds(String room, String event) {
    return call("GET", "v3/rooms/" + room + "/event/" + event, "").status() == 200;
  }
}
