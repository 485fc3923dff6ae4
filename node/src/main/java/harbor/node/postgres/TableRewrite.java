package harbor.node.postgres;

import static java.util.Objects.requireNonNull;

import harbor.node.store.StorageException;
import harbor.node.store.StorageException.Reason;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Writes tables into new files, in short steps between the node's commits, as pg_repack does. A
 * plain {@code VACUUM} leaves an erased row's bytes where they are, and {@code VACUUM FULL} locks a
 * table for as long as it is large.
 *
 * <p>A trigger repeats every write in the copy, so the copy is exact once the last batch is in. It
 * then takes the table's name. What a crash leaves of a copy is dropped when the next one begins.
 */
final class TableRewrite {
  private static final long BATCH_NANOS = 25_000_000;
  private static final int BATCH_ROWS_FIRST = 16;
  private static final int BATCH_ROWS_MAX = 4_096;

  /** Most readers are as short as the lease's renewals. A dump outlasts so many steps. */
  private static final int WAITING_STEPS_MAX = 100;

  /** Autovacuum gives way to whoever has waited for its lock for a second. */
  private static final String PATIENCE = "SET LOCAL lock_timeout = '2s'";

  private static final String DROP_COPY =
      "DROP FUNCTION IF EXISTS mirror() CASCADE; DROP TABLE IF EXISTS rewritten";

  private static final String CREATE_COPY =
      """
      CREATE TABLE rewritten (LIKE {table} INCLUDING ALL);
      CREATE FUNCTION mirror() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF TG_OP <> 'INSERT' THEN DELETE FROM rewritten WHERE position = OLD.position; END IF;
        IF TG_OP <> 'DELETE' THEN INSERT INTO rewritten SELECT NEW.*; END IF;
        RETURN NULL;
      END $$;
      CREATE TRIGGER mirror AFTER INSERT OR UPDATE OR DELETE ON {table}
        FOR EACH ROW EXECUTE FUNCTION mirror();
      DO $$ DECLARE given record; BEGIN
        FOR given IN SELECT (aclexplode(relacl)).* FROM pg_class WHERE oid = '{table}'::regclass LOOP
          EXECUTE 'GRANT ' || given.privilege_type || ' ON rewritten TO '
            || COALESCE(NULLIF(given.grantee, 0)::regrole::text, 'PUBLIC');
        END LOOP;
      END $$
      """;

  private static final String COPY_BATCH =
      """
      WITH batch AS (SELECT * FROM {table} WHERE position > ? ORDER BY position LIMIT ?),
        copied AS (INSERT INTO rewritten SELECT * FROM batch ON CONFLICT DO NOTHING)
      SELECT count(*), max(position), txid_current() % 4294967296 FROM batch
      """;

  /**
   * One whose snapshot lacks a batch would miss rows, and one that holds the table is in the way.
   */
  private static final String FIND_READER =
      """
      SELECT 1 FROM pg_stat_activity
      WHERE datname = current_database() AND usesysid IS NOT NULL AND pid <> pg_backend_pid()
        AND (age(backend_xmin) >= age(?::text::xid)
          OR pid IN (SELECT pid FROM pg_locks WHERE relation = ?::text::regclass))
      """;

  private static final String SWAP =
      """
      DROP TABLE {table}; DROP FUNCTION mirror();
      ALTER TABLE rewritten RENAME TO {table}; ALTER INDEX rewritten_pkey RENAME TO {table}_pkey
      """;

  private enum Phase {
    BEGINNING,
    COPYING,
    SWAPPING
  }

  private record Batch(long rows, long lastPosition, long transaction) {}

  private final PostgresDatabase database;
  private final Deque<String> tables;
  private Phase phase = Phase.BEGINNING;
  private int batchRows;
  private Batch last = new Batch(0, -1, 0);
  private int waitingSteps;

  TableRewrite(PostgresDatabase database, List<String> tables) {
    this.database = database;
    this.tables = new ArrayDeque<>(tables);
  }

  /** Between transactions. Returns whether all tables are done. After a failure it can go on. */
  boolean step() {
    String table = tables.element();
    try {
      switch (phase) {
        case BEGINNING -> begin(table);
        case COPYING -> copy(table);
        case SWAPPING -> swap(table);
      }
    } catch (StorageException failure) {
      if (failure.reason() == Reason.FULL) giveTheRoomBack();
      throw failure;
    }
    return tables.isEmpty();
  }

  private void begin(String table) {
    commit(
        () -> {
          database.update(DROP_COPY);
          database.update(CREATE_COPY.replace("{table}", table));
          database.keepTextsOutOfStatistics("rewritten");
        });
    batchRows = BATCH_ROWS_FIRST;
    last = new Batch(0, -1, 0);
    phase = Phase.COPYING;
  }

  private void copy(String table) {
    long beganAt = System.nanoTime();
    database.begin();
    Batch batch =
        database.first(
            COPY_BATCH.replace("{table}", table),
            row -> new Batch(row.number(0), row.number(1), row.number(2)),
            last.lastPosition(),
            batchRows);
    database.commit();
    last = requireNonNull(batch);
    if (last.rows() < batchRows) phase = Phase.SWAPPING;
    boolean wasQuick = System.nanoTime() - beganAt < BATCH_NANOS;
    batchRows =
        Math.max(
            BATCH_ROWS_FIRST, Math.min(BATCH_ROWS_MAX, wasQuick ? batchRows * 2 : batchRows / 2));
  }

  private void swap(String table) {
    if (database.first(FIND_READER, row -> true, "" + last.transaction(), table) != null) {
      if (++waitingSteps % WAITING_STEPS_MAX > 0) return;
      throw new StorageException(Reason.FAILED, "a dump or an older transaction is open", null);
    }
    commit(() -> database.update(SWAP.replace("{table}", table)));
    tables.remove();
    phase = Phase.BEGINNING;
  }

  private void giveTheRoomBack() {
    phase = Phase.BEGINNING;
    database.rollback();
    commit(() -> database.update(DROP_COPY));
  }

  private void commit(Runnable work) {
    database.begin();
    database.update(PATIENCE);
    work.run();
    database.commit();
  }
}
