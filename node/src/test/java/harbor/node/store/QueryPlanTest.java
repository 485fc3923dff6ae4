package harbor.node.store;

import static harbor.node.store.Samples.ANA;
import static harbor.node.store.Samples.HALL;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.graph.EventStore;
import harbor.room.graph.Relation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No call may grow slower with the conference. SQLite's plans show that without a stopwatch. */
class QueryPlanTest {
  @TempDir Path folder;
  private final List<String> plans = new ArrayList<>();

  @Test
  void everyCallGoesStraightToItsRows() {
    Path file = folder.resolve("store.db");
    Sqlite.open(file, Sqlite.NO_QUOTA).close();
    try (Store store = new SqlStore(explaining(new JdbcSqlite.Driver().open(file), false))) {
      EventStore events = store.events();
      assertPlan("COVERING INDEX events_by_id", () -> events.forEachHeld((clock, prefix) -> {}));
      assertPlan("COVERING INDEX events_by_id (id=?)", () -> events.holds(HALL));
      assertPlan("events_by_id (id>? AND id<?)", () -> events.heldWithHint(1));
      assertPlan("events_by_id (id>? AND id<?)", () -> events.placedWithHint(1));
      assertPlan("events_by_id (id=?)", () -> events.placed(HALL));
      assertPlan("waits_by_hint (hint=?)", () -> events.waitingUnder(1, 99));
      assertPlan("events_in_order (room=? AND time>?)", () -> events.pageAfter(HALL, null, 1));
      assertPlan("events_in_order (room=? AND time<?)", () -> events.pageBefore(HALL, null, 1));
      assertPlan(
          "(room=? AND sender=? AND time>?)", () -> events.pageOfSender(HALL, ANA.user(), null, 1));
      assertPlan("(room=? AND sender=?)", () -> events.latestOf(HALL, ANA.id()));
      assertPlan("(room=? AND sender=?)", () -> events.lastOfSender(HALL, ANA.user(), 1));
      assertPlan("(state_room_hint=?)", () -> events.stateEvents(HALL));
      assertPlan("(subject=?)", () -> events.about(ANA.user()));
      assertPlan(
          "(annotated_hint=? AND time>?)",
          () -> events.pageOfRelated(Relation.AMENDMENT, HALL, null, 1));
      assertPlan("(subject=? AND time=?)", () -> events.enrolmentsOf(ANA.user()));
      assertPlan("(listing=?)", events::creations);
      assertPlan("events_by_room_arrival (room<?)", events::latestArrival);
      assertPlan("(room=? AND arrival>?)", () -> events.arrivedAfter(HALL, 1, 1));
      assertPlan("(author=?)", () -> events.forEachCiting(ANA.user(), event -> {}));
      assertPlan("own_underway", store::ownUnderway);
      assertPlan("(request=?)", () -> store.ownByTransaction("t1"));
    }
  }

  /** Any client can put numbers into its sync token. */
  @Test
  void arrivalNumbersAreReadOnceHoweverManyAreLookedFor() {
    Path file = folder.resolve("store.db");
    try (Store store = Sqlite.open(file, Sqlite.NO_QUOTA)) {
      store.events().putPlaced(Ledger.event(1));
      store.commit();
    }
    try (Store store = new SqlStore(explaining(new JdbcSqlite.Driver().open(file), true))) {
      EventStore events = store.events();
      events.latestArrival();
      plans.clear();

      for (int number = 1; number <= 100; number++) assertThat(events.hasArrival(number)).isFalse();

      assertThat(plans)
          .singleElement()
          .asString()
          .contains("COVERING INDEX events_by_room_arrival");
    }
  }

  @Test
  void theChecksForDamageGoStraightToTheirEntries() {
    Path file = folder.resolve("store.db");
    Sqlite.open(file, Sqlite.NO_QUOTA).close();
    try (Store store = new SqlStore(explaining(new JdbcSqlite.Driver().open(file), true), true)) {
      assertPlan("COVERING INDEX events_by_sender", () -> store.events().pageAfter(HALL, null, 1));

      plans.clear();
      for (int table = 0; table < 5; table++) store.scrub();

      assertThat(plans.stream().filter(each -> each.contains("INDEX")))
          .hasSize(15)
          .allMatch(each -> each.startsWith("SEARCH"))
          .allMatch(
              each -> each.contains("rowid=?") || each.matches(".*(autoindex|by_id|underway).*"));
    }
  }

  private void assertPlan(String step, Runnable call) {
    plans.clear();
    call.run();
    assertThat(plans)
        .anyMatch(each -> each.contains(step))
        .doesNotContain("SCAN events", "USE TEMP B-TREE FOR ORDER BY");
  }

  private Database explaining(Database real, boolean answers) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (!method.getName().equals("query")) return method.invoke(real, arguments);
          String explain = "EXPLAIN QUERY PLAN " + arguments[0];
          real.query(explain, row -> plans.add(row.text(3)), (Object[]) arguments[2]);
          return answers ? method.invoke(real, arguments) : null;
        };
    ClassLoader loader = Database.class.getClassLoader();
    return (Database) Proxy.newProxyInstance(loader, new Class<?>[] {Database.class}, handler);
  }
}
