package harbor.node.store;

import static harbor.node.store.Samples.ANA;
import static harbor.node.store.Samples.BEN;
import static harbor.node.store.Samples.HALL;
import static harbor.node.store.Samples.device;
import static harbor.node.store.Samples.message;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Replica;
import harbor.node.postgres.Keys;
import harbor.node.postgres.Postgres;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.event.Notary;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PostgresStoreTest extends StoreContract {
  private final ScratchPostgres database = new ScratchPostgres();
  private final Postgres postgres = new Postgres(database.url(), new Keys("a", "b"));
  private @Nullable StoreLease storeLease;

  @Override
  protected Store open() {
    handBack();
    storeLease = requireNonNull(postgres.claim());
    return storeLease.store();
  }

  /** As on a full disk, no file can grow, while the pages of the notes still have room. */
  @Test
  void aNoteThatFitsIsNotTakenForRoomForEvents() {
    Store store = open();
    long[] nowMillis = {1_000_000};
    Clock clock =
        new Clock() {
          @Override
          public long steadyMillis() {
            return nowMillis[0];
          }

          @Override
          public long wallMillis() {
            return nowMillis[0];
          }
        };
    Replica replica = new Replica(ANA, store, Notary.PLAIN, clock, new Random(1));
    Runnable secondPasses =
        () -> {
          nowMillis[0] += 1_000;
          replica.advance();
        };
    secondPasses.run();
    database.run(
        """
        CREATE FUNCTION no_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
        CREATE FUNCTION no_table() RETURNS event_trigger LANGUAGE plpgsql
          AS 'BEGIN RAISE disk_full; END';
        CREATE TRIGGER no_row BEFORE INSERT ON events EXECUTE FUNCTION no_row();
        CREATE EVENT TRIGGER no_table ON ddl_command_start WHEN TAG IN ('CREATE TABLE AS')
          EXECUTE FUNCTION no_table()
        """);

    replica.publish(BEN.enrolment(), refusal -> {});
    for (int second = 0; second < 10; second++) {
      secondPasses.run();
      assertThat(replica.status().storageFull()).isTrue();
    }

    database.run("DROP FUNCTION no_row, no_table CASCADE");
    secondPasses.run();
    assertThat(replica.status().storageFull()).isFalse();
  }

  /** The plans are made while the tables are empty, as on a venue's first morning. */
  @Test
  void noLookUpReadsMoreAsTheStoreGrows() throws Exception {
    int stored = 2_000;
    List<Device> people = IntStream.range(1, 20).mapToObj(user -> device(2 * user - 1, 0)).toList();
    Store store = open();
    for (int i = 0; i < 10; i++) lookUpEverything(store);
    for (int i = 1; i <= stored; i++) {
      Placed placed = message(people.get(i % people.size()), HALL, i, "text");
      store.events().putPlaced(placed);
      store.putOwn(new OwnEvent(placed.id(), "transaction " + i, Delivery.REACHED_HOME));
      store.putNote("note " + i, "text");
    }
    for (int i = 1; i <= 3; i++) store.events().putWaiting(message(stored + i).event(), 1);
    store.commit();
    for (int i = 0; i < 10; i++) lookUpEverything(store);
    database.run("ANALYZE");
    for (int i = 0; i < 10; i++) lookUpEverything(store);

    // A connection's counts are published when it ends.
    handBack();
    while (database
        .run("SELECT 1 FROM pg_stat_user_tables WHERE n_tup_ins >= " + stored)
        .isEmpty()) {
      Thread.sleep(50);
    }
    // Only writes touch the weights.
    String rowsRead =
        """
        SELECT (SELECT sum(seq_tup_read) FROM pg_stat_user_tables)
          + (SELECT sum(idx_tup_read) FROM pg_stat_user_indexes WHERE relname <> 'weights')
        """;
    assertThat(Integer.parseInt(database.run(rowsRead)))
        .as(
            database.run(
                "SELECT string_agg(indexrelname || ' ' || idx_tup_read, ', ') FROM pg_stat_user_indexes"))
        .isLessThan(2 * stored);
  }

  private static void lookUpEverything(Store store) {
    Placed middle = message(1_000);
    EventStore events = store.events();
    events.placed(middle.id());
    events.heldWithHint(middle.id().hint());
    events.placedWithHint(middle.id().hint());
    events.waitingUnder(1, 99);
    events.pageBefore(HALL, middle.key(), 3);
    events.pageAfter(HALL, middle.key(), 3);
    events.pageOfSender(HALL, BEN.user(), null, 3);
    events.pageOfSender(HALL, ANA.user(), middle.key(), 3);
    events.lastOfSender(HALL, BEN.user(), 3);
    events.latestOf(HALL, BEN.id());
    events.latestOf(HALL, ANA.id());
    events.stateEvents(HALL);
    events.about(ANA.user());
    events.pageOfRelated(Relation.AMENDMENT, middle.id(), null, 1);
    events.enrolmentsOf(ANA.user());
    events.creations();
    events.hasArrival(1);
    events.arrivalOf(middle.id());
    events.arrivedAfter(HALL, 1, 3);
    store.own(middle.id());
    store.ownByTransaction("transaction 1000");
    store.ownUnderway();
    store.note("note 1000");
  }

  @AfterEach
  void handBack() {
    if (storeLease != null) storeLease.close();
  }
}
