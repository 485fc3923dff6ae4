package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.process.ReservedPorts;
import harbor.room.identity.PrintedBadge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does with a home server on PostgreSQL, as docs/servers.md has it. */
class PostgresIT {
  @TempDir Path folder;
  private SmallVenue venue;
  private ScratchDatabase database;
  private String listen;
  private RunningNode home;

  @BeforeEach
  void start() throws Exception {
    venue = new SmallVenue(folder);
    database = new ScratchDatabase(folder);
    listen = "127.0.0.1:" + ReservedPorts.next();
    home = startHome(" --database " + database.url());
    home.join(venue.room);
  }

  @AfterEach
  void stop() throws Exception {
    venue.killAll();
    database.close();
  }

  @Test
  void aDumpOfARunningServerRestoresWhatWasConfirmedAndTheRestComesBackFromAGateway()
      throws Exception {
    String badge = Files.readString(folder.resolve("v/badges/u3.badge")).strip();
    String guest = Guest.tokenOn(home, PrintedBadge.parse(badge));
    RunningNode gateway = venue.start(SmallVenue.GATEWAY + " --home " + listen);
    gateway.join(venue.room);
    Talker talker = new Talker(home, venue.room);
    List<String> beforeTheDump = talker.awaitMore(20);
    database.shell.run("pg_dump", "--format=custom", "--file=harbor.dump", database.url());
    talker.awaitMore(20);
    List<String> all = new ArrayList<>(talker.stop());
    gateway.awaitTexts(venue.room, all.toArray(String[]::new));
    gateway.stop();
    home.kill();

    String restored = ScratchDatabase.urlOf(database.port, "restored");
    database.sql("CREATE DATABASE restored");
    database.shell.run(
        "pg_restore", "--single-transaction", "--no-owner", "--dbname=" + restored, "harbor.dump");
    home = startHome(" --database " + restored);
    assertThat(home.status().path("catching_up").asBoolean()).as("it doubts its store").isTrue();
    assertThat(home.texts(venue.room)).containsAll(beforeTheDump).hasSizeLessThan(all.size());
    assertThat(home.callAs(guest, "GET", "v3/account/whoami", "").path("user_id").asText())
        .isEqualTo("@u3:harbor");

    gateway = venue.start("gateway --data gateway --home " + listen);
    home.awaitTexts(venue.room, all.toArray(String[]::new));
    Shell.await("it may sign again", () -> home.tryToSay(venue.room, "restored").has("event_id"));
    all.add("restored");
    gateway.awaitTexts(venue.room, all.toArray(String[]::new));
  }

  @Test
  void theFolderRemembersItsDatabaseAndTheOrganisersToolsFindIt() throws Exception {
    home.say(venue.room, "kept in PostgreSQL");
    database.shell.runHarbor("export home Hall hall.txt");
    assertThat(folder.resolve("hall.txt")).content().contains("kept in PostgreSQL");
    assertThat(refusalOf(database.shell, "backup home saved.zip")).contains("use pg_dump");

    assertThat(home.stop()).isZero();
    assertThat(startHome("").texts(venue.room)).containsExactly("kept in PostgreSQL");
    assertThat(folder.resolve("home/store")).doesNotExist();
  }

  @Test
  void aReplacementGetsItsBansFromItsHistory() throws Exception {
    String room =
        home.call("POST", "v3/createRoom", "{\"preset\": \"public_chat\"}")
            .path("room_id")
            .asText();
    Shell.await(
        "Ana is banned",
        () ->
            !home.call("POST", "v3/rooms/" + room + "/ban", "{\"user_id\": \"@u3:harbor\"}")
                .has("errcode"));
    venue.shell.runHarbor("venue revoke v u3 --keep-nothing");

    database.shell.runHarbor("venue badge v Ana --history home --force");

    String member = "v3/rooms/" + room + "/state/m.room.member/@u6:harbor";
    Shell.await(
        "her new badge is banned",
        () -> home.call("GET", member, "").path("membership").asText().equals("ban"));
  }

  @Test
  void aRestartDoesNotWriteItsAddressAgainWhichAFullDiskWouldRefuse() throws Exception {
    home.stop();
    Files.createDirectories(folder.resolve("home/keys/database.new/obstacle"));

    assertThat(startHome(" --database " + database.url()).status().has("role")).isTrue();
  }

  @Test
  void aMistakeInTheSetUpEndsTheStartWithOneLineAndNoPassword() throws Exception {
    String second = "home --data second --badge v/badges/u1.badge --api-port 0 --database ";
    assertThat(refusalOf(database.shell, second + database.url()))
        .contains("a copy of the first one's keys");
    assertThat(refusalOf(database.shell, second + database.url() + "2")).contains("does not exist");
    assertThat(refusalOf(venue.shell, second + database.url())).contains("no password");
    Shell mistaken =
        new Shell(folder, List.of("env", "PGPASSWORD=not-" + ScratchDatabase.PASSWORD));
    assertThat(refusalOf(mistaken, second + database.url())).contains("authentication failed");
    String telling = database.url().replace("@", ":" + ScratchDatabase.PASSWORD + "@");
    assertThat(refusalOf(venue.shell, second + telling)).contains("PGPASSFILE");
  }

  /** The first one is alone with an empty database, so it never gets as far as being ready. */
  @Test
  void aStandbyTakesOverInTimeFromTheFirstConfirmationOn() throws Exception {
    home.stop();
    database.sql("CREATE DATABASE anew");
    home = startHome(" --database " + ScratchDatabase.urlOf(database.port, "anew"));
    home.url();
    Files.createDirectory(folder.resolve("second"));
    venue.shell.run("cp", "-a", "home/keys", "second");
    RunningNode second = venue.start(database.shell, "home --data second --listen 127.0.0.1:0");
    Shell.await("it stands by", () -> second.output().contains("Standing by"));

    home.join(venue.room);
    long struckAt = Calls.nowMillis();
    home.kill();
    second.say(venue.room, "in time");
    assertThat(Calls.nowMillis() - struckAt).isLessThan(10_000);
  }

  @Test
  void theBenchmarkRunsOnAnEmptyDatabaseAndOnNoOther() throws Exception {
    String bench = "bench stores --events 2000 ";
    assertThat(refusalOf(database.shell, bench + database.url()))
        .contains("belongs to a home server");
    database.sql("CREATE DATABASE empty");
    assertThat(database.shell.runHarbor(bench + ScratchDatabase.urlOf(database.port, "empty")))
        .contains("commits/s", "A start on PostgreSQL");
  }

  private RunningNode startHome(String options) throws Exception {
    return venue.start(database.shell, SmallVenue.HOME + " --listen " + listen + options);
  }

  private static String refusalOf(Shell shell, String arguments) throws Exception {
    Shell.Outcome outcome = shell.attempt(Shell.harbor(arguments));
    assertThat(outcome.exitCode()).isIn(1, 2);
    assertThat(outcome.output()).hasLineCount(1).doesNotContain(ScratchDatabase.PASSWORD);
    return outcome.output();
  }
}
