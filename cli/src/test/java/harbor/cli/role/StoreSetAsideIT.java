package harbor.cli.role;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual has a store renamed when it is damaged, and for a move to PostgreSQL. */
class StoreSetAsideIT {
  private static final String TEXT = "walrus555";

  @TempDir Path folder;
  private SmallVenue venue;

  @BeforeEach
  void theOnlyCopyOfAMessageIsSetAside() throws Exception {
    venue = new SmallVenue(folder);
    RunningNode home = venue.startHome();
    home.join(venue.room);
    home.say(venue.room, "before");
    home.say(venue.room, TEXT);
    home.stop();
    Files.createDirectory(folder.resolve("home/monday"));
    Files.move(folder.resolve("home/store"), folder.resolve("home/monday/old"));
  }

  @AfterEach
  void killAll() throws Exception {
    venue.killAll();
  }

  @Test
  void itIsTakenInAndNamedAndStaysUntilTheEndWhichReachesNoCopyOutsideTheDataFolder()
      throws Exception {
    venue.shell.run("cp", "-a", "home/monday/old", "copy");
    Files.createSymbolicLink(folder.resolve("home/link"), folder.resolve("copy"));
    Path notes = Files.writeString(folder.resolve("home/monday/old/notes.txt"), "Moved on Monday");
    Path database = folder.resolve("home/monday/old/harbor.db");
    byte[] before = Files.readAllBytes(database);

    RunningNode again = startUntilItSays("Took in all");

    again.awaitTexts(venue.room, "before", TEXT);
    Shell.await("the status page names it", () -> findingsOf(again).contains("monday/old"));
    assertThat(database).hasBinaryContent(before);
    end(again);
    // Its own store keeps its user's messages that never left, to show her after the end.
    assertThat(venue.shell.run("grep", "-rl", TEXT, "home").lines())
        .allMatch(file -> file.startsWith("home/store/"));
    assertThat(holdsTheText("copy")).isTrue();
    assertThat(notes).exists();
  }

  @Test
  void aDamagedOneGivesWhatItCanAndStaysUntilTheEnd() throws Exception {
    Path database = folder.resolve("home/monday/old/harbor.db");
    String sound = Files.readString(database, ISO_8859_1);
    Files.writeString(database, sound.replace(TEXT, TEXT.replace('w', 'W')) + TEXT, ISO_8859_1);
    byte[] damaged = Files.readAllBytes(database);

    RunningNode again = startUntilItSays("what could be read");

    again.awaitTexts(venue.room, "before");
    assertThat(database).hasBinaryContent(damaged);
    end(again);
    assertThat(holdsTheText("home")).isFalse();
  }

  @Test
  void anotherVenuesStoreAndAnotherNodesFolderAreLeftAloneEvenAtTheEnd(@TempDir Path lastYear)
      throws Exception {
    SmallVenue other = new SmallVenue(lastYear);
    try {
      RunningNode theirs = other.startHome();
      theirs.join(other.room);
      theirs.stop();
    } finally {
      other.killAll();
    }
    venue.shell.run("cp", "-a", lastYear.resolve("home/store").toString(), "home/last-year");
    venue.shell.run("cp", "-a", "home", "whole");
    Files.move(folder.resolve("whole"), folder.resolve("home/another-node"));
    Path theirs = folder.resolve("home/last-year/harbor.db");
    byte[] before = Files.readAllBytes(theirs);

    end(startUntilItSays("Took in all"));

    assertThat(theirs).hasBinaryContent(before);
    assertThat(holdsTheText("home/another-node")).isTrue();
  }

  @Test
  void itStaysWhileTheNodeIsTooFullToTakeItIn() throws Exception {
    Path quota = Files.writeString(folder.resolve("home/quota"), "0");
    startUntilItSays("stays for now").stop();
    assertThat(holdsTheText("home/monday")).isTrue();

    Files.delete(quota);
    startUntilItSays("Took in all").awaitTexts(venue.room, "before", TEXT);
  }

  @Test
  void killsInTheMiddleLoseNothingAndLeaveNoFurtherCopy() throws Exception {
    Path scratch = folder.resolve("home/.harbor-taking-in");
    Path receipt = folder.resolve("home/monday/old/taken-in.txt");
    for (Path sign :
        List.of(scratch.resolve("copy"), scratch.resolve("restored.events"), receipt)) {
      RunningNode home = venue.startHome();
      for (int millis = 0; millis < 120_000; millis++) {
        if (Files.exists(sign) || Files.exists(receipt)) break;
        Thread.sleep(1);
      }
      home.kill();
    }

    venue.startHome().awaitTexts(venue.room, "before", TEXT);

    Shell.await("it is done", () -> Files.exists(receipt) && !Files.exists(scratch));
  }

  @Test
  void theStatusPageNamesItOnlyUntilTheOperatorHasDeletedIt() throws Exception {
    RunningNode home = startUntilItSays("Took in all");
    Shell.await("it is named", () -> findingsOf(home).contains("monday/old"));

    venue.shell.run("rm", "-r", "home/monday");

    assertThat(findingsOf(home)).doesNotContain("monday");
  }

  private static String findingsOf(RunningNode home) throws Exception {
    return home.call("GET", "unstable/chat.harbor/overview", "").path("findings").toString();
  }

  private RunningNode startUntilItSays(String words) throws Exception {
    RunningNode home = venue.startHome();
    Shell.await("it says: " + words, () -> home.output().contains(words));
    return home;
  }

  private void end(RunningNode home) throws Exception {
    venue.shell.answer("venue end v", "y", "end the event");
    Shell.await("it has ended", () -> home.output().contains("has deleted its history"));
  }

  private boolean holdsTheText(String path) throws Exception {
    return venue.shell.attempt(List.of("grep", "-rq", TEXT, path)).exitCode() == 0;
  }
}
