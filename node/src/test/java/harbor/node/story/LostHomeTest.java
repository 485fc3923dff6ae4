package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The only home server loses a message, which only the east hall still has, and that is cut off.
 */
class LostHomeTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(1);
  private final PrintedBadge homeBadge = venue.print("home", Role.HOME);
  private final PrintedBadge eastBadge = venue.print("east", Role.GATEWAY);
  private final Peer home = start(homeBadge);
  private final Peer east = start(eastBadge);
  private final Peer west = venue.gateway("west");
  private final Backbone lines = new Backbone(venue, home);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandInDoesNotCountThoughTheStoreNeverKnewTheHall(boolean isWiped) {
    MemoryStore beforeTheHalls = isWiped ? new MemoryStore() : home.disk.copy();
    connectHalls();
    Event message = talkAndCutOffTheEast();
    lines.restart(home, () -> home.restartWith(beforeTheHalls));

    lines.connect(start(eastBadge), home);

    expectToWaitFor(message);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherHallsMarkShowsALossThatLeftNoSign(boolean isReplaced) {
    connectHalls();
    Runnable rollBack = home.snapshot();
    west.publish(venue.organisersMessage("Read in the west", venue.wallMillis(), 0));
    venue.pass(MINUTE);
    Event message = talkAndCutOffTheEast();

    lines.restart(home, isReplaced ? () -> home.replace(homeBadge) : rollBack);

    expectToWaitFor(message);
  }

  private void connectHalls() {
    lines.connect(east, home);
    lines.connect(west, home);
    venue.pass(MINUTE);
  }

  private Event talkAndCutOffTheEast() {
    lines.cutOff(west);
    Event message = venue.organisersMessage("Lost with the disk", venue.wallMillis(), 0);
    east.publish(message);
    venue.within(MINUTE, () -> home.holds(message));
    lines.mend();
    lines.cutOff(east);
    return message;
  }

  private void expectToWaitFor(Event message) {
    venue.pass(5 * MINUTE);
    assertThat(home.holds(message)).isFalse();
    assertThat(home.replica().status().catchingUp()).isTrue();
    assertThat(home.replica().completeness().unheardGateways()).containsExactly(east.device.user());

    lines.mend();

    venue.within(MINUTE, () -> !home.replica().status().catchingUp());
    assertThat(home.holds(message)).isTrue();
  }

  private Peer start(PrintedBadge badge) {
    return new Peer(venue, Device.enrol(badge, SigningKey.generate(venue.random)));
  }
}
