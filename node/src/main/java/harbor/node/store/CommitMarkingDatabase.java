package harbor.node.store;

import harbor.node.store.StorageException.Reason;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices commits that are missing from the end of the log, where damage looks just like a write
 * that a crash tore. Each commit carries its number, and a {@link CommitMarker} is told the number
 * after the sync and before the caller. A store that has less than its witness has lost something.
 *
 * <p>The number is SQLite's "application id", in the header of the first page, because there it can
 * be read from the log before SQLite opens the store and discards the evidence. It may wrap around.
 */
final class CommitMarkingDatabase extends ForwardingDatabase {
  private static final Logger LOG = LoggerFactory.getLogger(CommitMarkingDatabase.class);
  private static final String NUMBER = "application_id";

  private final SqliteDatabase database;
  private final Path file;
  private final CommitMarker commitMarker;
  private final boolean foundWitness;
  private int lastCommit;
  private boolean witnessed;

  CommitMarkingDatabase(SqliteDatabase database, Path file) {
    super(database);
    this.database = database;
    this.file = file;
    this.commitMarker = new CommitMarker(Sqlite.witnessOf(file));
    this.foundWitness = Files.exists(Sqlite.witnessOf(file));
    this.lastCommit = Integer.parseInt(database.pragma(NUMBER));
  }

  /** Fails if confirmed commits are gone. Call this before SQLite sees the log. */
  static void inspect(SqliteDriver driver, Path file) {
    CommitMarker commitMarker = new CommitMarker(Sqlite.witnessOf(file));
    OptionalInt confirmed = commitMarker.read();
    try {
      inspect(driver, file, confirmed);
    } catch (StorageException damage) {
      // We hold no lock yet, and a log that is being written looks torn to whoever reads it slowly.
      // Damage is still there at a second look, and no commit has been made meanwhile.
      if (looksDamaged(driver, file, confirmed) && commitMarker.read().equals(confirmed))
        throw damage;
      throw new StorageException(Reason.IN_USE, "another node is using " + file, damage);
    }
  }

  private static boolean looksDamaged(SqliteDriver driver, Path file, OptionalInt confirmed) {
    try {
      inspect(driver, file, confirmed);
      return false;
    } catch (StorageException again) {
      return true;
    }
  }

  private static void inspect(SqliteDriver driver, Path file, OptionalInt confirmed) {
    ByteBuffer firstPage = WriteAheadLog.inspect(Sqlite.logOf(file), Sqlite.PAGE_BYTES);
    if (!confirmed.isPresent()) return;
    int held =
        firstPage != null
            ? firstPage.getInt(SqliteDriver.APPLICATION_ID_AT)
            : driver.applicationIdWithoutLog(file);
    if (confirmed.getAsInt() - held > 0) throw WriteAheadLog.lostCommits(Sqlite.logOf(file));
  }

  /** Tells the witness of all that the store holds, which must be synced. */
  void vouch() {
    try {
      commitMarker.write(lastCommit);
      witnessed = true;
    } catch (IOException e) {
      // What is synced stands, and can be read. It is the next write that is refused.
      witnessed = false;
    }
  }

  @Override
  public void begin() {
    if (!witnessed) vouch();
    if (!witnessed) {
      throw new StorageException(
          Reason.FULL, "the system refuses to write " + Sqlite.witnessOf(file), null);
    }
    super.begin();
  }

  @Override
  public void commit() {
    database.pragma(NUMBER + " = " + (lastCommit + 1));
    super.commit();
    lastCommit++;
    vouch();
  }

  /** A clean stop leaves one file, which any older copy may replace. */
  @Override
  public void close() {
    super.close();
    closeWitness(false);
  }

  @Override
  public void closeUnchanged() {
    super.closeUnchanged();
    closeWitness(foundWitness);
  }

  private void closeWitness(boolean keeps) {
    try {
      commitMarker.close();
      if (!keeps && !Files.exists(Sqlite.logOf(file))) commitMarker.delete();
    } catch (IOException e) {
      LOG.debug("the witness stays, and is still true: {}", e.toString());
    }
  }
}
