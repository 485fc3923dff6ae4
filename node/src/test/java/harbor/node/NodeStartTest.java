package harbor.node;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.Organiser;
import harbor.node.store.MemoryStore;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.event.Notary;
import harbor.room.identity.Role;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NodeStartTest {
  @Test
  void whatIsToldBeforeTheStartComesBeforeTheFirstCommit() {
    Device device = new Organiser(1).device(Role.GATEWAY);
    CompletableFuture<Integer> held = new CompletableFuture<>();
    try (Node node =
        new Node(
            new Replica(device, new MemoryStore(), Notary.PLAIN, Clock.SYSTEM, new Random(1)))) {
      node.tell(replica -> held.complete(replica.status().eventsHeld()));
      node.start();

      assertThat(held.join()).isZero();
    }
  }
}
