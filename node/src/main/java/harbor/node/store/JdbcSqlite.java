package harbor.node.store;

import harbor.node.store.StorageException.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.SQLiteOpenMode;

/** An existing SQLite file, through sqlite-jdbc. */
final class JdbcSqlite implements SqliteDatabase {
  private static final int CACHE_KIB = 2048;

  private final Path file;
  private final Connection connection;
  private final Map<String, PreparedStatement> idle = new HashMap<>();

  static final class Driver implements SqliteDriver {
    @Override
    public SqliteDatabase open(Path file) {
      JdbcSqlite database = new JdbcSqlite(file, "");
      try {
        // This keeps others out, and the log's index in memory, where a full disk cannot refuse it.
        database.pragma("locking_mode = EXCLUSIVE");
        database.pragma("synchronous = FULL");
        // On macOS, a plain sync stops at the drive's cache.
        database.pragma("fullfsync = ON");
        database.pragma("temp_store = MEMORY");
        database.pragma("cache_size = -" + CACHE_KIB);
        return database;
      } catch (RuntimeException e) {
        database.closeUnchanged();
        throw e;
      }
    }

    @Override
    public SqliteDatabase openDraft(Path draft) {
      return open(draft);
    }

    /** Unlike a rename, a link never replaces what another opener made meanwhile. */
    @Override
    public void publish(Path draft, Path file) throws IOException {
      Files.createLink(file, draft);
    }

    /**
     * Reading it past SQLite would be simpler, but closing it would then release any lock that this
     * process has on it.
     */
    @Override
    public int applicationIdWithoutLog(Path file) {
      try (JdbcSqlite alone = new JdbcSqlite(file, "?immutable=1")) {
        return Integer.parseInt(alone.pragma("application_id"));
      }
    }
  }

  private JdbcSqlite(Path file, String parameters) {
    this.file = file;
    SQLiteConfig config = new SQLiteConfig();
    config.resetOpenMode(SQLiteOpenMode.CREATE);
    config.setBusyTimeout(0);
    config.setGetGeneratedKeys(false);
    try {
      connection = config.createConnection("jdbc:sqlite:" + file.toUri() + parameters);
    } catch (SQLException e) {
      throw translate(e);
    }
    // We begin and end transactions ourselves: JDBC's own lose track when a full disk ends one.
    ((SQLiteConnection) connection).getConnectionConfig().setAutoCommit(false);
  }

  @Override
  public int update(String sql, @Nullable Object... arguments) {
    return run(sql, arguments, PreparedStatement::executeUpdate);
  }

  @Override
  public void query(String sql, Consumer<Row> each, @Nullable Object... arguments) {
    run(
        sql,
        arguments,
        statement -> {
          try (ResultSet results = statement.executeQuery()) {
            Row row = new JdbcRow(results);
            while (results.next()) each.accept(row);
          }
          return 0;
        });
  }

  @Override
  public String pragma(String pragma) {
    try (PreparedStatement statement = connection.prepareStatement("PRAGMA " + pragma)) {
      if (!statement.execute()) return "";
      try (ResultSet results = statement.getResultSet()) {
        return results.next() ? results.getString(1) : "";
      }
    } catch (SQLException e) {
      throw translate(e);
    }
  }

  @Override
  public void checkpoint() {
    pragma("wal_checkpoint");
  }

  @Override
  public void emptyLog() {
    pragma("wal_checkpoint(TRUNCATE)");
  }

  @Override
  public void begin() {
    update("BEGIN IMMEDIATE");
  }

  @Override
  public void commit() {
    update("COMMIT");
  }

  @Override
  public void rollback() {
    // The driver cannot tell whether a transaction is open. After a savepoint one always is.
    update("SAVEPOINT before_rollback");
    update("ROLLBACK");
  }

  @Override
  public void close() {
    try {
      idle.clear();
      connection.close();
    } catch (SQLException e) {
      throw translate(e);
    }
  }

  /** An interrupt stops the checkpoint of a close before its first write, and the log is kept. */
  @Override
  public void closeUnchanged() {
    try {
      if (!connection.isClosed()) ((SQLiteConnection) connection).getDatabase().interrupt();
    } catch (SQLException e) {
      throw translate(e);
    } finally {
      close();
    }
  }

  private interface Execution {
    int apply(PreparedStatement statement) throws SQLException;
  }

  /** A statement leaves the cache while it runs, so one that failed is never used again. */
  private int run(String sql, @Nullable Object[] arguments, Execution execution) {
    try {
      PreparedStatement statement = idle.remove(sql);
      if (statement == null) statement = connection.prepareStatement(sql);
      boolean kept = false;
      try {
        for (int i = 0; i < arguments.length; i++) statement.setObject(i + 1, arguments[i]);
        int result = execution.apply(statement);
        kept = idle.putIfAbsent(sql, statement) == null;
        return result;
      } finally {
        if (!kept) discard(statement);
      }
    } catch (SQLException e) {
      throw translate(e);
    }
  }

  private static void discard(PreparedStatement statement) {
    try {
      statement.close();
    } catch (SQLException repeated) {
      // SQLite frees the statement regardless, and only repeats the error of its last run.
    }
  }

  private StorageException translate(SQLException e) {
    Reason reason =
        switch (SQLiteErrorCode.getErrorCode(e.getErrorCode() & 0xff)) {
          case SQLITE_FULL -> Reason.FULL;
          case SQLITE_IOERR -> isRefusedWrite(e) ? Reason.FULL : Reason.FAILED;
          case SQLITE_CORRUPT, SQLITE_NOTADB -> Reason.DAMAGED;
          case SQLITE_BUSY, SQLITE_LOCKED -> Reason.IN_USE;
          default -> Reason.FAILED;
        };
    String problem =
        switch (reason) {
          case FULL ->
              isRefusedWrite(e)
                  ? "a quota is full, or the system otherwise refuses to write "
                  : "there is no room left for ";
          case DAMAGED -> "the database is damaged: ";
          case IN_USE -> "another node is using ";
          default -> "cannot read or write ";
        };
    return new StorageException(reason, problem + file, e);
  }

  /**
   * SQLite calls only {@code ENOSPC} full, and the driver hides the system's error number. But
   * writes are buffered, so a bad disk mostly fails the sync, and a failed write means a limit.
   */
  private static boolean isRefusedWrite(SQLException e) {
    return e instanceof SQLiteException failure
        && failure.getResultCode() == SQLiteErrorCode.SQLITE_IOERR_WRITE;
  }

  private final class JdbcRow implements Row {
    private final ResultSet results;

    JdbcRow(ResultSet results) {
      this.results = results;
    }

    @Override
    public long number(int column) {
      try {
        return results.getLong(column + 1);
      } catch (SQLException e) {
        throw translate(e);
      }
    }

    @Override
    public byte @Nullable [] bytes(int column) {
      try {
        return results.getBytes(column + 1);
      } catch (SQLException e) {
        throw translate(e);
      }
    }

    @Override
    public @Nullable String text(int column) {
      try {
        return results.getString(column + 1);
      } catch (SQLException e) {
        throw translate(e);
      }
    }
  }
}
