package harbor.node.store;

import static java.util.Objects.requireNonNull;

import harbor.node.postgres.Keys;
import harbor.node.postgres.Postgres;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;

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
   * Its log is its operator's: this is what the settings of docs/operations.md bring about in time.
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

  @AfterEach
  void handBack() {
    if (storeLease != null) storeLease.close();
  }
}
