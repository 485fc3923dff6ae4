package harbor.node.store;

import static harbor.node.store.Failures.assertFails;
import static harbor.node.store.Samples.HALL;
import static harbor.node.store.Samples.message;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import harbor.node.postgres.DatabaseUrl;
import harbor.node.postgres.Keys;
import harbor.node.postgres.Postgres;
import harbor.node.store.StorageException.Reason;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several home servers and one real PostgreSQL. FailoverIT does the same with real processes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LeaseTest {
  private static final Keys KEYS = new Keys("device", "password");

  private final ScratchPostgres database = new ScratchPostgres();
  private final List<AutoCloseable> opened = new CopyOnWriteArrayList<>();

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened) each.close();
  }

  @Test
  void ofManyThatStartAtOnceOnAnEmptyDatabaseOneGetsIt() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    Callable<Boolean> server = () -> claim(KEYS) != null;
    List<Boolean> won = new ArrayList<>();
    for (Future<Boolean> each : threads.invokeAll(Collections.nCopies(6, server)))
      won.add(each.get());
    threads.shutdown();
    assertThat(won).containsOnlyOnce(true);
  }

  @Test
  void anIdleHolderKeepsItLongerThanOneLeaseAndHandsItBackAtOnce() throws Exception {
    StoreLease first = take();
    Thread.sleep(5_000);
    assertThat(claim(KEYS)).isNull();
    assertThat(first.holds()).isTrue();

    first.close();
    assertThat(first.holds()).isFalse();
    assertThat(claim(KEYS)).isNotNull();
  }

  /** Nothing else stops it here: its connection is left open, and it is sure of its lease. */
  @Test
  void theFenceAloneStopsACommitUnderAnOldEpoch() {
    StoreLease old = take();
    old.store().putNote("late", "write");
    // Its keeper must go on believing, so the lease stays, and the fence is shown a later one.
    database.run(
        """
        CREATE SCHEMA later; CREATE TABLE later.lease AS SELECT * FROM lease;
        UPDATE later.lease SET epoch = epoch + 1; ALTER FUNCTION fence SET search_path = later
        """);
    assertThat(old.holds()).isTrue();

    assertFails(Reason.LOST, old.store()::commit);
    assertThat(database.run("SELECT count(*) FROM notes")).isEqualTo("0");
  }

  /** Or the successor could read the store, and the old commit land afterwards. */
  @Test
  void theEpochCannotChangeBetweenTheFenceAndTheEndOfItsCommit() throws Exception {
    Store old = take().store();
    database.run(
        """
        CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_sleep(2); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON notes INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION dawdle()
        """);
    old.putNote("slow", "write");
    Thread committing = new Thread(() -> commitIfAllowed(old));
    committing.start();
    while (database.run("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'").isEmpty()) {
      Thread.sleep(10);
    }
    database.run("UPDATE lease SET epoch = epoch + 1");
    assertThat(database.run("SELECT count(*) FROM notes")).isEqualTo("1");
    committing.join();
  }

  private static void commitIfAllowed(Store store) {
    try {
      store.commit();
    } catch (StorageException e) {
      // Its keeper may hang up before the answer has been read.
    }
  }

  @Test
  void aSuccessorSeesOnlyWhatWasCommitted() throws Exception {
    StoreLease old = take();
    old.store().putNote("shared", "confirmed");
    old.store().commit();
    old.store().putNote("shared", "never confirmed");
    old.store().events().putPlaced(message(1));

    database.run("UPDATE lease SET expires = clock_timestamp()");
    Store next = take().store();
    assertThat(next.note("shared")).isEqualTo("confirmed");
    assertThat(next.events().pageAfter(HALL, null, 9)).isEmpty();
    next.putNote("shared", "newer");
    next.commit();

    assertFails(Reason.LOST, old.store()::commit);
    old.lost().get();
    assertThat(old.holds()).isFalse();
  }

  @Test
  void aSuccessorIsNotHeldUpByTheLocksOfAFrozenTransaction() throws Exception {
    StoreLease old = take();
    try (Connection frozen = database.connect();
        Statement statement = frozen.createStatement()) {
      statement.execute("SELECT set_config('application_name', holder, false) FROM lease");
      statement.execute("BEGIN; INSERT INTO notes VALUES ('shared', 'never confirmed', 0, 1)");
      old.close();

      Store next = take().store();
      next.putNote("shared", "newer");
      next.commit();
      assertThat(next.note("shared")).isEqualTo("newer");
    }
  }

  @Test
  void norIfTheLeaseRunsOutInTheMiddleOfItsClaim() throws Exception {
    take().close();
    try (Postgres standby = new Postgres(database.url(), KEYS);
        Connection frozen = database.connect();
        Statement statement = frozen.createStatement()) {
      statement.execute("SELECT set_config('application_name', holder, false) FROM lease");
      statement.execute("BEGIN; INSERT INTO notes VALUES ('shared', 'never confirmed', 0, 1)");
      database.run(
          """
          UPDATE lease SET expires = clock_timestamp() + interval '1.5 seconds';
          CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN PERFORM pg_sleep_until(expires) FROM lease WHERE epoch = 1; RETURN NULL; END';
          CREATE TRIGGER slow BEFORE UPDATE ON lease EXECUTE FUNCTION dawdle()
          """);

      StoreLease next = standby.claim();
      for (; next == null; next = standby.claim()) Thread.sleep(50);
      opened.add(next);
      next.store().putNote("shared", "newer");
      next.store().commit();
      assertThat(next.store().note("shared")).isEqualTo("newer");
    }
  }

  @Test
  void aLeaseDoesNotOutlastTheSettingBackOfTheDatabasesClock() {
    take().close();
    database.run("UPDATE lease SET expires = expires + interval '1 hour'");

    assertThat(claim(KEYS)).isNotNull();
  }

  @Test
  void aHolderWhoseNodeIsStuckHandsTheLeaseOn() throws Exception {
    StoreLease stuck = take();
    stuck.keepOnlyWhile(() -> false);

    assertThat(stuck.lost().get()).contains("does not answer");
    while (claim(KEYS) == null) Thread.sleep(200);
  }

  @Test
  void aStoreIsUnbrokenOnlyAfterAHolderThatHadSettledAndNoRestore() throws Exception {
    take().close();
    StoreLease second = take();
    assertThat(second.isUnbroken()).isFalse();
    second.settle();
    while (database.run("SELECT 1 FROM lease WHERE settled_in IS NOT NULL").isEmpty()) {
      Thread.sleep(50);
    }
    second.close();
    try (StoreLease third = take()) {
      assertThat(third.isUnbroken()).isTrue();
    }

    database.run(
        """
        CREATE TABLE dump AS SELECT * FROM lease; DROP TABLE lease;
        ALTER TABLE dump RENAME TO lease
        """);
    assertThat(take().isUnbroken()).isFalse();
  }

  @Test
  void aStandbyWithOtherKeysIsRefusedButAPasswordMayChangeWhileNobodyRuns() {
    StoreLease first = take();
    assertFails(Reason.IN_USE, () -> claim(new Keys("another device", "password")));
    assertFails(Reason.IN_USE, () -> claim(new Keys("device", "another password")));

    first.close();
    assertFails(Reason.IN_USE, () -> claim(new Keys("another device", "password")));
    assertThat(claim(new Keys("device", "another password"))).isNotNull();
  }

  @Test
  void aNewerHarborsTablesAreRefusedEvenByAStandby() {
    take();
    database.run("UPDATE version SET number = number + 1");
    assertFails(Reason.TOO_NEW, () -> claim(KEYS));
  }

  @Test
  void aSnapshotStaysAsItWasAndCannotWrite() {
    Store store = take().store();
    store.events().putPlaced(message(1));
    store.commit();
    try (Store snapshot = Postgres.snapshot(database.url())) {
      store.events().putPlaced(message(2));
      store.commit();
      assertThat(snapshot.events().pageAfter(HALL, null, 9)).containsExactly(message(1));
      assertFails(Reason.LOST, () -> snapshot.putNote("any", "thing"));
    }
  }

  @Test
  void commitsAreSyncedEvenIfTheDatabaseWasToldNotTo() {
    database.run(
        "ALTER DATABASE "
            + database.run("SELECT current_database()")
            + " SET synchronous_commit = off");
    Store store = take().store();
    database.run("ALTER TABLE notes ADD sync TEXT DEFAULT current_setting('synchronous_commit')");
    store.putNote("any", "thing");
    store.commit();
    assertThat(database.run("SELECT sync FROM notes")).isEqualTo("on");
  }

  /** This server has no TLS, asks for no password, and is no standby. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sslmode=require",
        "channel_binding=require",
        "require_auth=scram-sha-256",
        "target_session_attrs=standby"
      })
  void aServerThatFallsShortOfTheUrlIsNotUsed(String demand) {
    try (Postgres server = new Postgres(new DatabaseUrl(database.url() + "?" + demand), KEYS)) {
      assertThatExceptionOfType(StorageException.class).isThrownBy(server::claim);
      assertThat(server.wasReached()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgresql://me:s3cret@host/db",
        "postgresql://me:s3@cret@host/db",
        "postgresql://me:s3/cret@host/db",
        "postgresql://host/db?user=me&Password=s3cret",
        "mysql://me:s3cret@host/db"
      })
  void aUrlWithAPasswordIsRefusedAndNotRepeated(String url) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new DatabaseUrl(url))
        .withMessageNotContaining("cret");
  }

  private StoreLease take() {
    return requireNonNull(claim(KEYS));
  }

  private @Nullable StoreLease claim(Keys keys) {
    Postgres server = new Postgres(database.url(), keys);
    opened.add(server);
    StoreLease storeLease = server.claim();
    if (storeLease != null) opened.add(storeLease);
    return storeLease;
  }
}
