package harbor.cli.browser;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import harbor.cli.role.SmallVenue;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.UUID;

/**
 * A machine that runs a node. Browsers reach it at one address, however often the node restarts.
 */
final class Host implements AutoCloseable {
  // Whatever the locale, ASCII gets through a command line.
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

  private final SmallVenue venue;
  private final Hall hall;
  private final int station;
  private final String arguments;
  private final Cable toBrowsers;
  private RunningNode node;

  Host(SmallVenue venue, Hall hall, int station, String arguments, Cable toBrowsers)
      throws Exception {
    this.venue = venue;
    this.hall = hall;
    this.station = station;
    this.arguments = arguments;
    this.toBrowsers = toBrowsers;
    node = venue.start(arguments);
    toBrowsers.leadTo(apiPort());
  }

  RunningNode node() {
    return node;
  }

  Cable toBrowsers() {
    return toBrowsers;
  }

  /** As its owner sees it. A browser trusts loopback, as it does HTTPS. */
  String localAddress() throws Exception {
    return addressAt("127.0.0.1");
  }

  /** As a stranger on the Wi-Fi sees it: over plain HTTP, this is no secure context. */
  String publicAddress() throws Exception {
    return addressAt(Browsers.OTHER_MACHINE);
  }

  /** Acts as the owner, through the client API and not the app. The path follows "v3/". */
  JsonNode call(String method, String path, Map<String, ?> body) throws Exception {
    JsonNode answer = node.call(method, "v3/" + path, JSON.writeValueAsString(body));
    assertThat(answer.has("errcode")).as(answer.toString()).isFalse();
    return answer;
  }

  /** Returns its id in the form that {@link RunningNode} takes. */
  String createRoom(String name) throws Exception {
    Map<String, ?> room = Map.of("name", name, "preset", "public_chat");
    return call("POST", "createRoom", room).path("room_id").asText().replaceAll("!|:harbor", "");
  }

  void say(String room, String text) throws Exception {
    String path = "rooms/" + RunningNode.id(room) + "/send/m.room.message/" + UUID.randomUUID();
    call("PUT", path, Map.of("msgtype", "m.text", "body", text));
  }

  /** Says "WORD 1." and so on. */
  void sayMany(String room, String word, int count) throws Exception {
    for (int i = 1; i <= count; i++) say(room, word + " " + i + ".");
  }

  void awaitText(String room, String text) throws Exception {
    Shell.await("a node holds " + text, () -> node.texts(room).contains(text));
  }

  void leaveHall() throws Exception {
    hall.leave(station);
    Shell.await("a node is alone", () -> node.status().path("neighbours").asInt(-1) == 0);
  }

  /** As {@link #leaveHall}, for a node that keeps other links. */
  void dropRadio() throws IOException {
    hall.leave(station);
  }

  void enterHall() throws IOException {
    hall.enter(station);
  }

  /** For a fault that is neither a crash nor the cable's. See {@link Tether}. */
  void letPagesGo() {
    toBrowsers.noteFailure();
  }

  /** By SIGKILL. */
  void crash() throws InterruptedException {
    letPagesGo();
    node.kill();
  }

  void restart() throws Exception {
    node = venue.start(arguments);
    toBrowsers.leadTo(apiPort());
  }

  private String addressAt(String name) throws Exception {
    return URI.create(node.url()).getScheme() + "://" + name + ":" + toBrowsers.port();
  }

  int apiPort() throws Exception {
    return URI.create(node.url()).getPort();
  }

  @Override
  public void close() throws IOException {
    toBrowsers.close();
  }
}
