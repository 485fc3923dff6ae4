package harbor.node.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.postgres.Keys;
import harbor.node.postgres.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PostgresPurgeTest extends PurgeContract {
  private final ScratchPostgres database = new ScratchPostgres();
  private final Postgres postgres = new Postgres(database.url(), new Keys("a", "b"));
  private @Nullable StoreLease storeLease;

  @Override
  protected Store open() {
    handBack();
    database.run("ALTER SYSTEM SET wal_recycle = off");
    database.run("SELECT pg_reload_conf()");
    storeLease = requireNonNull(postgres.claim());
    return storeLease.store();
  }

  /**
   * Its log is its operator's: this is what the settings of docs/servers.md bring about in time.
   */
  @Override
  protected List<Path> folders() {
    database.run("SELECT pg_switch_wal()");
    database.run("CHECKPOINT");
    database.run("ANALYZE");
    Path data = Path.of(database.run("SHOW data_directory"));
    String number = database.run("SELECT oid FROM pg_database WHERE datname = current_database()");
    return List.of(data.resolve("base").resolve(number), data.resolve("pg_wal"));
  }

  @Test
  void aPurgeWaitsForAnOlderReaderWhoseViewStaysWholeAndForNoWriter() throws SQLException {
    try (Store store = open();
        Connection other = database.connect();
        Statement statement = other.createStatement()) {
      for (int i = 0; i < 10; i++) Ledger.append(store);
      statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");

      assertThatThrownBy(() -> Ledger.purge(store)).hasMessageContaining("older transaction");

      assertThat(statement.executeQuery("SELECT 1 FROM events").next()).isTrue();
      // The last statement closes the driver's portal, so this one has an id and no snapshot.
      statement.execute("COMMIT; BEGIN; SELECT txid_current(); SET LOCAL work_mem = 1024");
      Ledger.purge(store);
      assertThat(Ledger.audit(store)).isEqualTo(10);
    }
  }

  @Test
  void theNodeCommitsBetweenTheStepsAndACrashAtAnyStepLosesNothing() {
    Random random = new Random(1);
    Map<String, String> notes = new HashMap<>();
    int groups = 0;
    int steps = 0;
    try (Store store = open()) {
      for (; groups < 200; groups++) Ledger.append(store);
    }
    database.run("GRANT SELECT ON events TO PUBLIC");
    for (int stepsMax : new int[] {1, 3, 9, Integer.MAX_VALUE}) {
      try (Store store = open()) {
        for (steps = 0; steps < stepsMax && !store.purge(false, true); steps++, groups++) {
          String name = "note " + random.nextInt(8);
          notes.put(name, random.nextInt(3) == 0 ? null : "text " + groups);
          store.putNote(name, notes.get(name));
          Ledger.append(store);
        }
      }
    }

    assertThat(steps).as("three for each table, and more for the longer ones").isGreaterThan(9);
    try (Store store = open()) {
      store.verify();
      assertThat(Ledger.audit(store)).isEqualTo(groups);
      notes.forEach((name, text) -> assertThat(store.note(name)).isEqualTo(text));
    }
    assertThat(database.run("SELECT has_table_privilege('public', 'events', 'SELECT')"))
        .isEqualTo("t");
    assertThat(database.run("SELECT count(*) FROM pg_class WHERE relname ~ '^rewritten'"))
        .isEqualTo("0");
  }

  @Test
  void theLeaseOutlastsALockOnTheEvents() throws Exception {
    try (Store unused = open();
        Connection purge = database.connect();
        Statement statement = purge.createStatement()) {
      statement.execute("BEGIN; LOCK TABLE events");
      Set<String> expiries = new HashSet<>();

      while (expiries.size() < 5) {
        assertThat(requireNonNull(storeLease).lost()).isNotDone();
        expiries.add(database.run("SELECT expires FROM lease"));
        Thread.sleep(100);
      }
    }
  }

  @AfterEach
  void handBack() {
    if (storeLease != null) storeLease.close();
  }
}
