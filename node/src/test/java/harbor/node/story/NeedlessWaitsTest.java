package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Replica;
import harbor.node.store.MemoryStore;
import harbor.room.event.Device;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void orOnceItHearsThatGatewayByBroadcastsAlone() {
    Peer gateway = startGateway();
    venue.air.hall(home, gateway);
    venue.pass(60_000);
    MemoryStore backup = home.disk.copy();
    gateway.publish(venue.organisersMessage("After the backup", venue.wallMillis(), 0));
    venue.pass(60_000);

    home.restore(backup);

    venue.within(30_000, () -> !home.replica().status().catchingUp());
    assertThat(home.held()).isEqualTo(gateway.held());
  }

  @Test
  void thoughThatGatewaysDiskWasOnceReplaced() {
    venue.meet(home, startGateway());
    restoreBeside(startGateway());

    assertThat(home.replica().status().catchingUp()).isFalse();
  }

  @Test
  void aRestoredHomeServerIsLevelThoughItsGatewayWasReplacedAfterTheBackup() {
    Peer gateway = startGateway();
    venue.internet.connect(gateway);
    venue.pass(60_000);
    MemoryStore backup = home.disk.copy();
    venue.internet.stall();
    gateway.replace(hall);
    venue.pass(120_000);

    home.restore(backup);
    venue.pass(150_000);

    assertThat(home.replica().status().catchingUp()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 500})
  void aGatewayWhoseLineFailsJustAfterAnEnrolmentIsNotBehind(int millis) {
    Peer gateway = startGateway();
    venue.internet.connect(gateway);
    venue.pass(120_000);
    Peer newcomer = venue.bystander("newcomer");
    venue.internet.connect(newcomer);
    while (!gateway.holds(newcomer.device.enrolment())) venue.pass(1);
    venue.pass(millis);

    venue.internet.cut();
    venue.pass(120_000);

    assertThat(gateway.replica().status().catchingUp()).isFalse();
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
