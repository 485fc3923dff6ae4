package harbor.node.store;

import static java.util.stream.Collectors.toSet;

import harbor.node.store.StorageException.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The tables. None has an index but that of its positions: an index whose keys come in random order
 * costs a page write for every row, and hides rows when it is damaged. See {@link IndexedTable}.
 * The order of the columns is what {@link Salvage} knows rows by. SQLite takes PostgreSQL's type
 * names as they are.
 */
final class Schema {
  static final int VERSION = Migrations.OLDEST + Migrations.STEPS.size();

  /** In the order of their numbers in {@code lengths} and {@code summaries}. */
  static final List<String> INDEXED_TABLES = List.of("events", "waiting", "own", "notes");

  static final List<String> TABLES =
      List.of("events", "waiting", "own", "notes", "summaries", "lengths");

  static final List<String> TABLES_WITH_EVENTS = List.of("events", "waiting");

  /** Those that can have a text or a name in them. */
  static final List<String> TABLES_WITH_TEXT = List.of("events", "waiting", "notes");

  static final List<RowFormat<?>> FORMATS =
      List.of(new EventRows(), WaitingTable.FORMAT, OwnTable.FORMAT, NoteTable.FORMAT);

  private static final List<String> DEFINITIONS =
      List.of(
          """
          CREATE TABLE events (
            id BYTEA, clock BIGINT, bytes BYTEA, room BYTEA, time BIGINT, links BYTEA,
            arrival BIGINT, follows BYTEA, checksum INTEGER NOT NULL, position INTEGER PRIMARY KEY)
          """,
          """
          CREATE TABLE waiting (
            id BYTEA, clock BIGINT, bytes BYTEA, hint INTEGER,
            checksum INTEGER NOT NULL, position INTEGER PRIMARY KEY)
          """,
          """
          CREATE TABLE own (
            position INTEGER PRIMARY KEY, id BYTEA, request TEXT, delivery INTEGER,
            checksum INTEGER NOT NULL)
          """,
          """
          CREATE TABLE notes (
            name TEXT, value TEXT, checksum INTEGER NOT NULL, position INTEGER PRIMARY KEY)
          """,
          """
          CREATE TABLE summaries (
            checksum INTEGER NOT NULL, entries BYTEA, position INTEGER PRIMARY KEY)
          """,
          """
          CREATE TABLE lengths (
            length INTEGER, summarised INTEGER,
            checksum INTEGER NOT NULL, position INTEGER PRIMARY KEY)
          """);

  private Schema() {}

  static void create(Database database) {
    database.begin();
    for (String definition : DEFINITIONS) database.update(definition);
    noteNoRows(database);
    database.setSchemaVersion(VERSION);
    database.commit();
  }

  /** Within a transaction. */
  static void clear(Database database) {
    database.clear(TABLES);
    noteNoRows(database);
  }

  private static void noteNoRows(Database database) {
    for (int table = 0; table < INDEXED_TABLES.size(); table++)
      database.update("INSERT INTO lengths VALUES (?, ?, ?, ?)", Checksum.seal(table, 0, 0));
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

  static void checkAtLeast(int version, Database database) {
    if (checkSupported(database, Migrations.OLDEST) >= version) return;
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
