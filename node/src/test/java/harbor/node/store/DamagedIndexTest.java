package harbor.node.store;

import static harbor.node.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.store.StorageException.Reason;
import harbor.node.time.Clock;
import harbor.room.event.Notary;
import harbor.room.graph.ArrivalOrder;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DamagedIndexTest extends DamagedIndexContract {
  @Override
  protected SqliteDriver driver() {
    return new JdbcSqlite.Driver();
  }

  @Override
  protected int flips() {
    return 600;
  }

  @Test
  void aNodeThatIsAwakeFindsItUnaskedAndStops() throws IOException {
    try (Store store = runningWithAnEntryLostFrom("events");
        Node node =
            new Node(new Replica(Samples.BEN, store, Notary.PLAIN, Clock.SYSTEM, new Random(1)))) {
      node.watch(() -> Clock.SYSTEM.steadyMillis() + 100);
      node.start();
      node.tell(replica -> {});

      assertThat(node.stopped())
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withMessageContaining("a row of events is missing");
    }
  }

  @Test
  void whatHasArrivedIsNeverServedWithAGap() throws IOException {
    try (Store store = runningWithAnEntryLostFrom("events")) {
      assertFails(
          Reason.DAMAGED,
          () -> store.events().arrivedAfter(Samples.HALL, ArrivalOrder.START, EVENTS));
    }
  }

  @Test
  void anEventThatIsHeldIsNeverSaidToBeMissing() throws IOException {
    try (Store store = runningWithAnEntryLostFrom("events")) {
      assertFails(
          Reason.DAMAGED,
          () -> {
            for (int i = 0; i < EVENTS + 2; i++) store.events().held(Ledger.event(i).id());
          });
    }
  }
}
