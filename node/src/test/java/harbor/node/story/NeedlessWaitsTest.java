package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Replica;
import harbor.node.store.MemoryStore;
import harbor.room.event.Device;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import org.junit.jupiter.api.Test;

/** Servers that hold everything, and must not go on saying that they are catching up. */
class NeedlessWaitsTest {
  private final Conference venue = new Conference(1);
  private final Peer home = venue.home();
  private final PrintedBadge hall = venue.print("hall", Role.GATEWAY);

  @Test
  void aRestoredHomeServerIsLevelOnceItsGatewayHasDialled() {
    restoreBeside(startGateway());

    assertThat(home.replica().status().catchingUp()).isFalse();
  }

  @Test
  void thoughThatGatewaysDiskWasOnceReplaced() {
    venue.meet(home, startGateway());
    restoreBeside(startGateway());

    assertThat(home.replica().status().catchingUp()).isFalse();
  }

  private Peer startGateway() {
    return new Peer(venue, Device.enrol(hall, SigningKey.generate(venue.random)));
  }

  private void restoreBeside(Peer gateway) {
    venue.internet.connect(gateway);
    venue.pass(60_000);
    MemoryStore backup = home.disk.copy();
    gateway.publish(venue.organisersMessage("After the backup", venue.wallMillis(), 0));
    venue.pass(10_000);
    Replica.noteRestore(backup);
    home.loseOrderMarks();
    home.restartWith(backup);
    venue.pass(150_000);
  }
}
