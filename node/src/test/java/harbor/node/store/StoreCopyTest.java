package harbor.node.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.postgres.Keys;
import harbor.node.postgres.Postgres;
import harbor.node.postgres.PostgresStoreLease;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store moves from SQLite to PostgreSQL whole, or not at all. */
class StoreCopyTest {
  private static final int GROUPS = 300;

  private final ScratchPostgres database = new ScratchPostgres();
  @TempDir Path folder;

  @BeforeEach
  void fill() {
    try (Store store = source()) {
      for (int i = 0; i < GROUPS; i++) {
        store.putNote("note " + i, "text " + i);
        Ledger.append(store);
      }
      // These leave vacant rows.
      for (int i = 0; i < GROUPS; i += 7) store.putNote("note " + i, null);
      store.commit();
    }
  }

  @Test
  void everyRowIsEqualAfterwardsThoughTheFirstTryFailedHalfway() throws SQLException {
    try (Postgres postgres = new Postgres(database.url(), new Keys("a", "b"));
        PostgresStoreLease lease = requireNonNull(postgres.claim());
        SqlStore source = source()) {
      database.run("ALTER TABLE notes ADD CONSTRAINT fault CHECK (position < 200)");
      assertThatThrownBy(() -> lease.store().copyFrom(source)).isInstanceOf(StorageException.class);
      assertThat(lease.store().isEmpty()).isTrue();
      database.run("ALTER TABLE notes DROP CONSTRAINT fault");

      lease.store().copyFrom(source);

      lease.store().verify();
      assertThat(Ledger.audit(lease.store())).isEqualTo(GROUPS);
      assertThatThrownBy(() -> lease.store().copyFrom(source)).hasMessageContaining("of its own");
    }
    try (Connection from = DriverManager.getConnection("jdbc:sqlite:" + file());
        Connection to = database.connect()) {
      for (String table : Schema.INDEXED_TABLES)
        assertThat(rowsOf(to, table)).as(table).isEqualTo(rowsOf(from, table));
    }
  }

  private static List<String> rowsOf(Connection connection, String table) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT * FROM " + table + " ORDER BY position")) {
      while (rows.next())
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          Object value = rows.getObject(column);
          values.add(value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : "" + value);
        }
    }
    return values;
  }

  private Path file() {
    return folder.resolve("harbor.db");
  }

  private SqlStore source() {
    return Sqlite.open(file(), Sqlite.NO_QUOTA);
  }
}
