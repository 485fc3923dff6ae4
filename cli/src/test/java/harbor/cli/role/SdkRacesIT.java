package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What matrix-js-sdk shows where its syncs and its pages overtake one another, and after edits. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = ThreadMode.SEPARATE_THREAD)
class SdkRacesIT {
  private SmallVenue venue;
  private RunningNode home;
  private RunningNode ana;
  private StallingProxy internet;
  private StockClient client;
  private String room;

  @BeforeEach
  void anaIsInARoomOfTheHomeServers(@TempDir Path folder) throws Exception {
    client = new StockClient(StockClient.Kind.JS_SDK);
    venue = new SmallVenue(folder);
    home = venue.startHome();
    String creation = "{\"name\": \"Hallway\", \"visibility\": \"public\"}";
    room = home.call("POST", "v3/createRoom", creation).path("room_id").asText().substring(1, 41);
    internet = new StallingProxy(SmallVenue.portOf(home));
    ana = venue.start(SmallVenue.ANA + " --home 127.0.0.1:" + internet.port());
    ana.join(room);
    home.say(room, "First");
    ana.awaitTexts(room, "First");
  }

  @AfterEach
  void stopAll() throws Exception {
    venue.killAll();
    internet.close();
    client.stop();
  }

  @Test
  void aReadingThatOvertakesAPageIsRepeated() throws Exception {
    internet.cut();
    home.say(room, "Late");
    anaTalksAndLogsIn();
    client.does("hold", "messages");
    client.does("startScrolling");
    client.does("awaitHeld", "messages");
    internet.mend();
    client.awaits("shown", List.of());
    client.does("release", "messages");
    assertThat(client.does("scrollBack")).contains("First").doesNotContain("Line 12");

    client.awaits("scrollBack", ana.texts(room));
  }

  @Test
  void lateStateCountsThoughTheReaderScrolledToItFirst() throws Exception {
    internet.cut();
    home.call("PUT", path("state/m.room.topic"), "{\"topic\": \"Hall B\"}");
    anaTalksAndLogsIn();
    client.does("hold", "sync");
    internet.mend();
    Shell.await(
        "the node has the topic",
        () -> ana.call("GET", path("state/m.room.topic"), "").has("topic"));
    client.does("scrollBack");
    client.does("release", "sync");

    client.awaits("topic", List.of("Hall B"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "threads", "kept"})
  void editsComeAndGoWithoutAReading(String options) throws Exception {
    String message =
        home.call("GET", path("messages?dir=b&limit=1"), "").at("/chunk/0/event_id").asText();
    String second = edit(message, "Second");
    Shell.await("the node has the edit", () -> ana.texts(room).size() == 2);
    logIn(options);
    awaitText("shown", "Second");
    internet.cut();
    home.say(room, "Late");
    ana.say(room, "Known");
    internet.mend();
    client.awaits("shown", List.of());
    awaitText("everything", "Second");
    home.say(room, "Since the reading");

    String third = edit(message, "Third");
    awaitText("everything", "Third");
    home.call("PUT", path("redact/" + third + "/1"), "{}");
    awaitText("everything", "Second");
    home.call("PUT", path("redact/" + second + "/2"), "{}");
    awaitText("everything", "First");
    edit(message, "Fourth");
    awaitText("everything", "Fourth");
    assertThat(client.does("shown")).contains("Since the reading");
  }

  private void awaitText(String verb, String text) throws Exception {
    Shell.await(text + " is shown", () -> client.does(verb).indexOf(text) == 0);
  }

  private String edit(String message, String text) throws Exception {
    String content =
        """
        {"msgtype": "m.text", "body": "* %1$s",
         "m.new_content": {"msgtype": "m.text", "body": "%1$s"},
         "m.relates_to": {"rel_type": "m.replace", "event_id": "%2$s"}}""";
    String path = path("send/m.room.message/" + UUID.randomUUID());
    return home.call("PUT", path, content.formatted(text, message)).path("event_id").asText();
  }

  /** The client's first sync has only the end of this talk. */
  private void anaTalksAndLogsIn() throws Exception {
    for (int i = 1; i <= 12; i++) ana.say(room, "Line " + i);
    logIn("short");
  }

  private void logIn(String options) throws Exception {
    client.does("useToken", ana.url(), "@u3:harbor", ana.password(), options);
    client.does("join", RunningNode.id(room));
  }

  private String path(String end) {
    return "v3/rooms/" + RunningNode.id(room) + "/" + end;
  }
}
