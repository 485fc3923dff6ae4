package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.room.identity.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway loses its store, and can reach only its neighbour. */
class LostGatewayTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(1);
  private final Peer home = new Peer(venue, venue.enrol("home", Role.HOME));
  private final Peer east = venue.gateway("east");
  private final Peer west = venue.gateway("west");
  private final Backbone lines = new Backbone(venue, home);

  @BeforeEach
  void cutOffTheEast() {
    lines.connect(east, home);
    lines.connect(west, home);
    new Cable(venue, east, west);
    venue.pass(MINUTE);
    lines.cutOff(east);
  }

  @Test
  void aNeighbourThatHasTheLineMakesTheLossGoodUnderSteadyTalk() {
    east.restartWith(new MemoryStore());

    for (int i = 0; i < 600; i++, venue.pass(100))
      home.publish(venue.organisersMessage("Number " + i, venue.wallMillis(), 0));

    assertThat(east.replica().completeness().isRecovering()).isFalse();
  }

  @Test
  void inAnOutageItMakesItAFitHostAndTheWaitForTheHomeServerEnds() {
    lines.cutOff(west);
    east.restartWith(new MemoryStore());

    venue.pass(MINUTE);
    assertThat(east.replica().isFilling()).isFalse();
    assertThat(east.replica().status().catchingUp()).isTrue();

    venue.within(15 * MINUTE, () -> !east.replica().status().catchingUp());
  }
}
