package harbor.node.postgres;

import static java.util.Objects.requireNonNull;

import harbor.node.store.StorageException;
import harbor.room.event.BlobId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The blobs that the holder of the lease lacks, and the standbys' answers. The database is all that
 * those machines share. The table is no part of the history: it is unlogged, and is dropped after
 * each batch, so that no file stays in the database.
 *
 * <p>Single-threaded. After a {@link StorageException}, {@link #close} it, and it connects anew.
 */
public final class FileRequests implements AutoCloseable {
  private static final int PATIENCE_SECONDS = 60;

  private final DatabaseUrl url;
  private @Nullable PostgresDatabase connection;

  public FileRequests(DatabaseUrl url) {
    this.url = url;
  }

  /** Each blob that is asked for, and whether it has been answered. */
  public Map<BlobId, Boolean> list() {
    Map<BlobId, Boolean> requests = new LinkedHashMap<>();
    String exists = "SELECT 1 FROM pg_class WHERE oid = to_regclass('file_requests')";
    if (database().first(exists, row -> true) != null)
      database()
          .query(
              "SELECT blob, (bytes IS NOT NULL)::integer FROM file_requests",
              row -> requests.put(BlobId.parse(String.valueOf(row.text(0))), row.number(1) == 1));
    return requests;
  }

  public void ask(Collection<BlobId> blobs) {
    if (blobs.isEmpty()) return;
    database()
        .update(
            """
            CREATE UNLOGGED TABLE IF NOT EXISTS file_requests (blob TEXT PRIMARY KEY, bytes BYTEA)
              WITH (autovacuum_enabled = off)
            """);
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (BlobId blob : blobs) rows.add(new Object[] {blob.toString()});
    database().updateEach("INSERT INTO file_requests VALUES (?) ON CONFLICT DO NOTHING", rows);
  }

  public void answer(Map<BlobId, byte[]> batch) {
    if (batch.isEmpty()) return;
    List<@Nullable Object[]> rows = new ArrayList<>();
    batch.forEach((blob, bytes) -> rows.add(new Object[] {bytes, blob.toString()}));
    database()
        .updateEach("UPDATE file_requests SET bytes = ? WHERE blob = ? AND bytes IS NULL", rows);
  }

  public List<byte[]> answers() {
    List<byte[]> blobs = new ArrayList<>();
    database()
        .query(
            "SELECT bytes FROM file_requests WHERE bytes IS NOT NULL",
            row -> blobs.add(requireNonNull(row.bytes(0))));
    return blobs;
  }

  public void clear() {
    database().update("DROP TABLE IF EXISTS file_requests");
  }

  private PostgresDatabase database() {
    if (connection == null) {
      connection = new PostgresDatabase(url, "harbor files", PATIENCE_SECONDS);
      // A dump holds the table until it ends.
      connection.update("SET lock_timeout = '1s'");
    }
    return connection;
  }

  @Override
  public void close() {
    PostgresDatabase open = connection;
    connection = null;
    if (open != null) open.close();
  }
}
