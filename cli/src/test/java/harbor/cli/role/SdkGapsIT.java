package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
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

/** What matrix-js-sdk shows after it has been away from its node. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = ThreadMode.SEPARATE_THREAD)
class SdkGapsIT {
  private static final String ANA = "@u3:harbor";

  private SmallVenue venue;
  private RunningNode home;
  private RunningNode ana;
  private StallingProxy internet;
  private StallingProxy door;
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
    door = new StallingProxy(URI.create(ana.url()).getPort());
    ana.join(room);
    awaitAna(home, "join");
    home.say(room, "First");
    ana.awaitTexts(room, "First");
  }

  @AfterEach
  void stopAll() throws Exception {
    venue.killAll();
    internet.close();
    door.close();
    client.stop();
  }

  @Test
  void whoeverDeclinesToComeBackIsShownWhatCameBeforeTheKick() throws Exception {
    logIn("");
    door.cut();
    home.say(room, "Before");
    moderateAna("kick");
    home.say(room, "After");
    moderateAna("invite");
    awaitAna(ana, "invite");
    door.mend();
    client.awaits("rooms", List.of());

    ana.call("POST", path("leave"), "{}");

    client.awaits("shown", List.of("First", "Before"));
  }

  @Test
  void withTimelinesALateMessageIsShownThoughItsReaderLeftAndJoinedAgain() throws Exception {
    logIn("kept");
    try (StallingProxy line = new StallingProxy(SmallVenue.portOf(home))) {
      RunningNode ben = venue.start(SmallVenue.BEN + " --home 127.0.0.1:" + line.port());
      ben.join(room);
      ben.say(room, "Hello");
      client.awaits("shown", List.of("First", "Hello"));
      line.cut();
      ben.say(room, "Late");
      for (int i = 1; i <= 45; i++) home.say(room, "Line " + i);
      Shell.await("the talk is shown", () -> client.does("shown").contains("Line 45"));
      client.does("everything");

      door.cut();
      ana.call("POST", path("leave"), "{}");
      ana.join(room);
      line.mend();
      Shell.await("the node has the late message", () -> ana.texts(room).contains("Late"));
      restartAna();
      door.mend();

      Shell.await("the room is read again", () -> !client.does("shown").contains("Line 20"));
      assertThat(client.does("everything")).contains("Late");
    }
  }

  @Test
  void aSecondEditIsShownAfterALimitedTimeline() throws Exception {
    String first = lastEvent(home);
    logIn("short");
    edit(first, "Second");
    Shell.await("the edit is shown", () -> client.does("shown").contains("Second"));
    door.cut();
    for (int i = 1; i <= 30; i++) home.say(room, "Line " + i);
    Shell.await("the node has the talk", () -> ana.texts(room).contains("Line 30"));
    door.mend();
    Shell.await("the talk is shown", () -> client.does("shown").contains("Line 30"));
    assertThat(client.does("shown")).doesNotContain("Second");
    assertThat(client.does("scrollBack")).contains("Second");

    edit(first, "Third");

    Shell.await("the last edit is shown", () -> client.does("scrollBack").contains("Third"));
  }

  @Test
  void anEarlierEditIsShownWhenTheOneThatCameBundledIsDeleted() throws Exception {
    String first = lastEvent(home);
    edit(first, "Second");
    String last = edit(first, "Third");
    Shell.await("the node has both edits", () -> ana.texts(room).size() == 3);
    logIn("", "Third");

    home.call("PUT", path("redact/" + last + "/undo"), "{}");

    Shell.await("the first edit is shown", () -> client.does("scrollBack").contains("Second"));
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

  @Test
  void aMarkComesOffAfterABanAndARestart() throws Exception {
    logIn("");
    internet.cut();
    client.does("send", "Anyone?");
    client.awaits("shown", List.of("First", "Anyone? [\u26a0 only on this device]"));
    String message = lastEvent(ana);
    door.cut();
    moderateAna("ban");
    internet.mend();
    Shell.await(
        "the node knows of the ban",
        () -> ana.call("GET", "v3/joined_rooms", "").path("joined_rooms").isEmpty());
    Shell.await(
        "the message has left",
        () -> !ana.call("GET", path("event/" + message), "").toString().contains("only_on_this"));
    restartAna();
    door.mend();

    client.awaits("shown", List.of("First", "Anyone?"));
  }

  private String lastEvent(RunningNode node) throws Exception {
    return node.call("GET", path("messages?dir=b&limit=1"), "").at("/chunk/0/event_id").asText();
  }

  private void restartAna() throws Exception {
    int port = URI.create(ana.url()).getPort();
    ana.stop();
    ana =
        venue.start(
            SmallVenue.ANA + " --home 127.0.0.1:" + internet.port() + " --api-port " + port);
    ana.url();
  }

  private void logIn(String timelines) throws Exception {
    logIn(timelines, "First");
  }

  private void logIn(String timelines, String shown) throws Exception {
    client.does("useToken", "http://127.0.0.1:" + door.port(), ANA, ana.password(), timelines);
    client.does("join", RunningNode.id(room));
    Shell.await("the room is shown", () -> client.does("shown").contains(shown));
  }

  private void moderateAna(String verb) throws Exception {
    String body = "{\"user_id\": \"" + ANA + "\"}";
    Shell.await("the home server acts", () -> !home.call("POST", path(verb), body).has("errcode"));
  }

  private void awaitAna(RunningNode node, String membership) throws Exception {
    Shell.await(
        "Ana's membership is " + membership,
        () -> {
          JsonNode member = node.call("GET", path("state/m.room.member/" + ANA), "");
          return member.path("membership").asText().equals(membership);
        });
  }

  private String path(String end) {
    return "v3/rooms/" + RunningNode.id(room) + "/" + end;
  }
}
