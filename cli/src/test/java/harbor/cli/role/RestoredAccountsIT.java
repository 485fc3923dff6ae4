package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.PrintedBadge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host gets a new store, and its guests' account data comes back by a restore. */
class RestoredAccountsIT {
  private static final String DATA = "v3/user/@u3:harbor/account_data/";
  private static final String BLOCKED = DATA + "m.ignored_user_list";

  @TempDir Path folder;
  private SmallVenue venue;
  private RunningNode home;
  private String token;

  @BeforeEach
  void start() throws Exception {
    venue = new SmallVenue(folder);
    startAndSignIn();
  }

  @AfterEach
  void killAll() throws Exception {
    venue.killAll();
  }

  @ParameterizedTest
  @ValueSource(strings = {"damaged", "saved.zip"})
  void eachItemEndsAsItWasLastWritten(String source) throws Exception {
    block("@u7:harbor");
    home.callAs(token, "PUT", DATA + "theme", "{\"name\": \"light\"}");
    venue.shell.runHarbor("backup home older.zip");
    block("@u8:harbor");
    block("@u9:harbor");
    venue.shell.runHarbor("backup home saved.zip");
    home.kill();
    Files.move(folder.resolve("home/store"), folder.resolve("damaged"));
    startAndSignIn();
    home.callAs(token, "PUT", DATA + "theme", "{\"name\": \"dark\"}");
    String since = home.callAs(token, "GET", "v3/sync", "").path("next_batch").asText();

    for (String each : List.of("older.zip", source, "older.zip")) {
      venue.shell.runHarbor("restore " + each + " home");
      for (String file : List.of("home/restored.events", "home/restored-accounts"))
        Shell.await("it is taken in", () -> !Files.exists(folder.resolve(file)));
    }

    assertThat(home.callAs(token, "GET", "v3/sync?since=" + since, "").findValue("ignored_users"))
        .hasToString("{\"@u9:harbor\":{}}");
    assertThat(home.callAs(token, "GET", DATA + "theme", "").path("name").asText())
        .isEqualTo("dark");
  }

  private void startAndSignIn() throws Exception {
    home = venue.startHome();
    home.url();
    String code = Files.readString(folder.resolve("v/badges/u3.badge")).strip();
    token = Guest.tokenOn(home, PrintedBadge.parse(code));
  }

  private void block(String user) throws Exception {
    home.callAs(token, "PUT", BLOCKED, "{\"ignored_users\": {\"" + user + "\": {}}}");
  }
}
