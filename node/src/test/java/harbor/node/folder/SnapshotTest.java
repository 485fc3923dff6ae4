package harbor.node.folder;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.Ledger;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
  /** A small quota means a short log, which is begun afresh every few commits. */
  private static final long QUOTA_BYTES = 2 << 20;

  @TempDir Path original;
  @TempDir Path copy;

  @Test
  void aCopyOfABusyStoreIsWholeAndHasAllThatWasCommittedBefore() throws Exception {
    AtomicInteger committed = new AtomicInteger();
    AtomicBoolean writing = new AtomicBoolean(true);
    try (DataFolder folder = new DataFolder(original);
        Store store = folder.openStore(QUOTA_BYTES)) {
      write(store, 0);
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                for (; writing.get(); committed.incrementAndGet())
                  write(store, committed.get() + 1);
              });
      try {
        for (int i = 0; i < 200; i++) checkACopy(committed.get());
      } finally {
        writing.set(false);
        writer.join();
      }
    }
  }

  @Test
  void aCopyThatTheWriterOvertakesIsNotTakenForDamage() throws Exception {
    try (DataFolder folder = new DataFolder(original);
        Store store = folder.openStore(QUOTA_BYTES)) {
      Path log = original.resolve(DataFolder.LOG);
      write(store, 0);
      byte[] firstHeader = Arrays.copyOf(Files.readAllBytes(log), 32);
      int count = 0;
      while (Arrays.equals(firstHeader, 0, 32, Files.readAllBytes(log), 0, 32))
        write(store, ++count);

      Snapshot.copyStore(
          original,
          copy,
          (from, to) -> {
            byte[] before = Files.readAllBytes(from);
            for (int i = 1; i <= 4; i++) write(store, -i);
            byte[] mixed = Files.readAllBytes(from);
            System.arraycopy(before, 0, mixed, 0, Arrays.mismatch(before, mixed) + 5_000);
            Files.write(to, mixed);
          });

      try (DataFolder copied = new DataFolder(copy);
          Store saved = copied.openStore(Sqlite.NO_QUOTA)) {
        assertThat(saved.note("a")).startsWith(count + " ");
      }
    }
  }

  @Test
  void aCopyIsMadeAgainIfAPurgeRanDuringIt() throws Exception {
    try (DataFolder folder = new DataFolder(original);
        Store store = folder.openStore(QUOTA_BYTES)) {
      write(store, 1);
      Ledger.purge(store);
      Files.setLastModifiedTime(original.resolve(DataFolder.DATABASE), FileTime.fromMillis(0));
      AtomicInteger copies = new AtomicInteger();

      Snapshot.copyStore(
          original,
          copy,
          (from, to) -> {
            if (copies.incrementAndGet() == 1) Ledger.purge(store);
          });

      assertThat(copies).hasValue(2);
    }
  }

  @Test
  void anOldCopyMayReplaceAStoreThatWasKilled(@TempDir Path killed) throws Exception {
    try (DataFolder folder = new DataFolder(original);
        Store store = folder.openStore(QUOTA_BYTES)) {
      write(store, 1);
      Snapshot.copyStore(original, copy);
      write(store, 2);
      Snapshot.copyStore(original, killed);
    }
    assertThat(killed.resolve(DataFolder.WITNESS)).exists();

    Snapshot.copyStore(copy, killed);
    try (DataFolder folder = new DataFolder(killed);
        Store store = folder.openStore(QUOTA_BYTES)) {
      assertThat(store.note("a")).startsWith("1 ");
    }
  }

  private void checkACopy(int committedBefore) throws Exception {
    Snapshot.copyStore(original, copy);
    try (DataFolder folder = new DataFolder(copy);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      String count = requireNonNull(store.note("a"));
      assertThat(store.note("b")).isEqualTo(count);
      assertThat(Integer.parseInt(count.trim())).isGreaterThanOrEqualTo(committedBefore);
    }
  }

  private static void write(Store store, int count) {
    store.putNote("a", count + " ".repeat(5_000));
    store.putNote("b", count + " ".repeat(5_000));
    store.commit();
  }
}
