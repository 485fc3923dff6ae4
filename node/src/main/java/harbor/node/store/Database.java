package harbor.node.store;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The little that {@link SqlStore} asks of an SQL engine. Its statements keep to what SQLite 3.18
 * (Android 8) and PostgreSQL share. Arguments are integers, longs, strings, byte arrays or null.
 * Every failure is a {@link StorageException}. Single-threaded.
 */
public interface Database extends AutoCloseable {
  /** Returns how many rows changed. */
  int update(String sql, @Nullable Object... arguments);

  void query(String sql, Consumer<Row> each, @Nullable Object... arguments);

  /** Runs a statement once for each list of arguments. Returns how many rows changed in all. */
  default int updateEach(String sql, List<@Nullable Object[]> argumentLists) {
    int changed = 0;
    for (@Nullable Object[] arguments : argumentLists) changed += update(sql, arguments);
    return changed;
  }

  /** Valid only during its visit. Columns count from 0. */
  interface Row {
    long number(int column);

    byte @Nullable [] bytes(int column);

    @Nullable String text(int column);
  }

  /** Within a transaction. Fails unless any table can grow, if each has free space of its own. */
  default void requireRoom() {}

  /** Within a transaction. Drops these tables' rows, which a {@link #purge} must follow. */
  default void clear(List<String> tables) {
    for (String table : tables) update("DELETE FROM " + table);
  }

  /** See {@link Store#withReserve}. */
  default void withReserve(Runnable work) {
    work.run();
  }

  /**
   * Between transactions. One step of leaving no earlier version of any of these tables' rows in
   * the files. Returns whether it was the last.
   */
  default boolean purge(List<String> tables, boolean eventsHaveMoved) {
    return true;
  }

  /** 0 if it was never set. */
  int schemaVersion();

  /** Part of the open transaction. */
  void setSchemaVersion(int version);

  void begin();

  /** Returns once the transaction would survive a power cut. */
  void commit();

  /** Does nothing if no transaction is open, as after a failure that ended it. */
  void rollback();

  @Override
  void close();

  /** As {@link #close}, but without tidying up: damaged files are left as they were found. */
  default void closeUnchanged() {
    close();
  }
}
