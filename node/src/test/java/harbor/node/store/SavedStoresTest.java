package harbor.node.store;

import static harbor.node.store.Failures.assertFails;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.folder.DataFolder;
import harbor.node.postgres.Keys;
import harbor.node.postgres.Postgres;
import harbor.node.store.StorageException.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the folders that earlier versions left. A change to the tables fails here until it has a
 * step in {@link Migrations}. Then run this once with {@code -Dharbor.saveStore=true}, and commit
 * the folder that it saves.
 */
class SavedStoresTest {
  private static final Keys KEYS = new Keys("a", "b");

  @TempDir Path folder;

  @BeforeAll
  static void saveIfAsked(@TempDir Path scratch) throws IOException {
    // Gives later versions a folder of this schema to open, which is not a gain with a figure. It
    // is off because it writes into the source tree. Turn it on once for each new schema. See
    // journal/migrations.md.
    if (Boolean.getBoolean("harbor.saveStore")) SavedFolder.ofSchema(Schema.VERSION).save(scratch);
  }

  static Stream<SavedFolder> supported() throws IOException {
    return SavedFolder.all().stream().filter(saved -> saved.schema() >= Migrations.OLDEST);
  }

  @Test
  void everySchemaHasASavedFolder() {
    for (int version = 1; version <= Schema.VERSION; version++) {
      assertThat(SavedFolder.ofSchema(version).zip()).exists();
    }
  }

  @ParameterizedTest
  @MethodSource("supported")
  void itOpensWithItsKeyAndItsUnsentMessagesAndTakesMore(SavedFolder saved) throws IOException {
    saved.unpackInto(folder);
    for (int start = 0; start < 2; start++) {
      try (DataFolder data = new DataFolder(folder);
          Store store = data.openStore(Sqlite.NO_QUOTA)) {
        assertThat(requireNonNull(data.device()).id()).isEqualTo(Samples.ANA.id());
        assertThat(saved.audit(store)).isEqualTo(SavedFolder.GROUPS + start);
        Ledger.append(store);
      }
    }
  }

  @Test
  void inPostgresALongMigrationKeepsItsLease() throws Exception {
    ScratchPostgres database = new ScratchPostgres();
    SavedFolder saved = SavedFolder.ofSchema(5);
    try (Postgres server = new Postgres(database.url(), KEYS)) {
      try (StoreLease unused = requireNonNull(server.claim())) {
        load(saved.unpackInto(folder), saved.schema(), database);
      }
      // Longer than the lease, while the events are locked.
      database.run(
          """
          CREATE FUNCTION dawdle() RETURNS event_trigger LANGUAGE plpgsql AS
            'BEGIN PERFORM pg_sleep(5); END';
          CREATE EVENT TRIGGER slow ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
            EXECUTE FUNCTION dawdle()
          """);
      StoreLease storeLease;
      while ((storeLease = server.claim()) == null) Thread.sleep(100);
      assertThat(saved.audit(storeLease.store())).isEqualTo(SavedFolder.GROUPS);
      storeLease.close();
    }
  }

  @ParameterizedTest
  @MethodSource("supported")
  void aMigrationThatFailsAtItsEndLeavesTheOldStoreWhole(SavedFolder saved) throws IOException {
    Path file = saved.unpackInto(folder);
    try (Database database = new JdbcSqlite.Driver().open(file)) {
      database.update("CREATE TABLE stranger (name TEXT)");
    }
    byte[] before = Files.readAllBytes(file);

    assertFails(Reason.DAMAGED, () -> Sqlite.open(file, Sqlite.NO_QUOTA));
    assertThat(file).hasBinaryContent(before);
  }

  @ParameterizedTest
  @MethodSource("supported")
  void inPostgresOnlyTheHolderOfTheLeaseMigrates(SavedFolder saved) throws Exception {
    ScratchPostgres database = new ScratchPostgres();
    try (Postgres old = new Postgres(database.url(), KEYS);
        Postgres upgraded = new Postgres(database.url(), KEYS)) {
      try (StoreLease unused = requireNonNull(old.claim())) {
        load(saved.unpackInto(folder), saved.schema(), database);
        assertThat(upgraded.claim()).isNull();
        assertThat(database.run("SELECT number FROM version")).isEqualTo("" + saved.schema());
      }
      try (StoreLease storeLease = requireNonNull(upgraded.claim())) {
        assertThat(saved.audit(storeLease.store())).isEqualTo(SavedFolder.GROUPS);
        Ledger.append(storeLease.store());
      }
    }
  }

  /** An upgraded standby reads the database while the earlier release still holds it. */
  @Test
  void inPostgresASnapshotReadsTheLastReleasesTablesAsTheyAre() throws Exception {
    ScratchPostgres database = new ScratchPostgres();
    SavedFolder saved = SavedFolder.ofSchema(11);
    try (Postgres old = new Postgres(database.url(), KEYS);
        StoreLease unused = requireNonNull(old.claim())) {
      load(saved.unpackInto(folder), saved.schema(), database);

      try (Store snapshot = Postgres.snapshot(database.url())) {
        assertThat(Ledger.audit(snapshot)).isEqualTo(SavedFolder.GROUPS);
      }
    }
  }

  @Nested
  class AnOldHistoryInSqlite extends OldHistoryContract {
    @Override
    protected Store open(Path file) {
      return Sqlite.open(file, Sqlite.NO_QUOTA);
    }
  }

  @Nested
  class AnOldHistoryInPostgres extends OldHistoryContract {
    private final ScratchPostgres database = new ScratchPostgres();
    private final Postgres server = new Postgres(database.url(), KEYS);
    private final List<StoreLease> tenures = new ArrayList<>();

    @Override
    protected Store open(Path file) throws SQLException, InterruptedException {
      try (StoreLease unused = awaitLease()) {
        load(file, 5, database);
      }
      tenures.add(awaitLease());
      return tenures.get(0).store();
    }

    /** On a busy machine the last holder may have left it to run out. */
    private StoreLease awaitLease() throws InterruptedException {
      StoreLease storeLease;
      while ((storeLease = server.claim()) == null) Thread.sleep(100);
      return storeLease;
    }

    @AfterEach
    void disconnect() {
      tenures.forEach(StoreLease::close);
      server.close();
    }
  }

  static Stream<SavedFolder> unsupported() throws IOException {
    return SavedFolder.all().stream().filter(saved -> saved.schema() < Migrations.OLDEST);
  }

  @ParameterizedTest
  @MethodSource("unsupported")
  void aFolderThatCannotBeMigratedIsToldSoAndKept(SavedFolder saved) throws IOException {
    Path file = saved.unpackInto(folder);
    byte[] before = Files.readAllBytes(file);
    try (DataFolder data = new DataFolder(folder)) {
      // In the order in which a node starts.
      ThrowingCallable start =
          () -> {
            requireNonNull(data.device());
            data.openStore(Sqlite.NO_QUOTA).close();
          };
      assertFails(Reason.TOO_OLD, start);
      assertThatThrownBy(start)
          .hasMessageContaining("not damaged")
          .hasMessageContaining("3 of its events have never left");
    }
    assertThat(file).hasBinaryContent(before);
  }

  @Test
  void onlyThePendingStepsRunAndEitherAllOfThemCountOrNone() throws IOException {
    Path file = SavedFolder.ofSchema(Schema.VERSION).unpackInto(folder);
    List<Consumer<Database>> steps =
        List.of(
            database -> database.update("DROP TABLE notes"),
            database -> database.update("ALTER TABLE old_notes RENAME TO notes"));
    Runnable refusal =
        () -> {
          throw StorageException.damaged("refused");
        };
    try (Database database = new JdbcSqlite.Driver().open(file)) {
      database.update("ALTER TABLE notes RENAME TO old_notes");
      database.setSchemaVersion(Schema.VERSION - 1);

      assertFails(Reason.DAMAGED, () -> Schema.migrate(database, steps, refusal));
      assertThat(database.schemaVersion()).isEqualTo(Schema.VERSION - 1);
      Schema.migrate(database, steps, () -> {});
      assertThat(Ledger.audit(new SqlStore(database))).isEqualTo(SavedFolder.GROUPS);
    }
  }

  /** Replaces Harbor's tables in PostgreSQL with the saved ones: the two engines share the SQL. */
  private static void load(Path file, int schema, ScratchPostgres database) throws SQLException {
    database.run(
        "DROP TABLE "
            + database.run(
                """
                SELECT string_agg(tablename, ',') FROM pg_tables
                WHERE schemaname = 'public' AND tablename NOT IN ('lease', 'version')
                """));
    database.run("UPDATE version SET number = " + schema);
    try (Connection from = DriverManager.getConnection("jdbc:sqlite:" + file);
        Connection to = database.connect()) {
      for (List<Object> item :
          rows(from, "SELECT sql, type, name FROM sqlite_master WHERE sql IS NOT NULL")) {
        database.run((String) item.get(0));
        if (!item.get(1).equals("table")) continue;
        for (List<Object> row : rows(from, "SELECT * FROM " + item.get(2))) {
          String values = " VALUES (?" + ", ?".repeat(row.size() - 1) + ")";
          try (PreparedStatement insert =
              to.prepareStatement("INSERT INTO " + item.get(2) + values)) {
            for (int i = 0; i < row.size(); i++) insert.setObject(i + 1, row.get(i));
            insert.execute();
          }
        }
      }
    }
  }

  private static List<List<Object>> rows(Connection from, String query) throws SQLException {
    List<List<Object>> rows = new ArrayList<>();
    try (Statement statement = from.createStatement();
        ResultSet results = statement.executeQuery(query)) {
      while (results.next()) {
        List<Object> row = new ArrayList<>();
        for (int i = 1; i <= results.getMetaData().getColumnCount(); i++) {
          row.add(results.getObject(i));
        }
        rows.add(row);
      }
    }
    return rows;
  }
}
