package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HourlyBackupIT {
  private static final String BACKUP = "backup --rotate home backups";

  @Test
  void theStatusPageShowsAFailureUntilABackupSucceeds(@TempDir Path folder) throws Exception {
    SmallVenue venue = new SmallVenue(folder);
    try {
      RunningNode home = venue.startHome();
      home.join(venue.room);
      Files.createDirectory(folder.resolve("backups"));
      Path unreadable = Files.createDirectory(folder.resolve("home/desk-ledger.json"));

      assertThat(venue.shell.attempt(Shell.harbor(BACKUP)).exitCode()).isOne();
      assertThat(findingsOf(home)).contains("The last hourly backup failed");
      assertThat(folder.resolve("backups")).isEmptyDirectory();

      Files.delete(unreadable);
      venue.shell.runHarbor(BACKUP);
      assertThat(findingsOf(home)).doesNotContain("backup");
    } finally {
      venue.killAll();
    }
  }

  private static String findingsOf(RunningNode home) throws Exception {
    return home.call("GET", "unstable/chat.harbor/overview", "").path("findings").toString();
  }
}
