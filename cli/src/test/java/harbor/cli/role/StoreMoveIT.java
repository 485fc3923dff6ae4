package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.process.ReservedPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's move from SQLite to PostgreSQL, in a venue that has no other server. */
class StoreMoveIT {
  private static final String HOME = "home --data home --listen 127.0.0.1:0";
  private static final String MESSAGE = "{\"msgtype\": \"m.text\", \"body\": \"once\"}";

  @TempDir Path folder;
  private SmallVenue venue;
  private ScratchDatabase database;
  private String send;
  private String sent;

  @BeforeEach
  void aServerHasRunOnSqlite() throws Exception {
    venue = new SmallVenue(folder);
    database = new ScratchDatabase(folder);
    RunningNode home = venue.startHome();
    home.join(venue.room);
    send = "v3/rooms/" + RunningNode.id(venue.room) + "/send/m.room.message/first";
    sent = home.call("PUT", send, MESSAGE).path("event_id").asText();
    assertThat(sent).isNotEmpty();
    home.stop();
    Files.move(folder.resolve("home/store"), folder.resolve("home/store.old"));
  }

  @AfterEach
  void stop() throws Exception {
    venue.killAll();
    database.close();
  }

  @Test
  void theFirstAnswerHasEverythingAndOnlyTheMovedStoreIsDeleted() throws Exception {
    venue.shell.run("cp", "-a", "home/store.old", "home/store.before-upgrade");

    RunningNode home = start(HOME + " --database " + database.url());

    assertIsWhole(home);
    Shell.await("it lets go", () -> !Files.exists(folder.resolve("home/store.old/harbor.db")));
    assertThat(venue.shell.runHarbor("restore home/store.old home")).contains("already");
    assertThat(folder.resolve("home/store.before-upgrade/harbor.db")).exists();
  }

  @Test
  void aMoveThatIsKilledIsMadeAgain() throws Exception {
    Random random = new Random(1);
    Path copy = folder.resolve("home/.harbor-moving/copy");
    for (int kills = 0; kills < 3; kills++) {
      venue.shell.run("rm", "-rf", copy.toString());
      RunningNode doomed = start(HOME + " --database " + database.url());
      for (int millis = 0; millis < 120_000; millis++) {
        if (Files.exists(copy) || doomed.output().contains("Matrix API on")) break;
        Thread.sleep(1);
      }
      Thread.sleep(random.nextInt(100 + 300 * kills));
      doomed.kill();
    }

    RunningNode home = start(HOME);

    assertThat(home.texts(venue.room)).containsExactly("once");
    Shell.await("it lets go", () -> !Files.exists(folder.resolve("home/store.old/harbor.db")));
  }

  @Test
  void aMoveIsCalledOffByRenamingTheStoreBackIfTheDatabaseNeverAnswered() throws Exception {
    String nowhere = ScratchDatabase.urlOf(ReservedPorts.next(), "harbor");
    RunningNode waiting = start(HOME + " --database " + nowhere);
    Shell.await("it has tried", () -> waiting.output().contains("Standing by"));
    waiting.stop();
    Files.move(folder.resolve("home/store.old"), folder.resolve("home/store"));

    assertIsWhole(start(HOME));
  }

  @Test
  void aStoreThatIsPutBackBesideARememberedDatabaseStopsTheStart() throws Exception {
    venue.shell.run("cp", "-a", "home/store.old", "kept");
    RunningNode moved = start(HOME + " --database " + database.url());
    assertIsWhole(moved);
    moved.stop();
    Files.move(folder.resolve("kept"), folder.resolve("home/store"));

    RunningNode refused = start(HOME);

    Shell.await("it names both ways out", () -> refused.output().contains("To stay with SQLite"));
    assertThat(refused.output()).contains("home/store holds a history", "keys/database");
  }

  private RunningNode start(String arguments) throws Exception {
    return venue.start(database.shell, arguments + " --no-lan");
  }

  private void assertIsWhole(RunningNode home) throws Exception {
    assertThat(home.texts(venue.room)).containsExactly("once");
    assertThat(home.call("PUT", send, MESSAGE).path("event_id").asText()).isEqualTo(sent);
    Shell.await("it is up to date", () -> !home.status().path("catching_up").asBoolean());
  }
}
