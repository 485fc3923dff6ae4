package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.room.identity.PrintedBadge;
import java.nio.file.Files;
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

/** matrix-js-sdk, started as Element Web starts it: with encryption, threads and lazy members. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = ThreadMode.SEPARATE_THREAD)
class ElementFeaturesIT {
  private static final String ANA = "@u3:harbor";
  private static final String BEN = "@u4:harbor";

  private SmallVenue venue;
  private RunningNode home;
  private StockClient client;
  private String room;

  @BeforeEach
  void logInAsAModerator(@TempDir Path folder) throws Exception {
    client = new StockClient(StockClient.Kind.JS_SDK);
    venue = new SmallVenue(folder);
    home = venue.startHome();
    String creation =
        """
        {"name": "Hallway", "topic": "Rude", "visibility": "public",
         "power_level_content_override": {"users": {"@u3:harbor": 50}}}""";
    room = home.call("POST", "v3/createRoom", creation).path("room_id").asText().substring(1, 41);
    String badge = Files.readString(venue.shell.folder().resolve("v/badges/u3.badge")).strip();
    String password = Guest.passwordOn(home, PrintedBadge.parse(badge));
    Shell.await("the node has caught up", () -> !home.status().path("catching_up").asBoolean());
    client.does("logIn", home.url(), ANA, password, "as Element");
    client.does("join", RunningNode.id(room));
    client.awaits("rooms", List.of("Hallway"));
  }

  @AfterEach
  void stopAll() throws Exception {
    venue.killAll();
    client.stop();
  }

  @Test
  void pollsAreReadAndWrittenAndCountedAsTheNodeCountsThem() throws Exception {
    client.does("startPoll", "Tea?", "Green", "Black");
    client.awaits("polls", List.of("Tea?, m.poll.disclosed, 1, Green 0, Black 0, open"));
    assertThat(home.texts(room)).containsExactly("📊 Tea?\n1️⃣ Green\n2️⃣ Black");
    client.does("vote", "Tea?", "Green");
    client.does("vote", "Tea?", "Black");
    reactToThePoll("1\\u20e3");
    client.does("endPoll", "Tea?");
    reactToThePoll("2\\u20e3");
    String text =
        "\\ud83d\\udcca Cake?\\n1\\ufe0f\\u20e3 Yes\\n2\\ufe0f\\u20e3 More\\n#harbor max=2 hidden";
    home.say(room, text);
    String tea = "Tea?, m.poll.disclosed, 1, Green 1, Black 1, ended";
    client.awaits("polls", List.of(tea, "Cake?, m.poll.undisclosed, 2, Yes 0, More 0, open"));
    client.does("vote", "Cake?", "Yes", "More");
    reactToThePoll("\\ud83d\\udd12 1,1");

    client.awaits("polls", List.of(tea, "Cake?, m.poll.undisclosed, 2, Yes 1, More 1, ended"));
    assertThat(polls().findValues("counts")).map(String::valueOf).containsExactly("[1,1]", "[1,1]");
    assertThat(polls().findValuesAsText("drift")).containsOnly("none");
    assertThat(client.tries("startPoll", "Alone?", "Yes").path("error").asText())
        .isEqualTo("M_UNRECOGNIZED");
  }

  private JsonNode polls() throws Exception {
    String path = "unstable/chat.harbor/rooms/" + RunningNode.id(room) + "/stage";
    return home.call("GET", path, "").path("polls");
  }

  /** To the latest. */
  private void reactToThePoll(String key) throws Exception {
    home.call(
        "PUT",
        "v3/rooms/" + RunningNode.id(room) + "/send/m.reaction/" + UUID.randomUUID(),
        """
        {"m.relates_to": {"event_id": "%s", "key": "%s"}}"""
            .formatted(polls().path(0).path("event_id").asText(), key));
  }

  /** One story, since starting the node and the client takes longer than all of its steps. */
  @Test
  void hearsOfMentionsModeratesTalksInThreadsAndMakesARoom() throws Exception {
    home.say(room, "Lunch?");
    home.say(room, "Over to Ana");
    client.awaits("highlighted", List.of("Over to Ana"));
    client.awaits("unread", List.of("2", "1"));
    client.does("markRead");
    client.awaits("unread", List.of("0", "0"));
    client.does("mute");

    home.call(
        "POST", "v3/rooms/" + RunningNode.id(room) + "/invite", "{\"user_id\": \"" + BEN + "\"}");
    client.does("kick", BEN, "by mistake");
    assertThat(client.tries("kick", BEN).path("error").asText()).isEqualTo("M_FORBIDDEN");
    client.does("ban", BEN);
    client.does("unban", BEN);
    List<String> changes =
        List.of("/invite/", "invite/leave/by mistake", "leave/ban/", "ban/leave/");
    Shell.await("each change is shown", () -> client.does("memberships", BEN).equals(changes));
    client.does("removeTopic");
    client.awaits("topic", List.of("(none)"));

    client.does("sendInThread", "Lunch?", "At noon");
    client.awaits("threads", List.of("Lunch?", "At noon"));
    assertThat(client.does("shown")).containsExactly("Lunch?", "Over to Ana");

    assertThat(client.does("createRoom", "Secret", "encrypted"))
        .singleElement()
        .asString()
        .contains("Turn off end-to-end encryption");
    assertThat(client.does("createRoom", "Plain")).isEmpty();
    client.awaits("rooms", List.of("Hallway", "Plain"));

    client.does("ignore", "@u1:harbor");
    home.say(room, "Unwanted");
    client.does("send", "Quiet here");
    client.awaits("shown", List.of("Lunch?", "Over to Ana", "Quiet here"));
  }
}
