package harbor.node.postgres;

import harbor.node.store.Database;
import harbor.node.store.StorageException;
import harbor.node.store.StorageException.Reason;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One connection to PostgreSQL. It is never made again: whoever loses it cannot know whether the
 * last commit took place, and must read everything anew. The driver is reached through JDBC alone,
 * so only the harbor command carries it.
 */
class PostgresDatabase implements Database {
  private static final int CONNECT_SECONDS = 3;

  /**
   * Every query was written for an index. Left to itself the planner would scan and sort the empty
   * tables of the first minute, and keep that plan as they grew.
   */
  private static final String SETTINGS =
      """
      SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_sort = off;
      SET enable_mergejoin = off; SET enable_hashjoin = off; SET jit = off;
      SET plan_cache_mode = force_generic_plan;
      SET default_transaction_isolation = 'read committed';
      SELECT set_config('synchronous_commit', 'on', false)
        WHERE current_setting('synchronous_commit') = 'off'
      """;

  private final DatabaseUrl url;
  private final Connection connection;
  private boolean inTransaction;

  private @Nullable TableRewrite rewrite;

  /**
   * @param name how the connection appears in pg_stat_activity
   * @param patienceSeconds for each answer. After that the connection is lost
   */
  PostgresDatabase(DatabaseUrl url, String name, int patienceSeconds) {
    this.url = url;
    DatabaseUrl.Jdbc jdbc;
    try {
      jdbc = url.forJdbc(System.getenv());
    } catch (IllegalArgumentException e) {
      throw new StorageException(Reason.FAILED, url + ": " + e.getMessage(), e);
    }
    Properties options = jdbc.properties();
    options.setProperty("ApplicationName", name);
    options.putIfAbsent("connectTimeout", String.valueOf(CONNECT_SECONDS));
    options.setProperty("socketTimeout", String.valueOf(patienceSeconds));
    // Or the server's complaints would quote rows, and so put messages in our log.
    options.setProperty("logServerErrorDetail", "false");
    options.setProperty("prepareThreshold", "-1");
    try {
      connection = DriverManager.getConnection(jdbc.url(), options);
    } catch (SQLException e) {
      throw translate(e);
    }
    try {
      update(SETTINGS);
    } catch (StorageException e) {
      abort();
      throw e;
    }
  }

  /** Several statements go in one round trip. */
  @Override
  public final int update(String sql, @Nullable Object... arguments) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, arguments);
      statement.execute();
      return statement.getUpdateCount();
    } catch (SQLException e) {
      throw translate(e);
    }
  }

  /** They all go in one round trip. */
  @Override
  public final int updateEach(String sql, List<@Nullable Object[]> argumentLists) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (@Nullable Object[] arguments : argumentLists) {
        bind(statement, arguments);
        statement.addBatch();
      }
      return Arrays.stream(statement.executeBatch()).sum();
    } catch (SQLException e) {
      throw translate(e.getNextException() != null ? e.getNextException() : e);
    }
  }

  @Override
  public final void query(String sql, Consumer<Row> each, @Nullable Object... arguments) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, arguments);
      try (ResultSet results = statement.executeQuery()) {
        Row row = new PostgresRow(results, this::translate);
        while (results.next()) each.accept(row);
      }
    } catch (SQLException e) {
      throw translate(e);
    }
  }

  final <T> @Nullable T first(String sql, Function<Row, T> read, Object... arguments) {
    List<T> found = new ArrayList<>();
    query(sql, row -> found.add(read.apply(row)), arguments);
    return found.isEmpty() ? null : found.get(0);
  }

  private static void bind(PreparedStatement statement, @Nullable Object[] arguments)
      throws SQLException {
    for (int i = 0; i < arguments.length; i++) {
      Object value = arguments[i];
      statement.setObject(i + 1, value instanceof String text ? PostgresRow.escape(text) : value);
    }
  }

  /** A new table takes new blocks of the disk, some 150 kB of them. */
  @Override
  public void requireRoom() {
    update("CREATE TABLE room_probe AS SELECT generate_series(1, 4096)");
    update("DROP TABLE room_probe");
  }

  /** The planner's samples would outlast an erasure. */
  final void keepTextsOutOfStatistics(String table) {
    String sampled =
        "SELECT attname FROM pg_attribute WHERE attrelid = ?::text::regclass"
            + " AND attname IN ('bytes', 'value') AND attstattarget IS DISTINCT FROM 0";
    String column = first(sampled, row -> String.valueOf(row.text(0)), table);
    if (column != null) update("ALTER TABLE " + table + " ALTER " + column + " SET STATISTICS 0");
  }

  /** A copy that was begun before would keep the cleared rows, as dead ones. */
  @Override
  public final void clear(List<String> tables) {
    rewrite = null;
    Database.super.clear(tables);
  }

  @Override
  public final boolean purge(List<String> tables, boolean eventsHaveMoved) {
    if (rewrite == null) rewrite = new TableRewrite(this, tables);
    if (!rewrite.step()) return false;
    rewrite = null;
    return true;
  }

  /** Empty while their table is locked, as by a purge. */
  final OptionalLong bytesOfEvents() {
    // Until the end of this one statement. CASE sees to the order.
    String sql =
        "SELECT CASE WHEN set_config('lock_timeout', '50ms', true) IS NOT NULL"
            + " THEN pg_total_relation_size('events') END";
    try {
      Long bytes = first(sql, row -> row.number(0));
      return bytes == null ? OptionalLong.empty() : OptionalLong.of(bytes);
    } catch (StorageException e) {
      if (e.reason() != Reason.FAILED) throw e;
      return OptionalLong.empty();
    }
  }

  /** For statements that take longer as the history grows. Only {@link #abort} ends the wait. */
  final void withoutTimeout(Runnable work) {
    try {
      int patience = connection.getNetworkTimeout();
      connection.setNetworkTimeout(Runnable::run, 0);
      try {
        work.run();
      } finally {
        if (!connection.isClosed()) connection.setNetworkTimeout(Runnable::run, patience);
      }
    } catch (SQLException e) {
      throw translate(e);
    }
  }

  @Override
  public final int schemaVersion() {
    if (first("SELECT 1 WHERE to_regclass('version') IS NOT NULL", row -> true) == null) return 0;
    Long version = first("SELECT number FROM version", row -> row.number(0));
    return version == null ? 0 : version.intValue();
  }

  @Override
  public final void setSchemaVersion(int version) {
    update("CREATE TABLE IF NOT EXISTS version (number INTEGER NOT NULL)");
    update("DELETE FROM version");
    update("INSERT INTO version VALUES (?)", version);
  }

  @Override
  public void begin() {
    if (!inTransaction) update("BEGIN");
    inTransaction = true;
  }

  @Override
  public void commit() {
    commitWith("COMMIT");
  }

  /** A commit that fails may have taken place all the same, so the connection ends with it. */
  final void commitWith(String sql, Object... arguments) {
    try {
      update(sql, arguments);
      inTransaction = false;
    } catch (StorageException e) {
      abort();
      throw new StorageException(Reason.LOST, String.valueOf(e.getMessage()), e);
    }
  }

  @Override
  public final void rollback() {
    if (inTransaction) update("ROLLBACK");
    inTransaction = false;
  }

  /** Any thread may call this. It wakes one that waits for an answer. */
  final void abort() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw translate(e);
    }
  }

  @Override
  public final void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw translate(e);
    }
  }

  /** By SQLSTATE: see appendix A of PostgreSQL's manual. */
  private StorageException translate(SQLException e) {
    String state = String.valueOf(e.getSQLState());
    Reason reason = Reason.FAILED;
    if (state.equals("53100")) reason = Reason.FULL;
    else if (state.equals("XX001") || state.equals("XX002")) reason = Reason.DAMAGED;
    // 08004 is the driver's word for a password that it lacks, and 25006 a replica's for a write.
    else if (state.matches("08(?!004)...|57P..|53300|25006")) reason = Reason.LOST;
    return new StorageException(reason, url + ": " + e.getMessage(), e);
  }
}
