package harbor.cli.role;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.DataFolder;
import harbor.node.store.OwnEvent;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.identity.PrintedBadge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupIT {
  private static final String ANAS_BADGE = "v/badges/u3.badge";

  @TempDir Path folder;
  private SmallVenue venue;
  private RunningNode home;

  @BeforeEach
  void startHome() throws Exception {
    venue = new SmallVenue(folder);
    home = venue.startHome();
    home.join(venue.room);
  }

  @AfterEach
  void killAll() throws Exception {
    venue.killAll();
  }

  @Test
  void aBackupMadeAmidTalkHoldsAllThatWasConfirmedAndTheOthersBringTheRest() throws Exception {
    Talker talker = new Talker(home, venue.room);
    List<String> before = talker.awaitMore(20);
    venue.shell.runHarbor("backup home saved.zip");
    talker.awaitMore(20);
    List<String> all = talker.stop();
    RunningNode ana = venue.start(SmallVenue.ANA + " --home 127.0.0.1:" + SmallVenue.portOf(home));
    ana.join(venue.room);
    ana.awaitTexts(venue.room, all.toArray(String[]::new));
    String password = home.password();
    venue.killAll();

    venue.shell.runHarbor("restore saved.zip again");
    RunningNode again = venue.start("home --data again --listen 127.0.0.1:0");

    assertThat(again.password()).isEqualTo(password);
    assertThat(again.texts(venue.room))
        .startsWith(before.toArray(String[]::new))
        .hasSizeLessThan(all.size());
    venue.start("phone --data ana --home 127.0.0.1:" + SmallVenue.portOf(again));
    again.awaitTexts(venue.room, all.toArray(String[]::new));
    assertThat(Files.getPosixFilePermissions(folder.resolve("saved.zip")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aRunningNodeGainsABackupsHistoryAndKeepsItsOwn() throws Exception {
    home.say(venue.room, "old");
    venue.shell.runHarbor("backup home saved.zip");
    home.kill();
    RunningNode gateway = venue.start(SmallVenue.GATEWAY + " --import v/venue.events");
    gateway.join(venue.room);
    gateway.say(venue.room, "new");

    venue.shell.runHarbor("restore saved.zip gateway");

    gateway.awaitTexts(venue.room, "old", "new");
    Shell.await("it is taken in", () -> !Files.exists(folder.resolve("gateway/restored.events")));
  }

  @Test
  void aRestoredMessageThatNeverLeftItsNodeIsStillSaidNotToHave() throws Exception {
    home.say(venue.room, "old");
    venue.shell.runHarbor("backup home saved.zip");
    home.kill();
    Files.move(folder.resolve("home/store"), folder.resolve("old-store"));
    RunningNode again = venue.startHome();
    again.url();

    venue.shell.runHarbor("restore saved.zip home");

    again.awaitTexts(venue.room, "old");
    String last = "v3/rooms/" + RunningNode.id(venue.room) + "/messages?dir=b&limit=1";
    assertThat(again.call("GET", last, "").at("/chunk/0/unsigned/chat.harbor.delivery").asText())
        .isEqualTo("only_on_this_device");
  }

  @Test
  void aRestoredMessageThatABrowserHadCarriedToTheNodeIsNotCalledUnsent() throws Exception {
    home.say(venue.room, "old");
    home.kill();
    try (DataFolder data = new DataFolder(folder.resolve("home"));
        Store store = data.openStore(Sqlite.NO_QUOTA)) {
      for (OwnEvent own : store.ownUnderway()) store.putOwn(OwnEvent.carried(own.id()));
      store.commit();
    }
    venue.shell.runHarbor("backup home saved.zip");
    Files.move(folder.resolve("home/store"), folder.resolve("old-store"));
    RunningNode again = venue.startHome();
    again.url();

    venue.shell.runHarbor("restore saved.zip home");

    assertHasNoDeliveryState(again, "old");
  }

  @ParameterizedTest
  @ValueSource(strings = {"saved.zip", "ana/store"})
  void norIsOneFromTheBackupOfAnotherNode(String source) throws Exception {
    RunningNode ana = venue.start(SmallVenue.ANA + " --import v/venue.events");
    ana.join(venue.room);
    ana.say(venue.room, "old");
    venue.shell.runHarbor("backup ana saved.zip");
    ana.kill();
    RunningNode tablet = venue.start("phone --data tablet --badge v/badges/u3.badge");
    tablet.url();

    venue.shell.runHarbor("restore " + source + " tablet");

    assertHasNoDeliveryState(tablet, "old");
  }

  /** The gateway's own device has signed nothing. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "its own",
        "its own, begun as a copy of another's",
        "its own, older, with its enrolment hit",
        "another's",
        "another's, with its enrolment hit",
        "another's, older"
      })
  void aGuestsUnsentMessageIsMarkedAgainIfTheStoreIsTheGatewaysOwn(String whose) throws Exception {
    if (whose.contains("copy")) {
      RunningNode ben = venue.start(SmallVenue.BEN + " --import v/venue.events");
      ben.url();
      ben.stop();
      RunningNode first = venue.start(SmallVenue.GATEWAY);
      first.url();
      first.stop();
      Files.move(folder.resolve("gateway/store"), folder.resolve("first"));
      Files.move(folder.resolve("ben/store"), folder.resolve("gateway/store"));
    }
    RunningNode gateway = venue.start(SmallVenue.GATEWAY + " --import v/venue.events");
    PrintedBadge badge = PrintedBadge.parse(Files.readString(folder.resolve(ANAS_BADGE)).strip());
    String token = Guest.tokenOn(gateway, badge);
    String id = RunningNode.id(venue.room);
    Shell.await(
        "she may join", () -> gateway.callAs(token, "POST", "v3/join/" + id, "{}").has("room_id"));
    String message = "{\"msgtype\": \"m.text\", \"body\": \"unsent\"}";
    gateway.callAs(token, "PUT", "v3/rooms/" + id + "/send/m.room.message/1", message);
    gateway.stop();
    byte[] enrolment = DataFolder.deviceOf(folder.resolve("gateway")).enrolment().bytes();
    Path damaged = Files.move(folder.resolve("gateway/store"), folder.resolve("damaged"));
    if (whose.contains("older")) Files.delete(damaged.resolve("owner"));
    if (whose.endsWith("hit")) {
      String bytes = Files.readString(damaged.resolve("harbor.db"), ISO_8859_1);
      String hit = bytes.replace(new String(enrolment, ISO_8859_1), "x".repeat(enrolment.length));
      assertThat(hit.equals(bytes)).isFalse();
      Files.writeString(damaged.resolve("harbor.db"), hit, ISO_8859_1);
    }
    boolean isOwn = whose.startsWith("its own");
    RunningNode host = isOwn ? venue.start("gateway --data gateway") : home;
    host.url();

    venue.shell.runHarbor("restore damaged " + (isOwn ? "gateway" : "home"));

    String again = Guest.tokenOn(host, badge);
    String last = "v3/rooms/" + id + "/messages?dir=b&limit=10";
    Shell.await("it is back", () -> host.callAs(again, "GET", last, "").findValue("body") != null);
    assertThat(host.callAs(again, "GET", last, "").path("chunk"))
        .filteredOn(event -> event.path("content").has("body"))
        .extracting(event -> event.at("/unsigned/chat.harbor.delivery").asText())
        .containsExactly(isOwn ? "only_on_this_device" : "");
  }

  private void assertHasNoDeliveryState(RunningNode node, String onlyText) throws Exception {
    node.awaitTexts(venue.room, onlyText);
    String last = "v3/rooms/" + RunningNode.id(venue.room) + "/messages?dir=b&limit=1";
    assertThat(node.call("GET", last, "").at("/chunk/0").toString())
        .contains(onlyText)
        .doesNotContain("chat.harbor.delivery");
  }

  @Test
  void messagesThatNeverLeftADamagedStoreAreGotOutOfIt() throws Exception {
    home.say(venue.room, "unsent");
    home.kill();
    Path damaged = Files.move(folder.resolve("home/store"), folder.resolve("damaged"));
    byte[] bytes = Files.readAllBytes(damaged.resolve("harbor.db"));
    bytes[0] ^= 1;
    Files.write(damaged.resolve("harbor.db"), bytes);
    RunningNode again = venue.start("home --data home --listen 127.0.0.1:0");
    again.url();

    venue.shell.runHarbor("restore damaged home");

    Shell.await("it is taken in", () -> !Files.exists(folder.resolve("home/restored.events")));
    again.awaitTexts(venue.room, "unsent");
    String last = "v3/rooms/" + RunningNode.id(venue.room) + "/messages?dir=b&limit=1";
    assertThat(again.call("GET", last, "").at("/chunk/0/unsigned/chat.harbor.delivery").asText())
        .isEqualTo("only_on_this_device");
  }

  @Test
  void aDamagedBackupIsRefusedAndLeavesNothingBehind() throws Exception {
    venue.shell.runHarbor("backup home saved.zip");
    byte[] bytes = Files.readAllBytes(folder.resolve("saved.zip"));
    bytes[bytes.length / 2] ^= 1;
    Files.write(folder.resolve("saved.zip"), bytes);

    Shell.Outcome outcome = venue.shell.attempt(Shell.harbor("restore saved.zip again"));

    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.output()).hasLineCount(1).contains("damaged");
    assertThat(folder).isDirectoryNotContaining("glob:**/{again,.harbor*}");
  }
}
