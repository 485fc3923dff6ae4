package harbor.node.store;

import static harbor.node.store.Samples.ANA;
import static harbor.node.store.Samples.HALL;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No call may grow slower with the conference. Plans and counts show that without a stopwatch. */
class QueryPlanTest {
  private static final int EVENTS = 40 * Summaries.BLOCK_ROWS;
  private static final Placed MIDDLE = Ledger.event(EVENTS / 2);

  @TempDir Path folder;
  private Path file;
  private final List<String> plans = new ArrayList<>();
  private int rowsRead;
  private int calls;

  @BeforeEach
  void fill() {
    file = folder.resolve("store.db");
    try (Store store = Sqlite.open(file, Sqlite.NO_QUOTA)) {
      for (int i = 0; i < EVENTS; i++) {
        send(store, i, Delivery.REACHED_HOME);
        store.putNote("note " + i, "text");
        store.events().putWaiting(Ledger.event(-1 - i).event(), i % 2);
      }
      store.commit();
    }
  }

  @Test
  void aStartReadsOnlyTheLengthAndTheSummariesOfEachTable() {
    start().close();
    assertThat(rowsRead).isEqualTo(4 * (1 + EVENTS / Summaries.BLOCK_ROWS));
  }

  @Test
  void everyCallGoesStraightToItsRows() {
    assertReads(2 * 40, store -> store.events().forEachHeld((clock, id) -> {}));
    assertReads(1, store -> store.events().holds(MIDDLE.id()));
    assertReads(1, store -> store.events().heldWithHint(MIDDLE.id().hint()));
    assertReads(1, store -> store.events().placedWithHint(MIDDLE.id().hint()));
    assertReads(1, store -> store.events().placed(MIDDLE.id()));
    assertReads(99, store -> store.events().waitingUnder(1, 99));
    // The event at the key is read too.
    assertReads(4, store -> store.events().pageAfter(HALL, MIDDLE.key(), 3));
    assertReads(4, store -> store.events().pageBefore(HALL, MIDDLE.key(), 3));
    assertReads(4, store -> store.events().pageOfSender(HALL, ANA.user(), MIDDLE.key(), 3));
    assertReads(1, store -> store.events().latestOf(HALL, ANA.id()));
    assertReads(3, store -> store.events().lastOfSender(HALL, ANA.user(), 3));
    assertReads(3, store -> store.events().arrivedAfter(HALL, 1, 3));
    assertReads(1, store -> store.own(MIDDLE.id()));
    assertReads(1, store -> store.ownByTransaction("t1"));
    assertReads(1, store -> store.note("note 1"));
  }

  /** Any client can put numbers into its sync token, and any peer can name ids. */
  @Test
  void whatIsNotThereCostsNoQuery() {
    try (Store store = start()) {
      // The first overdraft has the summaries read once more.
      store.events().forEachCiting(Samples.BEN.user(), event -> {});
      calls = 0;
      EventStore events = store.events();
      for (int number = 1; number <= 100; number++) assertThat(events.hasArrival(number)).isFalse();
      assertThat(events.latestArrival()).isPositive();
      assertThat(events.holds(HALL)).isFalse();
      assertThat(events.latestOf(HALL, Samples.ANAS_TABLET.id())).isNull();
      assertThat(events.stateEvents(HALL)).isEmpty();
      assertThat(events.about(ANA.user())).isEmpty();
      assertThat(events.pageOfRelated(Relation.AMENDMENT, HALL, null, 1)).isEmpty();
      assertThat(events.enrolmentsOf(ANA.user())).isEmpty();
      assertThat(events.creations()).isEmpty();
      events.forEachCiting(ANA.user(), event -> {});
      assertThat(store.ownUnderway()).isEmpty();
      assertThat(store.ownByTransaction("new")).isNull();
      assertThat(store.note("new")).isNull();
      assertThat(calls).isZero();
    }
  }

  /** On PostgreSQL each call is a round trip. */
  @Test
  void aGroupOfSendsTakesAFewCallsAndLessThanAKilobyteEach() throws IOException {
    int sends = 200;
    try (Store store = start()) {
      calls = 0;
      for (int i = 0; i < sends; i++) send(store, EVENTS + i, Delivery.ONLY_ON_THIS_DEVICE);
      store.commit();
      assertThat(calls).isLessThanOrEqualTo(8);
      assertThat(Files.size(Sqlite.logOf(file))).isLessThan(sends * 1_000L);
    }
  }

  private static void send(Store store, int number, Delivery delivery) {
    Placed placed = Ledger.event(number);
    store.events().putPlaced(placed);
    store.putOwn(new OwnEvent(placed.id(), "t" + number, delivery));
  }

  private void assertReads(int rows, Consumer<Store> call) {
    try (Store store = start()) {
      rowsRead = 0;
      call.accept(store);
      assertThat(rowsRead).isEqualTo(rows);
      assertThat(plans).allMatch(each -> each.matches("SEARCH \\w+ USING INTEGER PRIMARY KEY .*"));
    }
  }

  private Store start() {
    Store store = new SqlStore(counting(new JdbcSqlite.Driver().open(file)));
    // This needs every table.
    store.scrubStepsPerRound();
    return store;
  }

  private Database counting(Database real) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          calls++;
          if (method.getName().equals("query")) {
            String sql = (String) arguments[0];
            Object[] values = (Object[]) arguments[2];
            real.query("EXPLAIN QUERY PLAN " + sql, row -> plans.add(row.text(3)), values);
            real.query(sql, row -> rowsRead++, values);
          }
          return method.invoke(real, arguments);
        };
    ClassLoader loader = Database.class.getClassLoader();
    return (Database) Proxy.newProxyInstance(loader, new Class<?>[] {Database.class}, handler);
  }
}
