package harbor.node.store;

import harbor.room.event.Event;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The steps that bring an older store's tables up to date. To change a table, edit {@link Schema}
 * and append a step here. A step has its own SQL and is never edited, since it must go on producing
 * the tables of its day.
 */
final class Migrations {
  /**
   * The oldest schema that can be migrated. It rises only when the format of events changes: they
   * are signed, so no step can convert them.
   */
  static final int OLDEST = 4;

  /** The first step turns schema {@link #OLDEST} into the next one, and so on. */
  static final List<Consumer<Database>> STEPS =
      List.of(Migrations::reweigh, Migrations::numberArrivals);

  private Migrations() {}

  /** Reactions and messages in threads have come to weigh more. */
  private static void reweigh(Database database) {
    Map<Integer, Long> weights = new HashMap<>();
    database.scan(
        "events",
        "id, bytes",
        row -> {
          Event event = EventRows.event(row);
          UserId author = event.author();
          if (author != null) weights.merge(author.number(), (long) event.weight(), Long::sum);
        });
    database.update("DELETE FROM weights");
    weights.forEach(
        (author, weight) ->
            database.update(
                "INSERT INTO weights VALUES (?, ?, ?)", author, weight, author - weight));
  }

  /** Events that are there already get no number: their order of arrival is not known. */
  private static void numberArrivals(Database database) {
    database.update("ALTER TABLE events ADD COLUMN arrival BIGINT");
    database.update("CREATE INDEX events_by_arrival ON events (arrival) WHERE arrival IS NOT NULL");
    database.update(
        "CREATE INDEX events_by_room_arrival ON events (room, arrival) WHERE arrival IS NOT NULL");
  }
}
