package harbor.node.store;

import static harbor.node.store.Failures.assertFails;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import harbor.node.store.StorageException.Reason;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskTest {
  private static final int KIB = 1024;

  @TempDir Path folder;

  @Test
  void aQuotaRefusesWritesUntilItIsRaised() throws IOException {
    Path file = folder.resolve("store.db");
    int confirmed;
    try (Store store = Sqlite.open(file, 1024 * KIB)) {
      confirmed = fill(store);
      long usedBytes = Files.size(file) + Files.size(folder.resolve("store.db-wal"));
      assertThat(usedBytes).isBetween(900L * KIB, (1024L + 128) * KIB);
    }
    try (Store store = Sqlite.open(file, 0)) {
      assertThat(Ledger.audit(store)).isEqualTo(confirmed);
      assertFails(Reason.FULL, () -> Ledger.append(store));
    }
    try (Store store = Sqlite.open(file, 2048 * KIB)) {
      assertThat(fill(store)).isGreaterThan(confirmed * 3 / 2);
    }
  }

  @Test
  void aReallyFullFileSystemRefusesWritesUntilThereIsRoom() throws Exception {
    runOnDiskOf("3m", OnSmallDisk.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"12m", "30m", "45m", "64m"})
  void aStoreThatHasFilledItsDiskCanStillEraseAndBeEmptied(String size) throws Exception {
    runOnDiskOf(size, ErasingOnFullDisk.class);
  }

  private void runOnDiskOf(String size, Class<?> main) throws Exception {
    Path disk = Files.createDirectory(folder.resolve("disk"));
    Outcome probe = onSmallDisk(disk, size, List.of("true"));
    assumeTrue(probe.status() == 0, "cannot mount a tmpfs in a user namespace: " + probe.output());

    Outcome story = onSmallDisk(disk, size, ChildJvm.command(main, folder, disk));
    assertThat(story.status()).as(story.output()).isZero();
    assertThat(story.output()).contains(OnSmallDisk.DONE);
  }

  /** Runs where the disk is mounted. Another program takes whatever room comes free. */
  static final class ErasingOnFullDisk {
    private ErasingOnFullDisk() {}

    public static void main(String[] args) throws IOException {
      Path disk = Path.of(args[0]);
      Path file = disk.resolve("store.db");
      try (Store store = Sqlite.open(file, Sqlite.NO_QUOTA)) {
        for (String animal : List.of("walrus", "penguin", "narwhal"))
          store.putNote(animal, "a " + animal);
        store.commit();
        assertFails(
            Reason.FULL,
            () -> {
              for (int note = 0; ; note++) {
                store.putNote("note " + note, "filler".repeat(KIB));
                if (note % 16 == 0) store.commit();
                // As a kill does while the reserve is released.
                if (note == 1_200) Files.deleteIfExists(disk.resolve("store.db-reserve"));
              }
            });
        for (String animal : List.of("walrus", "penguin", "narwhal")) {
          OnSmallDisk.takeAllRoom(disk.resolve("before the " + animal));
          assertThat(filesHave(file, "a " + animal)).isTrue();
          store.withReserve(
              () -> {
                if (animal.equals("narwhal")) store.clear();
                else store.putNote(animal, null);
                store.commit();
              });
          purgeAsFarAsThereIsRoom(store);
          assertThat(filesHave(file, "a " + animal)).as(animal).isFalse();
        }
        assertThat(Files.size(file)).isLessThan(100L * KIB);
      }
      System.out.println(OnSmallDisk.DONE);
    }

    private static void purgeAsFarAsThereIsRoom(Store store) {
      try {
        Ledger.purge(store);
      } catch (StorageException e) {
        assertThat(e.reason()).isEqualTo(Reason.FULL);
      }
    }

    private static boolean filesHave(Path file, String text) throws IOException {
      return Files.readString(file, ISO_8859_1).contains(text)
          || Files.readString(Sqlite.logOf(file), ISO_8859_1).contains(text);
    }
  }

  /** Runs where the disk is mounted. */
  static final class OnSmallDisk {
    static final String DONE = "every story ended well";

    /** More than the disk has. Its log is short, so that checkpoints meet the full disk too. */
    private static final long QUOTA_BYTES = 8192L * KIB;

    private OnSmallDisk() {}

    public static void main(String[] args) throws IOException {
      Path disk = Path.of(args[0]);
      for (int roomKib = 200; roomKib < 2500; roomKib += 324) fillAndRecover(disk, roomKib);
      System.out.println(DONE);
    }

    private static void fillAndRecover(Path disk, int roomKib) throws IOException {
      Path file = disk.resolve("store.db");
      Path ballast = disk.resolve("ballast");
      Path room = Files.write(disk.resolve("room"), new byte[roomKib * KIB]);
      takeAllRoom(ballast);
      assertFails(Reason.FULL, () -> Sqlite.open(file, QUOTA_BYTES));
      assertThat(file).doesNotExist();

      Files.delete(room);
      int confirmed;
      try (Store store = Sqlite.open(file, QUOTA_BYTES)) {
        confirmed = fill(store);
        assertThat(confirmed).isPositive();
        takeAllRoom(room);
      }
      takeAllRoom(disk.resolve("rest"));
      try (Store store = Sqlite.open(file, QUOTA_BYTES)) {
        assertThat(Ledger.audit(store)).isEqualTo(confirmed);
        confirmed = fill(store);
        Files.delete(ballast);
        assertThat(Ledger.append(store)).isEqualTo(confirmed + 1);
      }
      try (Store store = Sqlite.open(file, QUOTA_BYTES)) {
        assertThat(Ledger.audit(store)).isEqualTo(confirmed + 1);
      }
      for (Path each : List.of(file, room, disk.resolve("rest"))) Files.delete(each);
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

  /** A file system's own quota needs root. A limit on a file's size fails a write the same way. */
  @Test
  void aLimitThatTheSystemSetsRefusesWritesAndLeavesTheStoreReadable() throws Exception {
    Path file = folder.resolve("store.db");

    Outcome story =
        run(
            List.of("sh", "-c", "ulimit -f 4096 && exec \"$@\"", "sh"),
            ChildJvm.command(UnderSystemLimit.class, folder, file));

    assertThat(story.status()).as(story.output()).isZero();
    try (Store store = Sqlite.open(file, Sqlite.NO_QUOTA)) {
      int confirmed = Ledger.audit(store);
      assertThat(story.output()).contains("confirmed " + confirmed + " groups");
      assertThat(Ledger.append(store)).isEqualTo(confirmed + 1);
    }
  }

  /** Runs where no file may pass 2 MiB. */
  static final class UnderSystemLimit {
    private UnderSystemLimit() {}

    public static void main(String[] args) {
      int confirmed = 0;
      int before;
      // Each opening empties the log into the file, until at last the file is full too.
      do {
        before = confirmed;
        try (Store store = Sqlite.open(Path.of(args[0]), Sqlite.NO_QUOTA)) {
          confirmed = fill(store);
        }
      } while (confirmed > before);
      assertThat(confirmed).isPositive();
      System.out.println("confirmed " + confirmed + " groups");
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

  private record Outcome(int status, String output) {}

  private static Outcome onSmallDisk(Path disk, String size, List<String> command)
      throws Exception {
    String mountAndRun = "mount -t tmpfs -o size=" + size + " tmpfs \"$0\" && exec \"$@\"";
    return run(List.of("env", "unshare", "-rm", "sh", "-c", mountAndRun, disk.toString()), command);
  }

  private static Outcome run(List<String> wrapper, List<String> command) throws Exception {
    List<String> line = new ArrayList<>(wrapper);
    line.addAll(command);
    Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), output);
  }
}
