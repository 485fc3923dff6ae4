package harbor.cli.role;

import static harbor.cli.role.StockClient.Kind.HYDROGEN;
import static harbor.cli.role.StockClient.Kind.JS_SDK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.room.identity.PrintedBadge;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What docs/clients.md says of each client. */
@ParameterizedClass
@EnumSource(StockClient.Kind.class)
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = ThreadMode.SEPARATE_THREAD)
class StockClientStoriesIT {
  private static final String ANA = "@u3:harbor";
  private static final String BEN = "@u4:harbor";
  private static final String UNSENT = " [\u26a0 only on this device]";

  @Parameter StockClient.Kind kind = JS_SDK;
  private SmallVenue venue;
  private RunningNode home;
  private StallingProxy internet;
  private StockClient client;
  private String room;

  @BeforeEach
  void makeARoomThatAnaModerates(@TempDir Path folder) throws Exception {
    client = new StockClient(kind);
    venue = new SmallVenue(folder);
    home = venue.startHome();
    internet = new StallingProxy(SmallVenue.portOf(home));
    String creation =
        """
        {"name": "Hallway", "visibility": "public",
         "power_level_content_override": {"users": {"@u3:harbor": 50}}}""";
    room = home.call("POST", "v3/createRoom", creation).path("room_id").asText().substring(1, 41);
  }

  @AfterEach
  void stopAll() throws Exception {
    venue.killAll();
    internet.close();
    client.stop();
  }

  @Test
  void joinsScrollsBackTalksAndModerates() throws Exception {
    RunningNode ana = logInOnAnasPhone();
    List<String> lines = new ArrayList<>();
    for (int i = 1; i <= 60; i++) lines.add("Line " + i);
    for (String line : lines) home.say(room, line);
    ana.awaitTexts(room, lines.toArray(String[]::new));

    // New talk overtakes catch-up, so the lines can be there before the older room is.
    awaitCatchUp(ana);
    if (kind != HYDROGEN) assertThat(client.does("directory")).contains("Hall", "Hallway");
    join(ana);
    client.awaits("scrollBack", lines);

    client.does("send", "Where is lunch?");
    lines.add("Where is lunch?");
    home.awaitTexts(room, lines.toArray(String[]::new));
    home.say(room, "In hall B");
    Shell.await("the answer is shown", () -> client.does("shown").contains("In hall B"));
    client.does("reply", "In hall B", "Thanks");
    Shell.await("the reply has arrived", () -> home.texts(room).contains("Thanks"));
    home.say(room, "Buy my book");
    Shell.await("the spam is shown", () -> client.does("shown").contains("Buy my book"));
    client.does("remove", "Buy my book");
    lines.addAll(List.of("In hall B", "Thanks (re: In hall B)", "(deleted: )"));
    client.awaits("scrollBack", lines);
    Shell.await("the spam is gone", () -> !home.texts(room).contains("Buy my book"));

    if (kind == HYDROGEN) {
      assertThat(client.does("errors")).isEmpty();
      return;
    }
    client.does("markRead");
    home.call("POST", path("invite"), "{\"user_id\": \"" + BEN + "\"}");
    awaitBen(ana, "invite");
    client.does("kick", BEN);
    awaitBen(home, "leave");
    client.does("ban", BEN);
    awaitBen(home, "ban");
    client.does("unban", BEN);
    awaitBen(home, "leave");
    assertThat(client.tries("ban", "@u1:harbor").path("error").asText()).isEqualTo("M_FORBIDDEN");
  }

  @Test
  void marksWhatHasNotLeftAndMendsTheOrderAfterASplit() throws Exception {
    RunningNode ana = logInOnAnasPhone();
    home.say(room, "Welcome");
    ana.awaitTexts(room, "Welcome");
    join(ana);
    client.awaits("shown", List.of("Welcome"));

    internet.cut();
    // More than a sync's usual limit, so that a careless gap would swallow some.
    List<String> late = new ArrayList<>();
    for (int i = 1; i <= 25; i++) late.add("Late " + i);
    for (String line : late) home.say(room, line);
    client.does("send", "Anyone?");
    client.awaits("shown", List.of("Welcome", "Anyone?" + UNSENT));

    internet.mend();
    List<String> inOrder = new ArrayList<>(List.of("Welcome", "Anyone?"));
    List<String> asTheyCame = new ArrayList<>(inOrder);
    inOrder.addAll(1, late);
    asTheyCame.addAll(late);
    home.awaitTexts(room, inOrder.toArray(String[]::new));
    ana.awaitTexts(room, inOrder.toArray(String[]::new));
    // Hydrogen never moves an event that it has stored, and nio has no timeline of its own.
    client.awaits("scrollBack", kind == HYDROGEN ? asTheyCame : inOrder);
    client.awaits("shown", kind == JS_SDK ? inOrder : asTheyCame);
    if (kind != HYDROGEN) return;

    client.stop();
    client = new StockClient(kind);
    client.logIn(ana, ANA, ana.password());
    client.does("open", "Hallway");
    client.awaits("scrollBack", inOrder);
  }

  @Test
  void showsWhatCameLateWhileItsNodeRestartedAsSoonAsWhatIsNew() throws Exception {
    String phone = SmallVenue.ANA + " --lan lo --home 127.0.0.1:" + internet.port();
    RunningNode ana = venue.start(venue.shell, phone);
    int port = URI.create(ana.url()).getPort();
    String peer = " --lan lo --peer 127.0.0.1:" + ana.said("UDP port (\\d+)");
    RunningNode ben = venue.start(venue.shell, SmallVenue.BEN + peer);
    ben.join(room);
    awaitBen(home, "join");
    try (StallingProxy door = new StallingProxy(port)) {
      client.does("logIn", "http://127.0.0.1:" + door.port(), ANA, ana.password());
      join(ana);
      internet.cut();
      home.say(room, "Late");
      ben.say(room, "Known");
      client.awaits("shown", List.of("Known"));

      door.cut();
      ana.kill();
      home.say(room, "New");
      internet.mend();
      venue
          .start(venue.shell, phone + " --api-port " + port)
          .awaitTexts(room, "Late", "Known", "New");
      door.mend();

      String look = kind == JS_SDK ? "scrollBack" : "shown";
      Shell.await("the new message is shown", () -> client.does(look).contains("New"));
      if (kind == JS_SDK) {
        assertThat(client.does(look)).containsExactlyInAnyOrder("Late", "Known", "New");
        client.awaits(look, List.of("Late", "Known", "New"));
      } else {
        Shell.await("the late one is shown", () -> client.does(look).contains("Late"));
      }
    }
  }

  @Test
  void isGivenWhatCameLateInARestartThoughItIsFarBackAndAnOwnMessageIsMarked() throws Exception {
    String phone = SmallVenue.ANA + " --lan lo --home 127.0.0.1:" + internet.port();
    RunningNode ana = venue.start(venue.shell, phone);
    int port = URI.create(ana.url()).getPort();
    try (StallingProxy door = new StallingProxy(port)) {
      client.does("logIn", "http://127.0.0.1:" + door.port(), ANA, ana.password());
      join(ana);
      internet.cut();
      home.say(room, "Late");
      for (int i = 1; i <= 60; i++) ana.say(room, "Line " + i);
      Shell.await("a mark is shown", () -> client.does("shown").contains("Line 60" + UNSENT));

      door.cut();
      ana.kill();
      internet.mend();
      RunningNode again = venue.start(venue.shell, phone + " --api-port " + port);
      Shell.await("the node has the late message", () -> again.texts(room).contains("Late"));
      door.mend();

      String look = kind == JS_SDK ? "scrollBack" : "shown";
      Shell.await("the late message is shown", () -> client.does(look).contains("Late"));
      Shell.await("the mark is off", () -> client.does(look).contains("Line 60"));
    }
  }

  @ParameterizedTest(name = "its disk is lost: {0}")
  @ValueSource(booleans = {false, true})
  void losesTheSpamAndLearnsTheNameOfABusyRoomAfterItsNodeWasAway(boolean losesItsDisk)
      throws Exception {
    // Sessions are lost with the disk, and Hydrogen cannot be given the password as its token.
    assumeFalse(losesItsDisk && kind == HYDROGEN);
    String toHome = " --home 127.0.0.1:" + internet.port();
    String phone = SmallVenue.ANA + " --lan lo" + toHome;
    RunningNode ana = venue.start(venue.shell, phone);
    RunningNode ben = venue.start(SmallVenue.BEN + toHome);
    RunningNode organiser = venue.start(venue.addOrganiser("Olga") + toHome);
    int port = URI.create(ana.url()).getPort();
    try (StallingProxy door = new StallingProxy(port)) {
      String url = "http://127.0.0.1:" + door.port();
      client.does(losesItsDisk ? "useToken" : "logIn", url, ANA, ana.password());
      join(ana);
      ben.join(room);
      ben.say(room, "Buy my book");
      client.awaits("shown", List.of("Buy my book"));

      door.cut();
      ana.kill();
      Path folder = venue.shell.folder();
      if (losesItsDisk) Files.move(folder.resolve("ana/store"), folder.resolve("lost"));
      String ban = "{\"user_id\": \"" + BEN + "\"}";
      Shell.await(
          "the ban is taken",
          () -> !organiser.call("POST", "unstable/chat.harbor/ban", ban).has("errcode"));
      home.call("PUT", path("state/m.room.name"), "{\"name\": \"Foyer\"}");
      home.say(room, "Late");
      venue.start(venue.shell, phone + " --api-port " + port).awaitTexts(room, "Late");
      door.mend();

      Shell.await(
          "the new name is shown while the talk goes on",
          () -> {
            home.say(room, "More");
            return client.does("rooms").contains("Foyer");
          });
      String look = kind == JS_SDK ? "scrollBack" : "shown";
      Shell.await("the late message is shown", () -> client.does(look).contains("Late"));
      Shell.await("the spam is gone", () -> !client.does(look).contains("Buy my book"));
    }
  }

  @Test
  void saysWhyAMessageWasWithdrawn() throws Exception {
    RunningNode ana = logInOnAnasPhone();
    String peer = " --lan lo --peer 127.0.0.1:" + ana.said("UDP port (\\d+)");
    RunningNode ben = venue.start(venue.shell, SmallVenue.BEN + peer);
    ben.join(room);
    awaitBen(home, "join");
    join(ana);

    internet.cut();
    ben.say(room, "Buy my book");
    client.awaits("shown", List.of("Buy my book"));
    home.call("POST", path("ban"), "{\"user_id\": \"" + BEN + "\"}");
    internet.mend();

    client.awaits("shown", List.of("(deleted: Withdrawn: banned)"));
    assertThat(ana.texts(room)).isEmpty();
  }

  @Test
  void talksAsAGuestOfAGateway() throws Exception {
    RunningNode gateway = venue.start(SmallVenue.GATEWAY + " --home 127.0.0.1:" + internet.port());
    String code = Files.readString(venue.shell.folder().resolve("v/badges/u3.badge")).strip();
    client.logIn(gateway, ANA, Guest.passwordOn(gateway, PrintedBadge.parse(code)));
    join(gateway);

    internet.cut();
    client.does("send", "Anyone?");
    client.awaits("shown", List.of("Anyone?" + UNSENT));
    internet.mend();

    client.awaits("shown", List.of("Anyone?"));
    home.awaitTexts(room, "Anyone?");
    JsonNode last = home.call("GET", path("messages?dir=b&limit=1"), "").at("/chunk/0");
    assertThat(last.path("sender").asText()).isEqualTo(ANA);
  }

  private RunningNode logInOnAnasPhone() throws Exception {
    RunningNode ana =
        venue.start(venue.shell, SmallVenue.ANA + " --lan lo --home 127.0.0.1:" + internet.port());
    client.logIn(ana, ANA, ana.password());
    return ana;
  }

  private void join(RunningNode node) throws Exception {
    Shell.await("the room is known", () -> node.call("GET", path("state"), "").isArray());
    awaitCatchUp(node);
    client.does("join", "!" + room + ":harbor");
    client.awaits("rooms", List.of("Hallway"));
  }

  private static void awaitCatchUp(RunningNode node) throws Exception {
    Shell.await("the node has caught up", () -> !node.status().path("catching_up").asBoolean());
  }

  private void awaitBen(RunningNode node, String membership) throws Exception {
    Shell.await(
        "Ben's membership is " + membership,
        () -> {
          JsonNode member = node.call("GET", path("state/m.room.member/" + BEN), "");
          return member.path("membership").asText().equals(membership);
        });
  }

  private String path(String end) {
    return "v3/rooms/!" + room + ":harbor/" + end;
  }
}
