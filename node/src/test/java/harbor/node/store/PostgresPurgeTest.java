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
import java.util.HashSet;
import java.util.List;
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
  void aPurgeDoesNotCountWhileAnOlderTransactionIsOpen() throws SQLException {
    try (Store store = open()) {
      try (Connection other = database.connect();
          Statement statement = other.createStatement()) {
        statement.execute("BEGIN; SELECT txid_current()");
        store.putNote("text", "erased");
        store.commit();

        assertThatThrownBy(() -> store.purge(false)).hasMessageContaining("older transaction");
      }
    }
  }

  @Test
  void aPurgeThatIsTriedAgainIsNotHeldBackByLaterTransactions() throws SQLException {
    try (Store store = open();
        Connection other = database.connect();
        Statement statement = other.createStatement()) {
      statement.execute("BEGIN; SELECT txid_current()");
      store.markForPurge();
      assertThatThrownBy(() -> store.purge(false)).hasMessageContaining("older transaction");
      statement.execute("COMMIT; BEGIN; SELECT txid_current()");

      store.purge(false);

      store.markForPurge();
      assertThatThrownBy(() -> store.purge(false)).hasMessageContaining("older transaction");
    }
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
