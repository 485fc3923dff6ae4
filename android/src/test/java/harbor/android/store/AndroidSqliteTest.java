package harbor.android.store;

import static harbor.node.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.Assume.assumeTrue;

import harbor.node.store.Ledger;
import harbor.node.store.Sqlite;
import harbor.node.store.SqliteDatabase;
import harbor.node.store.StorageException.Reason;
import harbor.node.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;

/** Where Android's SQLite differs from the desktop's. */
@RunWith(RobolectricTestRunner.class)
@Config(sdk = {26, 35})
public class AndroidSqliteTest {
  private static final Path IO_COUNTS = Path.of("/proc/self/io");

  @Rule public final TemporaryFolder folder = new TemporaryFolder();
  private final AndroidDriver driver = new AndroidDriver();

  @Before
  public void makeAStore() {
    open().close();
  }

  /** Robolectric's default is not to sync at all, and a phone's is to sync at checkpoints. */
  @Test
  public void everyTransactionIsFullySyncedToALog() {
    try (SqliteDatabase database = driver.open(file())) {
      // This opens a second connection, which a pragma could reach by mistake.
      database.query("SELECT 1 FROM notes", row -> {});
      database.begin();
      assertThat(database.pragma("journal_mode")).isEqualTo("wal");
      assertThat(database.pragma("synchronous")).as("FULL").isEqualTo("2");
      database.commit();

      // As Android does when it reconfigures a connection.
      database.update("PRAGMA synchronous = NORMAL");
      database.begin();
      assertThat(database.pragma("synchronous")).as("FULL").isEqualTo("2");
    }
  }

  @Test
  public void aTransactionThatAFullDiskEndedCanStillBeRolledBack() {
    try (SqliteDatabase database = driver.open(file())) {
      database.pragma("max_page_count = 1");
      database.begin();
      String insert = "INSERT INTO notes VALUES ('key', ?, 0, 1)";
      assertFails(Reason.FULL, () -> database.update(insert, "x".repeat(100_000)));
      database.rollback();

      database.begin();
      assertThat(database.update(insert, "small")).isOne();
      database.commit();
    }
  }

  @Test
  public void oneThreadMayCommitWhatAnotherWrote() {
    try (Store store = open()) {
      CompletableFuture.runAsync(() -> store.putNote("key", "value")).join();
      assertThat(store.note("key")).isEqualTo("value");
      store.commit();
    }
    try (Store store = open()) {
      assertThat(store.note("key")).isEqualTo("value");
    }
  }

  @Test
  public void aThreadThatDiesInMidWriteLeavesNoLock() {
    try (Store store = open()) {
      CompletableFuture.runAsync(() -> store.putNote("key", "value")).join();
    }
    try (Store store = open()) {
      assertThat(store.note("key")).isNull();
      assertThat(Ledger.append(store)).isOne();
    }
  }

  @Test
  public void anInterruptDoesNotHideACommit() {
    try (Store store = open()) {
      Thread.currentThread().interrupt();
      assertThat(Ledger.append(store)).isOne();
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  public void aValueOfAnotherTypeIsDamage() {
    try (Store store = open()) {
      Ledger.append(store);
    }
    try (SqliteDatabase database = driver.open(file())) {
      database.update("UPDATE notes SET value = x'31', checksum = x'00'");
    }
    try (Store store = open()) {
      assertFails(Reason.DAMAGED, () -> store.note("groups"));
    }
  }

  @Test
  public void aScanOfManyCursorsWorthReadsEachEventOnce() throws IOException {
    assumeTrue(Files.isReadable(IO_COUNTS));
    int count = 200_000;
    try (Store store = open()) {
      for (int i = 0; i < count; i++) store.events().putPlaced(Ledger.event(i));
      store.commit();
    }
    try (Store store = open()) {
      int[] loaded = {0};
      int[] listed = {0};
      long before = bytesRead();
      store.events().forEachEvent(event -> loaded[0]++);
      assertThat(bytesRead() - before).isLessThan(Files.size(file()) * 3 / 2);
      store.events().forEachHeld((clock, id) -> listed[0]++);

      assertThat(loaded[0]).isEqualTo(count);
      assertThat(listed[0]).isEqualTo(count);
    }
  }

  private static long bytesRead() throws IOException {
    return Long.parseLong(Files.readAllLines(IO_COUNTS).get(0).substring("rchar: ".length()));
  }

  private Store open() {
    return Sqlite.open(driver, file(), Sqlite.NO_QUOTA);
  }

  private Path file() {
    return folder.getRoot().toPath().resolve("store.db");
  }
}
