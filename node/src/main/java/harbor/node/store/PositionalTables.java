package harbor.node.store;

import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The step from schema 10 to 11, which leaves the tables without indexes. Each row is checked
 * against its old checksum before it gets its new one. The old events are deleted as they are
 * copied, so the file does not grow.
 */
final class PositionalTables {
  private static final int ROWS_AT_ONCE = 200;

  private static final List<String> PREPARATIONS =
      List.of(
          "DROP TABLE weights",
          "DROP TABLE citations",
          "DROP TABLE waits",
          "DROP INDEX events_in_order",
          "DROP INDEX events_by_sender",
          "DROP INDEX events_by_room_arrival",
          "ALTER TABLE events RENAME TO events_10",
          "ALTER TABLE own RENAME TO own_10",
          "ALTER TABLE notes RENAME TO notes_10",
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

  private final Database database;

  private PositionalTables(Database database) {
    this.database = database;
  }

  static void migrate(Database database) {
    for (String statement : PREPARATIONS) database.update(statement);
    PositionalTables step = new PositionalTables(database);
    int[] lengths = {step.copyPlaced(), step.copyWaiting(), step.copyOwn(), step.copyNotes()};
    for (int table = 0; table < lengths.length; table++)
      database.update(
          "INSERT INTO lengths VALUES (?, ?, ?, ?)", Checksum.seal(table, lengths[table], 0));
    for (String table : List.of("events_10", "own_10", "notes_10"))
      database.update("DROP TABLE " + table);
  }

  /**
   * In the order of their arrival. The node's own enrolment must stay the first row, by which a
   * salvage knows the store, though the step to schema 6 may have numbered others before it.
   */
  private int copyPlaced() {
    List<Object> ids = ids("SELECT id FROM events_10 WHERE room IS NOT NULL ORDER BY arrival");
    List<Object> owner =
        ids(
            "SELECT id FROM (SELECT * FROM events_10 LIMIT 1) AS first WHERE time = 0 AND sender IS NULL");
    boolean movesOwner = !owner.isEmpty() && !owner.contains(ids.get(0));
    if (movesOwner) {
      ids.removeAll(owner);
      ids.addAll(0, owner);
    }
    return copy(
        "events_10",
        "id, clock, bytes, room, time, links, arrival, NULL",
        ids,
        "events VALUES " + Rows.marks(10),
        row -> {
          Placed placed = new EventRows().read(row).placed();
          byte[] links = EventRows.links(placed);
          WireWriter covered = new WireWriter().bytes(links).fixed(Long.BYTES, placed.time());
          placed.id().write(covered);
          placed.room().write(covered);
          WireWriter sound =
              new WireWriter().bytes(links).fixed(Integer.BYTES, Checksum.of(covered));
          require(Arrays.equals(sound.toBytes(), row.bytes(5)), "an event's place");
          long arrival = movesOwner && owner.contains(placed.id()) ? 1 : row.number(6);
          return new @Nullable Object[] {
            row.bytes(0),
            placed.event().clock(),
            row.bytes(2),
            row.bytes(3),
            placed.time(),
            links,
            arrival,
            null
          };
        });
  }

  /** Under no particular key: all are tried again after a migration. */
  private int copyWaiting() {
    return copy(
        "events_10",
        "id, clock, bytes",
        ids("SELECT id FROM events_10"),
        "waiting VALUES " + Rows.marks(6),
        row ->
            new @Nullable Object[] {row.bytes(0), EventRows.event(row).clock(), row.bytes(2), 0});
  }

  private int copyOwn() {
    return copy(
        "own_10",
        "id, request, delivery, checksum",
        ids("SELECT id FROM own_10 ORDER BY position"),
        "own (id, request, delivery, checksum, position) VALUES " + Rows.marks(5),
        row -> {
          int checksum = oldChecksum(EventRows.id(row, 0), row.text(1), row.number(2));
          require(checksum == row.number(3), "the record of an own event");
          return new @Nullable Object[] {row.bytes(0), row.text(1), (int) row.number(2)};
        });
  }

  /** That of an own event's record, up to schema 10. */
  static int oldChecksum(EventId id, @Nullable String request, long delivery) {
    WireWriter out = new WireWriter().bytes(id.toBytes()).u8((int) delivery);
    return Checksum.of(request == null ? out : out.sizedText(request));
  }

  private int copyNotes() {
    List<Object> names = new ArrayList<>();
    database.query("SELECT name FROM notes_10", row -> names.add(String.valueOf(row.text(0))));
    return copy(
        "notes_10",
        "name, value, checksum",
        names,
        "notes VALUES " + Rows.marks(4),
        row -> {
          String name = String.valueOf(row.text(0));
          String value = String.valueOf(row.text(1));
          require(
              Checksum.of(new WireWriter().sizedText(name).text(value)) == row.number(2), "a note");
          return new Object[] {name, value};
        });
  }

  private List<Object> ids(String query) {
    List<Object> ids = new ArrayList<>();
    database.query(query, row -> ids.add(EventRows.id(row, 0)));
    return ids;
  }

  private interface Conversion {
    @Nullable Object[] valuesOf(Database.Row old);
  }

  /**
   * Moves rows into a new table, in the order of their keys. Returns how many they are.
   *
   * @param columns the first is the key: an id or a name
   */
  private int copy(
      String table, String columns, List<Object> keys, String into, Conversion conversion) {
    String keyColumn = columns.substring(0, columns.indexOf(','));
    for (int done = 0; done < keys.size(); done += ROWS_AT_ONCE) {
      List<Object> some = keys.subList(done, Math.min(keys.size(), done + ROWS_AT_ONCE));
      Object[] arguments =
          some.stream().map(key -> key instanceof EventId id ? id.toBytes() : key).toArray();
      String those = " FROM " + table + " WHERE " + keyColumn + " IN " + Rows.marks(some.size());
      Map<Object, @Nullable Object[]> found = new HashMap<>();
      try {
        database.query(
            "SELECT " + columns + those,
            row ->
                found.put(
                    keyColumn.equals("id") ? EventRows.id(row, 0) : String.valueOf(row.text(0)),
                    conversion.valuesOf(row)),
            arguments);
      } catch (Malformed e) {
        throw StorageException.damaged("an event cannot be read: " + e.flaw());
      }
      List<@Nullable Object[]> rows = new ArrayList<>();
      for (Object key : some) {
        @Nullable Object[] values = found.get(key);
        if (values == null) throw StorageException.damaged("a row is not found by its key");
        rows.add(Checksum.seal(done + rows.size() + 1, values));
      }
      database.update("DELETE" + those, arguments);
      database.updateEach("INSERT INTO " + into, rows);
    }
    return keys.size();
  }

  private static void require(boolean isSound, String what) {
    if (!isSound) throw StorageException.damaged(what + " fails its checksum");
  }
}
