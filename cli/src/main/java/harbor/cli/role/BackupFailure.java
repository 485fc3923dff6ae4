package harbor.cli.role;

import harbor.node.monitor.Chore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * The file by which the hourly backup tells its node that it has not succeeded. It is made empty
 * before the work, so it also tells of a backup that was killed, or had no room to say why.
 */
public final class BackupFailure {
  private static final Duration RUN_MAX = Duration.ofMinutes(45);

  private final Path file;

  public BackupFailure(Path data) {
    file = data.resolve("backup-failed");
  }

  public void begin() throws IOException {
    if (!Files.exists(file)) Files.createFile(file);
  }

  public void fail(Exception why) {
    try {
      Files.writeString(file, String.valueOf(why.getMessage()));
    } catch (IOException full) {
      why.addSuppressed(full);
    }
  }

  public void succeed() throws IOException {
    Files.deleteIfExists(file);
  }

  Optional<Chore> chore(Instant now) {
    String why;
    try {
      why = Files.readString(file);
      if (why.isEmpty() && Files.getLastModifiedTime(file).toInstant().isAfter(now.minus(RUN_MAX)))
        return Optional.empty();
    } catch (IOException none) {
      return Optional.empty();
    }
    return Optional.of(
        new Chore(
            "The last hourly backup failed: " + (why.isEmpty() ? "it did not end" : why) + ".",
            "Mend that, and the next one clears this. 'journalctl -u harbor-backup@*' has more."));
  }
}
