package harbor.cli.role;

import harbor.node.folder.DataFolder;
import harbor.node.folder.Scratch;
import harbor.node.store.SqlStore;
import harbor.node.store.Sqlite;
import harbor.node.store.StorageException;
import harbor.room.event.Device;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a home server from SQLite to PostgreSQL, before it serves. The store moves whole, in one
 * commit, or not at all. That commit notes the move, and {@link OtherStores} then deletes the
 * files.
 */
final class StoreMove {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMove.class);
  private static final String SCRATCH = ".harbor-moving";

  /** As the manual names it. */
  private static final String RENAMED = "store.old";

  private StoreMove() {}

  /** A node on PostgreSQL would never read that store, nor erase anything in it. */
  static void requireNoLiveStore(Path data) throws IOException {
    if (!Files.exists(data.resolve(DataFolder.DATABASE))) return;
    throw new IOException(
        (data.resolve(DataFolder.STORE) + " holds a history, and this server is set to use")
            + (" PostgreSQL. To move it there, rename it to " + RENAMED + ". To stay with SQLite,")
            + (" leave out --database, and delete "
                + data.resolve("keys/database")
                + " if it exists"));
  }

  /** Does nothing unless the database is empty, and the node's own store lies in its folder. */
  static void intoEmpty(SqlStore database, Path data, Device device) throws IOException {
    Scratch.deleteIfLeft(data.resolve(SCRATCH));
    if (!database.isEmpty()) return;
    for (StoreAside store : newestFirst(data, device)) if (move(store, database, data)) return;
  }

  private static List<StoreAside> newestFirst(Path data, Device device) throws IOException {
    List<StoreAside> own = new ArrayList<>();
    for (StoreAside store : StoreAside.allIn(data, unreadable -> {}))
      if (store.isOwnedBy(device) && !store.hasReceipt() && !store.isInUse()) own.add(store);
    own.sort(
        Comparator.comparingInt((StoreAside store) -> -Sqlite.commitsOf(store.database()))
            .thenComparing(store -> !store.folder().endsWith(RENAMED)));
    return own;
  }

  /** Returns false if it is damaged. Then the running node takes in what can be read of it. */
  private static boolean move(StoreAside store, SqlStore database, Path data) throws IOException {
    LOG.info("Moving the store in {} to PostgreSQL", store.folder());
    try (Scratch scratch = Scratch.at(data.resolve(SCRATCH))) {
      // To open a store changes its files, and they are the way back until the move is done.
      Path copy = store.copyTo(scratch.folder().resolve("copy")).database();
      try (SqlStore source = Sqlite.open(copy, Sqlite.NO_QUOTA)) {
        OtherStores.noteMove(source, data, store);
        source.commit();
        database.copyFrom(source);
        return true;
      } catch (StorageException e) {
        if (e.reason() != StorageException.Reason.DAMAGED) throw e;
        LOG.warn("The store in {} cannot be moved whole: {}", store.folder(), e.getMessage());
        return false;
      }
    }
  }
}
