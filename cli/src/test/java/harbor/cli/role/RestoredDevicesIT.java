package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.PrintedBadge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host gets a new store, and its guests' private talk comes back by a restore. */
class RestoredDevicesIT {
  @TempDir Path folder;
  private SmallVenue venue;
  private RunningNode home;
  private String token;
  private String room;

  @BeforeEach
  void talkInPrivate() throws Exception {
    venue = new SmallVenue(folder);
    home = venue.startHome();
    home.join(venue.room);
    token = signIn();
    room = home.callAs(token, "POST", "v3/createRoom", "{}").path("room_id").asText();
    home.callAs(token, "PUT", "v3/rooms/" + room + "/send/m.room.message/1", textOf("walrus"));
  }

  private static String textOf(String body) {
    return "{\"msgtype\": \"m.text\", \"body\": \"" + body + "\"}";
  }

  @AfterEach
  void killAll() throws Exception {
    venue.killAll();
  }

  @ParameterizedTest
  @CsvSource({"damaged, false", "damaged, true", "saved.zip, false"})
  void herTokenReadsItAndHerBadgeAloneDoesNot(String source, boolean signsInFirst)
      throws Exception {
    replaceTheStore();
    String early = signsInFirst ? signIn() : null;
    restore(source);

    assertThat(textsFor(early != null ? early : signIn())).hasSize(1).doesNotContain("walrus");
    assertThat(textsFor(token)).containsExactly("walrus");
  }

  @Test
  void nobodyReadsWhatADeviceHadThatSignedOut() throws Exception {
    home.callAs(token, "POST", "v3/logout", "{}");
    replaceTheStore();
    restore("damaged");

    assertThat(home.callAs(token, "GET", "v3/sync", "").path("errcode").asText())
        .isEqualTo("M_UNKNOWN_TOKEN");
    assertThat(textsFor(signIn())).hasSize(1).doesNotContain("walrus");
  }

  @Test
  void aStoreThatIsLostWithNoBackupTakesNoKeyAlong() throws Exception {
    venue.shell.runHarbor("backup home saved.zip");
    home.kill();
    // Only the events come back, as they would from other nodes.
    venue.shell.runHarbor("restore saved.zip home");
    Files.delete(folder.resolve("home/restored-devices"));
    Files.move(folder.resolve("home/store"), folder.resolve("lost"));
    home = venue.startHome();
    home.url();
    awaitTheImport();

    assertThat(textsFor(signIn())).hasSize(1).doesNotContain("walrus");
    assertThat(textsFor(token)).containsExactly("walrus");
  }

  @Test
  void aStockClientTalksOnInPrivateAfterItsGatewayHasLostItsStore() throws Exception {
    String toHome = " --home 127.0.0.1:" + SmallVenue.portOf(home);
    RunningNode gateway = venue.start(SmallVenue.GATEWAY + toHome);
    String port = gateway.url().substring(gateway.url().lastIndexOf(':') + 1);
    PrintedBadge ben = badgeOf("u4");
    home.callAs(token, "POST", "v3/rooms/" + room + "/invite", "{\"user_id\": \"@u4:harbor\"}");
    StockClient client = new StockClient(StockClient.Kind.NIO);
    try {
      client.logIn(gateway, "@u4:harbor", Guest.passwordOn(gateway, ben));
      Shell.await("Ben has joined", () -> !client.tries("join", room).has("error"));
      Shell.await("Ben has written", () -> !client.tries("send", "before").has("error"));
      Shell.await("it is at home", () -> textsFor(token).contains("before"));

      gateway.kill();
      Files.move(folder.resolve("gateway/store"), folder.resolve("lost"));
      gateway = venue.start(SmallVenue.GATEWAY + toHome + " --api-port " + port);
      gateway.url();

      Shell.await("Ben writes on", () -> !client.tries("send", "after").has("error"));
      Shell.await("it is at home", () -> textsFor(token).contains("after"));
      home.callAs(token, "PUT", "v3/rooms/" + room + "/send/m.room.message/2", textOf("welcome"));
      Shell.await("Ben is told", () -> client.does("shown").contains("welcome"));
      assertThat(client.does("scrollBack")).endsWith("before", "after", "welcome");
      String messages = "v3/rooms/" + room + "/messages?dir=f&limit=99";
      assertThat(
              gateway
                  .callAs(Guest.tokenOn(gateway, ben), "GET", messages, "")
                  .findValuesAsText("body"))
          .hasSize(4)
          .allMatch(text -> text.startsWith("🔒"));
    } finally {
      client.stop();
    }
  }

  @Test
  void aDamagedCopyOfTheDevicesStopsNobody() throws Exception {
    home.kill();
    Files.writeString(
        folder.resolve("home/hosted-devices"), "guest/u3=rubbish\nu3=rubbish\nu4=\\u12");
    home = venue.startHome();
    home.url();

    assertThat(textsFor(token)).containsExactly("walrus");
    assertThat(textsFor(signIn())).hasSize(1);
  }

  private String signIn() throws Exception {
    return Guest.tokenOn(home, badgeOf("u3"));
  }

  private PrintedBadge badgeOf(String user) throws Exception {
    return PrintedBadge.parse(
        Files.readString(folder.resolve("v/badges/" + user + ".badge")).strip());
  }

  private void replaceTheStore() throws Exception {
    venue.shell.runHarbor("backup home saved.zip");
    home.kill();
    Files.move(folder.resolve("home/store"), folder.resolve("damaged"));
    Files.delete(folder.resolve("home/hosted-devices"));
    home = venue.startHome();
    home.url();
  }

  private void restore(String source) throws Exception {
    venue.shell.runHarbor("restore " + source + " home");
    awaitTheImport();
  }

  private void awaitTheImport() throws Exception {
    for (String file :
        List.of("home/restored.events", "home/restored-unsent.events", "home/restored-devices"))
      Shell.await("it is taken in", () -> !Files.exists(folder.resolve(file)));
  }

  private List<String> textsFor(String reader) throws Exception {
    return home.callAs(reader, "GET", "v3/rooms/" + room + "/messages?dir=f&limit=99", "")
        .findValuesAsText("body");
  }
}
