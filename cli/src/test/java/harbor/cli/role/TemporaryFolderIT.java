package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hardened servers mount their temporary folder noexec. */
class TemporaryFolderIT {
  private static final String MOUNT_AND_RUN =
      "mount -t tmpfs -o noexec none tmp && HARBOR_JAVA_OPTS=-Djava.io.tmpdir=$PWD/tmp exec \"$@\"";

  /** A node whose disk is full could not unpack it. */
  @Test
  void sqliteIsUnpackedOnceAndForAllWithNoToolButJava(@TempDir Path folder) throws Exception {
    Path java =
        Files.createSymbolicLink(
            folder.resolve("java"), Path.of(System.getProperty("java.home"), "bin/java"));
    Path script = Path.of(Shell.HARBOR).resolveSibling("scripts/tune-nodes");
    Path options = folder.resolve("options");

    new Shell(folder)
        .run(
            script.toString(),
            java.toString(),
            System.getProperty("harbor.jar"),
            options.toString());

    assertThat(folder.resolve("libsqlitejdbc.so")).isNotEmptyFile();
    assertThat(options).content().contains("-Dorg.sqlite.lib.path=" + folder);
  }

  @Test
  void commandsReadAStoreThoughNothingInItMayBeRun(@TempDir Path folder) throws Exception {
    SmallVenue venue = new SmallVenue(folder);
    try {
      RunningNode home = venue.startHome();
      home.join(venue.room);
      home.say(venue.room, "For the record");
      Files.createDirectory(folder.resolve("tmp"));
      Shell hardened =
          new Shell(folder, List.of("unshare", "-rm", "sh", "-c", MOUNT_AND_RUN, "sh"));

      hardened.runHarbor("export home " + venue.room + " talk.txt");
      hardened.runHarbor("backup home saved.zip");

      assertThat(folder.resolve("talk.txt")).content().contains("For the record");
      assertThat(folder.resolve("saved.zip")).isNotEmptyFile();
    } finally {
      venue.killAll();
    }
  }
}
