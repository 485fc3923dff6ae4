package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The manual has a store renamed when it is damaged, and for a move to PostgreSQL. */
class StoreSetAsideIT {
  @TempDir Path folder;

  @Test
  @ExpectedToFail(value = "A server empties only its own", withExceptions = AssertionError.class)
  void theEndOfTheEventDeletesItButNothingOutsideTheDataFolder() throws Exception {
    SmallVenue venue = new SmallVenue(folder);
    try {
      RunningNode home = venue.startHome();
      home.join(venue.room);
      home.say(venue.room, "walrus555");
      home.stop();
      venue.shell.run("cp", "-a", "home/store", "copy");
      Files.move(folder.resolve("home/store"), folder.resolve("home/old"));
      Files.createSymbolicLink(folder.resolve("home/link"), folder.resolve("copy"));
      Path notes = Files.writeString(folder.resolve("home/old/notes.txt"), "Moved on Monday");
      RunningNode again = venue.startHome();
      again.url();
      assertThat(holdsTheText(venue, "home")).isTrue();

      venue.shell.answer("venue end v", "y", "end the event");
      Shell.await("it has ended", () -> again.output().contains("has deleted its history"));

      assertThat(holdsTheText(venue, "home")).isFalse();
      assertThat(holdsTheText(venue, "copy")).isTrue();
      assertThat(notes).exists();
    } finally {
      venue.killAll();
    }
  }

  private static boolean holdsTheText(SmallVenue venue, String path) throws Exception {
    return venue.shell.attempt(List.of("grep", "-rq", "walrus555", path)).exitCode() == 0;
  }
}
