package harbor.node.postgres;

import harbor.node.store.SqlStore;
import harbor.node.store.StorageException;
import harbor.node.store.StorageException.Reason;
import harbor.node.store.Store;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One home server's way into a database that several share, and only one at a time writes. */
public final class Postgres implements AutoCloseable {
  private static final int PATIENCE_SECONDS = 3;
  private static final int READER_PATIENCE_SECONDS = 60;

  /** Any number would do, so long as all who make the tables take the same. */
  private static final long CREATION_LOCK = 0x486172626f72L;

  private final DatabaseUrl url;
  private final Keys keys;
  private @Nullable PostgresDatabase control;
  private String name = "";
  private boolean prepared;

  public Postgres(DatabaseUrl url, Keys keys) {
    this.url = url;
    this.keys = keys;
  }

  /** All that was committed a moment ago, for reading. It needs no lease, and stops no writer. */
  public static Store snapshot(DatabaseUrl url) {
    PostgresDatabase reader =
        new PostgresDatabase(url, "harbor reader", READER_PATIENCE_SECONDS) {
          @Override
          public void begin() {
            throw new StorageException(Reason.LOST, "a snapshot of " + url + " cannot write", null);
          }
        };
    try {
      reader.update("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY");
      return SqlStore.forReading(reader);
    } catch (StorageException e) {
      reader.abort();
      throw e;
    }
  }

  /**
   * Tries once to become the writer. Null while another is. After a failure it may be called again.
   */
  public @Nullable PostgresStoreLease claim() {
    PostgresDatabase database = control != null ? control : connect();
    control = null;
    try {
      if (!prepared) prepare(database);
      long askedAtNanos = System.nanoTime();
      Lease.Grant grant = new Lease(database).claim(name, keys);
      if (grant != null) return new PostgresStoreLease(url, database, grant, askedAtNanos);
      control = database;
      return null;
    } catch (StorageException e) {
      database.abort();
      throw e;
    }
  }

  /** Whether the database was ever reached. Until then, a refusal is a mistake in the set-up. */
  public boolean wasReached() {
    return prepared;
  }

  /** Under a new name, by which a successor will find this term's connections and no others. */
  private PostgresDatabase connect() {
    name = "harbor home " + UUID.randomUUID();
    return new PostgresDatabase(url, name, PATIENCE_SECONDS);
  }

  /** Only at first: tables that vanish later are being restored, and must not be made anew. */
  private void prepare(PostgresDatabase database) {
    if (!"UTF8".equals(database.first("SHOW server_encoding", row -> "" + row.text(0)))) {
      throw new StorageException(Reason.FAILED, url + " must have the encoding UTF8", null);
    }
    if (database.schemaVersion() == 0) {
      database.begin();
      database.update("SELECT pg_advisory_xact_lock(?)", CREATION_LOCK);
      // Only a statement that locks a table looks anew at which tables there are.
      database.update("CREATE TABLE IF NOT EXISTS version (number INTEGER NOT NULL)");
      if (database.schemaVersion() == 0) {
        new Lease(database).create();
        SqlStore.createTables(database);
      }
      database.rollback();
    }
    // Refuses tables that we could not use now, rather than when we are needed.
    SqlStore.checkSupported(database);
    prepared = true;
  }

  @Override
  public void close() {
    if (control != null) control.close();
  }
}
