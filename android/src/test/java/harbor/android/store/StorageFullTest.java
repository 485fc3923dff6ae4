package harbor.android.store;

import static harbor.node.store.Failures.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.Assume.assumeTrue;

import android.database.sqlite.SQLiteDiskIOException;
import android.os.Build;
import harbor.node.store.Ledger;
import harbor.node.store.Sqlite;
import harbor.node.store.StorageException.Reason;
import harbor.node.store.Store;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;
import org.junit.runner.JUnitCore;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;

@RunWith(RobolectricTestRunner.class)
@Config(sdk = {26, 35})
public class StorageFullTest {
  private static final int KIB = 1024;
  private static final String DISK = "harbor.disk";

  @Rule public final TemporaryFolder folder = new TemporaryFolder();

  @Test
  public void aQuotaRefusesWritesUntilItIsRaised() {
    Path file = folder.getRoot().toPath().resolve("store.db");
    int confirmed;
    try (Store store = open(file, 1024 * KIB)) {
      confirmed = fill(store);
    }
    try (Store store = open(file, 2048 * KIB)) {
      assertThat(fill(store)).isGreaterThan(confirmed * 3 / 2);
    }
  }

  @Test
  public void aRefusedWriteIsFullInEachAndroidsWordsAndAFailedSyncIsNot() {
    assertThat(reasonFor("disk I/O error (code 778)")).isEqualTo(Reason.FULL);
    assertThat(reasonFor("disk I/O error (code 778 SQLITE_IOERR_WRITE)")).isEqualTo(Reason.FULL);
    assertThat(reasonFor("disk I/O error (code 1034 SQLITE_IOERR_FSYNC)")).isEqualTo(Reason.FAILED);
  }

  private static Reason reasonFor(String message) {
    return SqliteErrors.translate(new SQLiteDiskIOException(message), Path.of("store.db")).reason();
  }

  @Test
  public void aReallyFullFileSystemRefusesWritesUntilThereIsRoom() throws Exception {
    String disk = folder.newFolder().toString();
    Process probe = onSmallDisk(disk, List.of("true"));
    assumeTrue("cannot mount a tmpfs in a user namespace", probe.waitFor() == 0);

    List<String> java = new ArrayList<>();
    java.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    java.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    for (String name : List.of("robolectric.offline", "robolectric.dependency.dir")) {
      java.add("-D" + name + "=" + System.getProperty(name));
    }
    java.addAll(
        List.of(
            "-D" + DISK + "=" + disk,
            "-Drobolectric.enabledSdks=" + Build.VERSION.SDK_INT,
            "-cp",
            System.getProperty("java.class.path")));
    java.addAll(List.of(JUnitCore.class.getName(), OnSmallDisk.class.getName()));
    Process story = onSmallDisk(disk, java);
    assertThat(new String(story.getInputStream().readAllBytes(), UTF_8)).contains("OK (1 test)");
    assertThat(story.waitFor()).isZero();
  }

  private static Process onSmallDisk(String disk, List<String> command) throws IOException {
    String mountAndRun = "mount -t tmpfs -o size=3m tmpfs \"$0\" && exec \"$@\"";
    List<String> line =
        new ArrayList<>(List.of("env", "unshare", "-rm", "sh", "-c", mountAndRun, disk));
    line.addAll(command);
    return new ProcessBuilder(line).redirectErrorStream(true).start();
  }

  /** Runs where the disk is mounted. */
  @RunWith(RobolectricTestRunner.class)
  @Config(sdk = {26, 35})
  public static class OnSmallDisk {
    /** More than the disk has. Its log is short, so that checkpoints meet the full disk too. */
    private static final long QUOTA_BYTES = 8192L * KIB;

    private final Path disk = Path.of(System.getProperty(DISK, ""));
    private final Path file = disk.resolve("store.db");
    private final Path ballast = disk.resolve("ballast");

    @Test
    public void fillAndRecover() throws IOException {
      assumeTrue(System.getProperty(DISK) != null);
      for (int roomKib = 200; roomKib < 2500; roomKib += 324) fillAndRecover(roomKib);
    }

    private void fillAndRecover(int roomKib) throws IOException {
      Path room = Files.write(disk.resolve("room"), new byte[roomKib * KIB]);
      takeAllRoom(ballast);
      assertFails(Reason.FULL, () -> open(file, QUOTA_BYTES));
      assertThat(file).doesNotExist();

      Files.delete(room);
      int confirmed;
      try (Store store = open(file, QUOTA_BYTES)) {
        confirmed = fill(store);
        assertThat(confirmed).isPositive();
      }
      takeAllRoom(room);
      // Unlike the desktop's, this store needs 32 KiB for its log's index, unless one was left.
      if (!Files.exists(disk.resolve("store.db-shm"))) {
        assertFails(Reason.FULL, () -> open(file, QUOTA_BYTES));
        Files.write(ballast, new byte[(int) Files.size(ballast) - 32 * KIB]);
      }
      try (Store store = open(file, QUOTA_BYTES)) {
        assertThat(Ledger.audit(store)).isEqualTo(confirmed);
        confirmed = fill(store);
        Files.delete(ballast);
        assertThat(Ledger.append(store)).isEqualTo(confirmed + 1);
      }
      try (Store store = open(file, QUOTA_BYTES)) {
        assertThat(Ledger.audit(store)).isEqualTo(confirmed + 1);
      }
      for (Path each : List.of(file, room)) Files.delete(each);
      assertThat(disk).isEmptyDirectory();
    }

    private static void takeAllRoom(Path file) throws IOException {
      try (OutputStream out = Files.newOutputStream(file)) {
        assertThatIOException()
            .isThrownBy(
                () -> {
                  while (true) out.write(new byte[KIB]);
                });
      }
    }
  }

  /** Writes until it is refused, and checks that exactly what was confirmed can still be read. */
  private static int fill(Store store) {
    int[] confirmed = {Ledger.audit(store)};
    assertFails(
        Reason.FULL,
        () -> {
          while (confirmed[0] < 10_000) confirmed[0] = Ledger.append(store);
        });
    store.commit();
    assertThat(Ledger.audit(store)).isEqualTo(confirmed[0]);
    return confirmed[0];
  }

  private static Store open(Path file, long quotaBytes) {
    return Sqlite.open(new AndroidDriver(), file, quotaBytes);
  }
}
