package harbor.node.store;

import harbor.node.store.StorageException.Reason;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Opens a node's store in an SQLite file. */
public final class Sqlite {
  public static final long NO_QUOTA = Long.MAX_VALUE;

  static final int PAGE_BYTES = 4096;

  /** SQLite checks so much in about a twentieth of a second. */
  private static final long CHECKED_BYTES_MAX = 32 << 20;

  private Sqlite() {}

  /**
   * Opens the store, and migrates it if it is old, or makes it if there is no such file. It is this
   * caller's alone until closed.
   *
   * @param quotaBytes for the file and its log together. The log may overshoot by one commit
   * @throws StorageException if it is in use, damaged, too old or too new. It is never replaced
   */
  public static SqlStore open(Path file, long quotaBytes) {
    return open(file, quotaBytes, () -> true);
  }

  /**
   * @param hasRoom asked before each group of writes, for a limit that changes while a node runs
   */
  public static SqlStore open(Path file, long quotaBytes, BooleanSupplier hasRoom) {
    return open(new JdbcSqlite.Driver(), file, quotaBytes, hasRoom);
  }

  /** For a platform that brings its own SQLite. */
  public static SqlStore open(SqliteDriver driver, Path file, long quotaBytes) {
    return open(driver, file, quotaBytes, () -> true);
  }

  private static SqlStore open(
      SqliteDriver driver, Path file, long quotaBytes, BooleanSupplier hasRoom) {
    Path absolute = file.toAbsolutePath();
    if (!Files.exists(absolute)) create(driver, absolute);
    // SQLite would take a file of one byte or none for a new database, and delete its log.
    if (absolute.toFile().length() <= 1) throw StorageException.damaged(absolute + " is empty");
    CommitMarkingDatabase.inspect(driver, absolute);
    SqliteDatabase database = driver.open(absolute);
    try {
      CommitMarkingDatabase witnessed = new CommitMarkingDatabase(database, absolute);
      SqlStore.checkSupported(database);
      boolean isSmall = absolute.toFile().length() <= CHECKED_BYTES_MAX;
      if (isSmall || database.schemaVersion() < Schema.VERSION) checkIntegrity(database);
      syncLog(absolute);
      Database resumed = new ResumedDatabase(witnessed, database::checkpoint);
      Schema.migrate(resumed, () -> checkTables(database));
      Database purging = new PurgingDatabase(resumed, database);
      Database rationed =
          new RationedDatabase(purging, database, new Reserve(absolute), quotaBytes, hasRoom);
      witnessed.vouch();
      return new SqlStore(rationed);
    } catch (RuntimeException e) {
      // Where only room was lacking, a close may free some.
      if (e instanceof StorageException failure && failure.reason() == Reason.FULL)
        database.close();
      else database.closeUnchanged();
      throw e;
    }
  }

  /** How many commits a closed store has made, as far as its files say without being opened. */
  public static int commitsOf(Path file) {
    return new CommitMarker(witnessOf(file)).read().orElse(0);
  }

  static Path logOf(Path file) {
    return file.resolveSibling(file.getFileName() + "-wal");
  }

  static Path witnessOf(Path file) {
    return file.resolveSibling(file.getFileName() + "-witness");
  }

  private static void checkTables(SqliteDatabase database) {
    List<String> definitions = new ArrayList<>();
    database.query(
        "SELECT sql FROM sqlite_master WHERE sql IS NOT NULL", row -> definitions.add(row.text(0)));
    if (!Schema.isDefinedBy(definitions)) throw StorageException.damaged("its tables have changed");
  }

  /**
   * No answer depends on this, since each read checks its own rows. It reports damage early where
   * that is cheap, and before a migration, which trusts the indexes of an older schema.
   */
  private static void checkIntegrity(SqliteDatabase database) {
    String finding = database.pragma("integrity_check(1)");
    if (!finding.equals("ok")) throw StorageException.damaged(finding);
  }

  /**
   * A process that was killed between a write and its sync leaves a commit that we can read, but
   * that a power cut could still take. We must not tell anyone that we hold it until it is synced.
   */
  private static void syncLog(Path file) {
    Path log = logOf(file);
    if (!Files.exists(log)) return;
    // SQLite holds no lock on the log, so closing it here releases none.
    try (FileChannel channel = FileChannel.open(log, StandardOpenOption.READ)) {
      channel.force(true);
    } catch (IOException e) {
      throw new StorageException(Reason.FAILED, "cannot sync " + log + ": " + e.getMessage(), e);
    }
  }

  /**
   * The file gets its name only once it is complete and synced. So a crash cannot leave an empty
   * one, and an empty one is known to be damage.
   */
  private static void create(SqliteDriver driver, Path file) {
    Path folder = Objects.requireNonNull(file.getParent());
    String name = file.getFileName().toString();
    for (Path companion : List.of(logOf(file), witnessOf(file))) {
      if (Files.exists(companion) && !Files.exists(file)) {
        throw StorageException.damaged(file + " is gone, but " + companion + " is there");
      }
    }
    try {
      createFolder(folder);
      Path draft = Files.createTempFile(folder, name, ".new");
      try {
        try (SqliteDatabase database = driver.openDraft(draft)) {
          database.pragma("page_size = " + PAGE_BYTES);
          // Android builds SQLite with this on, which adds a page of bookkeeping to most commits.
          database.pragma("auto_vacuum = NONE");
          SqlStore.createTables(database);
          database.pragma("journal_mode = WAL");
        }
        driver.publish(draft, file);
      } finally {
        Files.deleteIfExists(draft);
      }
      syncEntries(folder);
    } catch (FileAlreadyExistsException e) {
      throw new StorageException(Reason.IN_USE, "another node is making " + file, e);
    } catch (IOException e) {
      throw new StorageException(Reason.FAILED, "cannot make " + file + ": " + e.getMessage(), e);
    }
  }

  /** A power cut could take a new folder, and all in it, until the folder above is synced. */
  private static void createFolder(Path folder) throws IOException {
    if (Files.isDirectory(folder)) return;
    Path above = Objects.requireNonNull(folder.getParent());
    createFolder(above);
    Files.createDirectories(folder);
    syncEntries(above);
  }

  static void syncEntries(Path folder) throws IOException {
    try (FileChannel entries = FileChannel.open(folder, StandardOpenOption.READ)) {
      entries.force(true);
    }
  }
}
