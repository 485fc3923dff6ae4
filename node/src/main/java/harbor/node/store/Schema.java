package harbor.node.store;

import static java.util.stream.Collectors.toSet;

import harbor.node.store.StorageException.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The tables. Events lie in the order of their arrival, so a group of them fills few pages. Each
 * index whose keys come in random order costs a page write for every event, so there are only two:
 * by id and by sender. The rest leave out the rows that they do not concern. Every column that a
 * query filters on is in some index, so that damage to it shows as a disagreement. SQLite takes
 * PostgreSQL's type names as they are.
 */
final class Schema {
  static final int VERSION = Migrations.OLDEST + Migrations.STEPS.size();

  private static final List<String> DEFINITIONS =
      List.of(
          // All but the first three columns are null while an event waits.
          """
          CREATE TABLE events (
            id BYTEA NOT NULL, clock BIGINT NOT NULL, bytes BYTEA NOT NULL,
            room BYTEA, time BIGINT, links BYTEA,
            sender INTEGER, device_tag INTEGER,
            state_room_hint INTEGER, subject INTEGER, annotated_hint INTEGER, listing INTEGER,
            arrival BIGINT)
          """,
          // With the clock, a start can list all that is held from this index alone.
          "CREATE UNIQUE INDEX events_by_id ON events (id, clock)",
          "CREATE INDEX events_in_order ON events (room, time)",
          "CREATE INDEX events_by_sender ON events (room, sender, time, device_tag)",
          sparseIndex("state_room_hint"),
          sparseIndex("subject"),
          sparseIndex("annotated_hint"),
          sparseIndex("listing"),
          "CREATE INDEX events_by_room_arrival ON events (room, arrival) WHERE arrival IS NOT NULL",
          """
          CREATE TABLE weights (
            author INTEGER PRIMARY KEY, weight BIGINT NOT NULL, balance BIGINT NOT NULL)
          """,
          // For each event, the other badges that it relies on: read when one of them is overdrawn.
          "CREATE TABLE citations (author INTEGER NOT NULL, id BYTEA NOT NULL)",
          "CREATE INDEX citations_by_author ON citations (author)",
          "CREATE TABLE waits (id BYTEA NOT NULL, hint INTEGER NOT NULL, PRIMARY KEY (id, hint))",
          "CREATE INDEX waits_by_hint ON waits (hint)",
          """
          CREATE TABLE own (
            position INTEGER PRIMARY KEY, id BYTEA NOT NULL UNIQUE, request TEXT,
            delivery INTEGER NOT NULL, checksum INTEGER NOT NULL)
          """,
          "CREATE INDEX own_by_request ON own (request) WHERE request IS NOT NULL",
          "CREATE INDEX own_underway ON own (position) WHERE " + SqlStore.UNDERWAY,
          """
          CREATE TABLE notes (
            name TEXT PRIMARY KEY, value TEXT NOT NULL, checksum INTEGER NOT NULL)
          """);

  private Schema() {}

  private static String sparseIndex(String column) {
    return String.format(
        "CREATE INDEX events_by_%1$s ON events (%1$s, time) WHERE %1$s IS NOT NULL", column);
  }

  static void create(Database database) {
    database.begin();
    for (String definition : DEFINITIONS) database.update(definition);
    database.setSchemaVersion(VERSION);
    database.commit();
  }

  /** Whether these statements are the schema's, whatever their order and layout. */
  static boolean isDefinedBy(List<String> statements) {
    return withoutLayout(statements).equals(withoutLayout(DEFINITIONS));
  }

  private static Set<String> withoutLayout(List<String> statements) {
    return statements.stream().map(each -> each.replaceAll("\\s", "")).collect(toSet());
  }

  /**
   * Brings the tables up to date in one transaction, so that a failure or a crash leaves them as
   * they were.
   *
   * @param verify runs on the final tables, before any commit, and throws to refuse them
   */
  static void migrate(Database database, Runnable verify) {
    List<Consumer<Database>> steps = new ArrayList<>(Migrations.STEPS);
    steps.add(steps.remove(steps.size() - 1).andThen(DerivedRows::recompute));
    migrate(database, steps, verify);
  }

  /** The last of the steps leads to the current version. */
  static void migrate(Database database, List<Consumer<Database>> steps, Runnable verify) {
    int oldest = VERSION - steps.size();
    int version = checkSupported(database, oldest);
    if (version == VERSION) {
      verify.run();
      return;
    }
    database.begin();
    try {
      for (var step : steps.subList(version - oldest, steps.size())) step.accept(database);
      verify.run();
      database.setSchemaVersion(VERSION);
      database.commit();
    } finally {
      database.rollback();
    }
  }

  static void checkCurrent(Database database) {
    if (checkSupported(database, Migrations.OLDEST) == VERSION) return;
    throw new StorageException(
        Reason.TOO_OLD,
        "an older Harbor wrote this database: start its node once, which migrates it",
        null);
  }

  /** Returns the database's version, if it is from {@code oldest} to the current one. */
  static int checkSupported(Database database, int oldest) {
    int version = database.schemaVersion();
    if (version < 1) throw StorageException.damaged("it holds no Harbor tables");
    if (version > VERSION) {
      throw new StorageException(
          Reason.TOO_NEW,
          "a newer Harbor wrote this database (schema " + version + ", not " + VERSION + ")",
          null);
    }
    if (version < oldest) throw tooOld(database, version);
    return version;
  }

  private static StorageException tooOld(Database database, int version) {
    long[] unsent = {0};
    database.query("SELECT COUNT(*) FROM own WHERE delivery = 0", row -> unsent[0] = row.number(0));
    return new StorageException(
        Reason.TOO_OLD,
        ("an older Harbor wrote this database (schema " + version + "), and its signed events")
            + " cannot be converted. It is not damaged, and was not changed. "
            + (unsent[0] + " of its events have never left this device. ")
            + "Use the older Harbor to send or export them, and give this one a new data folder",
        null);
  }
}
