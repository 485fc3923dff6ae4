package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.room.identity.Role;
import org.junit.jupiter.api.Test;

/** The only home server loses its store, and only its marks can tell it of the gateway. */
class KnownServersTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(1);
  private final Peer home = new Peer(venue, venue.enrol("home", Role.HOME));
  private final Peer hall = venue.spare();
  private final Backbone lines = new Backbone(venue, home);

  /** So it is after an upgrade, and after a restore. */
  @Test
  void marksThatNamedNoServerHaveLearntThemFromTheStore() {
    lines.connect(hall, home);
    venue.pass(MINUTE);
    lines.cutOff(hall);
    home.loseOrderMarks();
    lines.restart(home, home::restart);
    venue.pass(15_000);

    lines.restart(home, () -> home.restartWith(new MemoryStore()));
    lines.connect(venue.bystander("remi"), home);

    venue.pass(12 * MINUTE);
    assertThat(home.replica().status().catchingUp()).isTrue();
    lines.mend();
    venue.within(MINUTE, () -> !home.replica().status().catchingUp());
  }
}
