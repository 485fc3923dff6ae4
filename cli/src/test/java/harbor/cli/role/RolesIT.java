package harbor.cli.role;

import static harbor.cli.role.SmallVenue.ANA;
import static harbor.cli.role.SmallVenue.BEN;
import static harbor.cli.role.SmallVenue.GATEWAY;
import static harbor.cli.role.SmallVenue.portOf;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.LagFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RolesIT {
  @TempDir Path folder;
  private SmallVenue venue;
  private String room;

  @BeforeEach
  void makeVenue() throws Exception {
    venue = new SmallVenue(folder);
    room = venue.room;
  }

  @AfterEach
  void killAll() throws InterruptedException {
    venue.killAll();
  }

  @Test
  void aPhoneSaysOneLineStopsCleanlyAndStartsAgainWithoutItsBadge() throws Exception {
    RunningNode ana = venue.start(ANA + " --import v/venue.events");
    ana.join(room);
    ana.say(room, "still here");
    String password = ana.password();

    assertThat(ana.stop()).isZero();
    assertThat(ana.output())
        .hasLineCount(1)
        .contains("http://127.0.0.1:", "@u3:harbor")
        .doesNotContain(password);
    assertThat(folder.resolve("ana/store/harbor.db-wal")).doesNotExist();
    assertThat(venue.start("phone --data ana").texts(room)).containsExactly("still here");
  }

  @Test
  void aHalfCopiedFileOfEventsDoesNotKeepANodeThatHasRoomsFromStarting() throws Exception {
    RunningNode ana = venue.start(ANA + " --import v/venue.events");
    ana.join(room);
    ana.say(room, "still here");
    ana.stop();
    Path events = folder.resolve("v/venue.events");
    Files.write(events, Arrays.copyOf(Files.readAllBytes(events), 100));

    ana = venue.start("phone --data ana --import v/venue.events");

    assertThat(ana.texts(room)).containsExactly("still here");
    assertThat(ana.output()).contains("cannot import");
  }

  @Test
  void aSilentStallIsNoticedAndRedialledWithinTenSeconds() throws Exception {
    RunningNode home = venue.startHome();
    try (StallingProxy internet = new StallingProxy(portOf(home))) {
      RunningNode gateway = venue.start(GATEWAY + " --home 127.0.0.1:" + internet.port());
      home.join(room);
      gateway.join(room);
      gateway.say(room, "before");
      home.awaitTexts(room, "before");

      internet.stall();
      assertThat(internet.isRedialledWithin(10)).isTrue();

      home.say(room, "after");
      gateway.awaitTexts(room, "before", "after");
    }
  }

  @Test
  void aFullDiskRefusesOpenlyAndRecovers() throws Exception {
    RunningNode ana = venue.start(ANA + " --import v/venue.events");
    ana.join(room);

    Files.writeString(folder.resolve("ana/quota"), "0");
    assertThat(ana.tryToSay(room, "refused").path("errcode").asText()).endsWith("STORAGE_FULL");

    Files.delete(folder.resolve("ana/quota"));
    Shell.await("there is room again", () -> !ana.status().path("storage_full").asBoolean());
    ana.say(room, "kept");
    assertThat(ana.texts(room)).containsExactly("kept");
  }

  @Test
  void aPhoneThatLostItsStoreGetsItsOwnMessagesBack() throws Exception {
    RunningNode home = venue.startHome();
    killAnaOnceHomeHolds(home, "mine");

    venue.shell.run("rm", "-r", "ana/store");
    venue.start("phone --data ana" + dialling(home)).awaitTexts(room, "mine");
  }

  @Test
  void aPhoneWithADamagedLogSaysWhatToDoAndThatBringsItsHistoryBack() throws Exception {
    RunningNode home = venue.startHome();
    killAnaOnceHomeHolds(home, "mine");
    Path log = folder.resolve("ana/store/harbor.db-wal");
    byte[] damaged = Files.readAllBytes(log);
    damaged[100] ^= 1;
    Files.write(log, damaged);

    RunningNode refusing = venue.start("phone --data ana" + dialling(home));
    assertThat(refusing.exitCode()).isOne();
    assertThat(refusing.output()).hasLineCount(1).contains("is damaged", "Rename ana/store");

    Files.move(folder.resolve("ana/store"), folder.resolve("ana/store.damaged"));
    RunningNode ana = venue.start("phone --data ana" + dialling(home));
    ana.awaitTexts(room, "mine");
    ana.say(room, "back again");
    home.awaitTexts(room, "mine", "back again");
    assertThat(folder.resolve("ana/store.damaged/harbor.db-wal")).hasBinaryContent(damaged);
  }

  @Test
  void aRevocationKeepsWhatARunningNodeHeldAndWithdrawsTheRest() throws Exception {
    RunningNode home = venue.startHome();
    String dialling = dialling(home);
    RunningNode ana = venue.start(ANA + dialling);
    RunningNode ben = venue.start(BEN + dialling);
    ana.join(room);
    ben.join(room);
    ana.say(room, "kept");
    ben.awaitTexts(room, "kept");
    ana.stop();
    RunningNode thief = venue.start("phone --data ana");
    thief.say(room, "withdrawn");
    thief.stop();

    assertThat(venue.shell.runHarbor("venue list v --history home")).contains("device   u3.");
    Shell.await(
        "home is up to date", () -> LagFile.read(folder.resolve("home")) == LagFile.Lag.LEVEL);
    venue.shell.runHarbor("venue revoke v u3 --history home --reason stolen");
    thief = venue.start("phone --data ana" + dialling);

    thief.awaitTexts(room, "kept");
    assertThat(thief.tryToSay(room, "more").path("errcode").asText()).isEqualTo("M_FORBIDDEN");
    ben.say(room, "later");
    ben.awaitTexts(room, "kept", "later");
  }

  private void killAnaOnceHomeHolds(RunningNode home, String text) throws Exception {
    RunningNode ana = venue.start(ANA + dialling(home));
    home.join(room);
    ana.join(room);
    ana.say(room, text);
    home.awaitTexts(room, text);
    ana.kill();
  }

  private static String dialling(RunningNode home) throws Exception {
    return " --home 127.0.0.1:" + portOf(home);
  }
}
