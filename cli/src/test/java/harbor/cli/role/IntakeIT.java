package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.DataFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server is not whole while its folder has events that it has yet to take in. */
class IntakeIT {
  /** Longer than a server takes to catch up with a gateway that has next to nothing. */
  private static final int WATCH_SECONDS = 45;

  @TempDir Path folder;
  private SmallVenue venue;

  @BeforeEach
  void theOnlyCopyOfAMessageIsSetAside() throws Exception {
    venue = new SmallVenue(folder);
    RunningNode home = venue.startHome();
    home.join(venue.room);
    home.say(venue.room, "before");
    home.stop();
    Files.move(folder.resolve("home/store"), folder.resolve("home/old"));
  }

  @AfterEach
  void killAll() throws Exception {
    venue.killAll();
  }

  @Test
  void aLoneServerIsWholeOnceItHasTakenInItsOwnStoreButNotWhileARestoreWaits() throws Exception {
    RunningNode home = venue.startHome();
    Shell.await("it has caught up", () -> !isCatchingUp(home));
    assertThat(home.texts(venue.room)).containsExactly("before");

    Path restore = Files.writeString(folder.resolve("home/" + DataFolder.RESTORED), "unreadable");
    Shell.await("it knows of the restore", () -> isCatchingUp(home));

    Files.delete(restore);
    Shell.await("it has caught up again", () -> !isCatchingUp(home));
  }

  @Test
  void aGatewayDoesNotMakeItWholeWhileThatStoreIsPassedOver() throws Exception {
    Path quota = Files.writeString(folder.resolve("home/quota"), "0");
    RunningNode home = venue.startHome();
    Shell.await("it is passed over", () -> home.output().contains("stays for now"));
    Files.delete(quota);
    venue.start(SmallVenue.GATEWAY + " --home 127.0.0.1:" + SmallVenue.portOf(home));

    for (int second = 0; second < WATCH_SECONDS; second++) {
      assertThat(isCatchingUp(home)).isTrue();
      Thread.sleep(1_000);
    }

    Files.move(folder.resolve("home/old"), folder.resolve("elsewhere"));
    Shell.await("it has caught up", () -> !isCatchingUp(home));
  }

  private static boolean isCatchingUp(RunningNode node) throws Exception {
    return node.status().required("catching_up").asBoolean();
  }
}
