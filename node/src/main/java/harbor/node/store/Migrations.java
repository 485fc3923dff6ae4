package harbor.node.store;

import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The steps that bring an older store's tables up to date. To change a table, edit {@link Schema}
 * and append a step here. A step has its own SQL and is never edited, since it must go on producing
 * the tables of its day.
 *
 * <p>After the last step, {@link DerivedRows} computes again all that follows from the events. So a
 * change in how events are weighed, placed or judged needs only a step that does nothing.
 */
final class Migrations {
  /**
   * The oldest schema that can be migrated. It rises only when the format of events changes: they
   * are signed, so no step can convert them.
   */
  static final int OLDEST = 4;

  /** The first step turns schema {@link #OLDEST} into the next one, and so on. */
  static final List<Consumer<Database>> STEPS =
      List.of(
          Migrations::changeNoTable,
          Migrations::numberArrivals,
          Migrations::addCitations,
          Migrations::dropIndexOfArrivals,
          Migrations::changeNoTable,
          Migrations::changeNoTable,
          PositionalTables::migrate,
          Migrations::changeNoTable);

  /** No later step changes a table, so a database from this schema on can be read as it is. */
  static final int PRESENT_TABLES = 11;

  private Migrations() {}

  /**
   * For a change of the rules alone. In schema 5, reactions and threads came to weigh more. In
   * schema 9, a post came to retain the levels that it names in {@code after}. Schema 10 may hold
   * events of version 3, which an older build would take for damage. Schema 12 may hold notes that
   * an older build would overlook.
   */
  private static void changeNoTable(Database database) {}

  /** The order of arrival of the events that are there is not known, so their times stand in. */
  private static void numberArrivals(Database database) {
    database.update("ALTER TABLE events ADD COLUMN arrival BIGINT");
    List<EventId> placed = new ArrayList<>();
    database.query(
        "SELECT id FROM events WHERE room IS NOT NULL ORDER BY time, id",
        row -> placed.add(EventRows.id(row, 0)));
    long arrival = ArrivalOrder.START;
    for (EventId id : placed) {
      arrival += ArrivalOrder.step(id);
      database.update("UPDATE events SET arrival = ? WHERE id = ?", arrival, id.toBytes());
    }
    database.update("CREATE INDEX events_by_arrival ON events (arrival) WHERE arrival IS NOT NULL");
    database.update(
        "CREATE INDEX events_by_room_arrival ON events (room, arrival) WHERE arrival IS NOT NULL");
  }

  /** What other users rely on has come to outlast an overdraft, and a ban from the venue. */
  private static void addCitations(Database database) {
    database.update("CREATE TABLE citations (author INTEGER NOT NULL, id BYTEA NOT NULL)");
    database.update("CREATE INDEX citations_by_author ON citations (author)");
  }

  /** Each index takes a page of every commit, and the one by room can serve. */
  private static void dropIndexOfArrivals(Database database) {
    database.update("DROP INDEX events_by_arrival");
  }
}
