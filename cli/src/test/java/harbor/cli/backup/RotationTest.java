package harbor.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.folder.Scratch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backups are sparse files, on a disk that is only counted. */
class RotationTest {
  private static final long MB = 1 << 20;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"900, 50, 5", "4000, 1000, 2", "20000, 1000, 10", "100000, 50, 25"})
  void hourlyBackupsLeaveTheNodeItsRoom(long diskMb, long backupMb, int kept) throws IOException {
    Rotation rotation = new Rotation(folder, () -> diskMb * MB - used(), true);
    for (int hour = 0; hour < 30; hour++) {
      Instant now = Instant.EPOCH.plus(Duration.ofHours(hour));
      rotation.makeRoomFor(backupMb * MB);
      Files.setLastModifiedTime(backup(hour, backupMb), FileTime.from(now));
      rotation.dropOlderThanADay(now);
      assertThat(diskMb * MB - used()).isGreaterThanOrEqualTo(Rotation.FREE_BYTES_MIN);
    }
    assertThat(files()).hasSize(kept).endsWith(folder.resolve("harbor-29.zip"));
  }

  @Test
  void theNewestStaysWhenThereIsNoRoomForAnother() throws IOException {
    backup(1, 100);
    Path newest = backup(2, 100);
    Path notes = Files.writeString(folder.resolve("harbor-before-upgrade.zip"), "");
    Rotation rotation = new Rotation(folder, () -> 800 * MB - used(), true);

    assertThatThrownBy(() -> rotation.makeRoomFor(100 * MB))
        .hasMessageContaining("too little room");

    assertThat(files()).containsExactly(newest, notes);
  }

  @Test
  void whatAKilledCommandLeftGoesButNotWhatARunningOneUses() throws IOException {
    Path left = Files.createDirectories(folder.resolve(".harbor123/store"));
    Files.createFile(left.resolveSibling("scratch.lock"));
    try (Scratch running = Scratch.in(folder)) {
      new Rotation(folder, () -> Long.MAX_VALUE, true).makeRoomFor(MB);

      assertThat(files()).map(Path::getFileName).containsExactly(running.folder().getFileName());
    }
  }

  private Path backup(int hour, long megabytes) throws IOException {
    Path path = folder.resolve("harbor-%02d.zip".formatted(hour));
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(megabytes * MB);
    }
    return path;
  }

  private long used() throws IOException {
    return files().stream().mapToLong(each -> each.toFile().length()).sum();
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }
}
