package harbor.android.store;

import android.database.Cursor;
import android.database.DatabaseErrorHandler;
import android.database.DatabaseUtils;
import android.database.sqlite.SQLiteCursor;
import android.database.sqlite.SQLiteDatabase;
import android.database.sqlite.SQLiteDoneException;
import android.database.sqlite.SQLiteException;
import android.database.sqlite.SQLiteProgram;
import android.database.sqlite.SQLiteStatement;
import harbor.node.store.SqliteDatabase;
import harbor.node.store.StorageException;
import harbor.node.store.StorageException.Reason;
import java.io.File;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An existing SQLite file, through android.database. With a log, Android keeps a pool: one
 * connection writes, and only within a transaction is it certain that a statement reaches that one.
 */
final class AndroidSqlite implements SqliteDatabase {
  /** Android's own handler deletes the file, unsent messages and all. */
  private static final DatabaseErrorHandler KEEP_THE_FILE = damaged -> {};

  private static final String FULLY_SYNCED = "2";

  private final Path file;
  private final StoreThread thread = new StoreThread();
  private final SQLiteDatabase database;
  private final boolean pooled;

  AndroidSqlite(Path file, int flags) {
    this.file = file;
    pooled = (flags & SQLiteDatabase.ENABLE_WRITE_AHEAD_LOGGING) != 0;
    // Otherwise Android adds a table of its own, and writes to it when the phone's language
    // changes.
    int all = flags | SQLiteDatabase.NO_LOCALIZED_COLLATORS;
    try {
      database = SQLiteDatabase.openDatabase(file.toString(), null, all, KEEP_THE_FILE);
    } catch (SQLiteException e) {
      throw SqliteErrors.translate(e, file);
    }
    database.setMaxSqlCacheSize(SQLiteDatabase.MAX_SQL_CACHE_SIZE);
  }

  @Override
  public int update(String sql, @Nullable Object... arguments) {
    return updateEach(sql, Collections.singletonList(arguments));
  }

  @Override
  public void query(String sql, Consumer<Row> each, @Nullable Object... arguments) {
    visit(sql, cursor -> each.accept(new CursorRow(cursor)), arguments);
  }

  /** With one visit to the store's thread. */
  @Override
  public int updateEach(String sql, List<@Nullable Object[]> argumentLists) {
    return call(
        () -> {
          int changed = 0;
          try (SQLiteStatement statement = database.compileStatement(sql)) {
            for (@Nullable Object[] arguments : argumentLists) {
              bind(statement, arguments);
              changed += statement.executeUpdateDelete();
            }
          }
          return changed;
        });
  }

  private void visit(String sql, Consumer<Cursor> each, @Nullable Object... arguments) {
    // Android's own arguments for a query are all text, which never equals a blob.
    SQLiteDatabase.CursorFactory binding =
        (unused, driver, table, query) -> {
          bind(query, arguments);
          return new SQLiteCursor(driver, table, query);
        };
    run(
        () -> {
          try (Cursor cursor = database.rawQueryWithFactory(binding, sql, null, null)) {
            while (cursor.moveToNext()) each.accept(cursor);
          }
        });
  }

  private static void bind(SQLiteProgram statement, @Nullable Object[] arguments) {
    for (int i = 0; i < arguments.length; i++) {
      DatabaseUtils.bindObjectToProgram(statement, i + 1, arguments[i]);
    }
  }

  @Override
  public String pragma(String pragma) {
    return call(
        () -> {
          if (!pooled || database.inTransaction()) return ask(pragma);
          begin();
          try {
            String answer = ask(pragma);
            commit();
            return answer;
          } finally {
            rollback();
          }
        });
  }

  private String ask(String pragma) {
    try (SQLiteStatement statement = database.compileStatement("PRAGMA " + pragma)) {
      return statement.simpleQueryForString();
    } catch (SQLiteDoneException noAnswer) {
      return "";
    }
  }

  @Override
  public void checkpoint() {
    run(
        () -> {
          syncFully();
          ask("wal_checkpoint");
        });
  }

  @Override
  public void emptyLog() {
    run(
        () -> {
          syncFully();
          ask("wal_checkpoint(TRUNCATE)");
        });
  }

  /**
   * With a log, Android syncs only at checkpoints, and it goes back to that whenever it reopens or
   * reconfigures a connection. So each transaction asks the connection that it got.
   */
  @Override
  public void begin() {
    run(
        () -> {
          if (beginsFullySynced()) return;
          syncFully();
          if (beginsFullySynced()) return;
          throw new StorageException(Reason.FAILED, "Android will not sync " + file, null);
        });
  }

  private boolean beginsFullySynced() {
    database.beginTransactionNonExclusive();
    boolean synced = false;
    try {
      synced = ask("synchronous").equals(FULLY_SYNCED);
      return synced;
    } finally {
      if (!synced) rollback();
    }
  }

  /** SQLite refuses this within a transaction, but applies it as Android's writer compiles it. */
  private void syncFully() {
    ask("synchronous = FULL");
  }

  @Override
  public void commit() {
    run(
        () -> {
          database.setTransactionSuccessful();
          database.endTransaction();
        });
  }

  @Override
  public void rollback() {
    run(
        () -> {
          if (!database.inTransaction()) return;
          try {
            // A full disk may have ended it behind Android's back. After a savepoint one is open.
            database.execSQL("SAVEPOINT before_rollback");
          } finally {
            database.endTransaction();
          }
        });
  }

  @Override
  public void close() {
    if (thread.isClosed()) return;
    try (thread;
        database) {
      rollback();
    }
  }

  /** Only the last connection to close copies the log into the file, and a reader cannot. */
  @Override
  public void closeUnchanged() {
    int flags = SQLiteDatabase.OPEN_READONLY | SQLiteDatabase.NO_LOCALIZED_COLLATORS;
    // An empty log holds nothing to copy, and would only be left lying.
    if (thread.isClosed() || new File(file + "-wal").length() == 0) {
      close();
      return;
    }
    try (SQLiteDatabase reader =
        SQLiteDatabase.openDatabase(file.toString(), null, flags, KEEP_THE_FILE)) {
      // It takes its lock with its first read.
      reader.getVersion();
      close();
    } catch (SQLiteException e) {
      close();
    }
  }

  private void run(Runnable work) {
    call(
        () -> {
          work.run();
          return true;
        });
  }

  private <T> T call(Supplier<T> work) {
    if (thread.isClosed()) throw new StorageException(Reason.FAILED, file + " is closed", null);
    try {
      return thread.call(work);
    } catch (SQLiteException e) {
      throw SqliteErrors.translate(e, file);
    }
  }
}
