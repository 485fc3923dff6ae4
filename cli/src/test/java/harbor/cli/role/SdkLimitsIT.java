package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What matrix-js-sdk keeps through a reading, though it should not. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = ThreadMode.SEPARATE_THREAD)
class SdkLimitsIT {
  private SmallVenue venue;
  private RunningNode home;
  private RunningNode ana;
  private StallingProxy internet;
  private StockClient client;

  @BeforeEach
  void anaIsInTheHall(@TempDir Path folder) throws Exception {
    client = new StockClient(StockClient.Kind.JS_SDK);
    venue = new SmallVenue(folder);
    home = venue.startHome();
    internet = new StallingProxy(SmallVenue.portOf(home));
    ana = venue.start(SmallVenue.ANA + " --home 127.0.0.1:" + internet.port());
    home.join(venue.room);
    ana.join(venue.room);
    home.say(venue.room, "First");
    ana.awaitTexts(venue.room, "First");
  }

  @AfterEach
  void stopAll() throws Exception {
    venue.killAll();
    internet.close();
    client.stop();
  }

  @Test
  void withTimelinesALateMessageMovesToItsPlaceIfTheProgramAllowsResets() throws Exception {
    logIn("resettable");
    aMessageComesLate();

    assertThat(client.does("everything")).containsExactly("First", "Late", "Known");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/m82-sdk-keeps-old-timelines.md",
      withExceptions = AssertionError.class)
  void withTimelinesALateMessageMovesToItsPlace() throws Exception {
    logIn("kept");
    aMessageComesLate();

    assertThat(client.does("everything")).containsExactly("First", "Late", "Known");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/m88-sdk-keeps-a-deleted-reaction.md",
      withExceptions = AssertionError.class)
  void aReactionCanBeDeletedAfterAReading() throws Exception {
    logIn("");
    String room = "v3/rooms/" + RunningNode.id(venue.room);
    String first =
        home.call("GET", room + "/messages?dir=b&limit=1", "").at("/chunk/0/event_id").asText();
    String vote =
        "{\"m.relates_to\": {\"rel_type\": \"m.annotation\", \"key\": \"+\", \"event_id\": \"%s\"}}";
    String reaction =
        home.call("PUT", room + "/send/m.reaction/vote", vote.formatted(first))
            .path("event_id")
            .asText();
    client.awaits("shown", List.of("First [+]"));
    aMessageComesLate();
    client.does("everything");

    home.call("PUT", room + "/redact/" + reaction + "/unvote", "{}");
    home.say(venue.room, "Last");
    Shell.await("the last message is shown", () -> client.does("shown").contains("Last"));

    assertThat(client.does("everything")).containsExactly("First", "Late", "Known", "Last");
  }

  private void logIn(String timelines) throws Exception {
    client.does("useToken", ana.url(), "@u3:harbor", ana.password(), timelines);
    client.does("join", RunningNode.id(venue.room));
    client.awaits("shown", List.of("First"));
  }

  /** Returns once the client has been told to read the room again. */
  private void aMessageComesLate() throws Exception {
    internet.cut();
    home.say(venue.room, "Late");
    ana.say(venue.room, "Known");
    Shell.await("her own is shown", () -> client.does("shown").size() == 2);
    internet.mend();
    client.awaits("shown", List.of());
  }
}
