package harbor.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.replication.Siblings;
import harbor.node.store.MemoryStore;
import harbor.node.store.Space;
import harbor.node.store.Store;
import harbor.node.store.StoreLease;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AssemblyTest {
  private record UnbrokenLease(Store store, Space space) implements StoreLease {
    @Override
    public boolean isUnbroken() {
      return true;
    }

    @Override
    public void close() {}
  }

  /** That its database has not restarted says nothing of what the others took meanwhile. */
  @Test
  void aHomeServerOnASharedDatabaseWaitsForTheOthersToo() {
    Random random = new Random(1);
    PrintedBadge badge =
        PrintedBadge.issue(SigningKey.generate(random), new UserId(1), Role.HOME, "home", random);
    Device device = Device.enrol(badge, SigningKey.generate(random));
    StoreLease lease = new UnbrokenLease(new MemoryStore(), new Space(0, Long.MAX_VALUE));
    Clock stopped =
        new Clock() {
          @Override
          public long steadyMillis() {
            return 0;
          }

          @Override
          public long wallMillis() {
            return 1_800_000_000_000L;
          }
        };
    try (Assembly home = new Assembly(device, true, lease, stopped)) {
      home.expectSiblings(1);
      home.start();

      assertThat(home.node().ask(replica -> replica.siblings().state()).join())
          .isEqualTo(Siblings.State.JOINING);
    }
  }
}
