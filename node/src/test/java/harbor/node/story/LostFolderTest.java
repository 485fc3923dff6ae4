package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.recovery.DebtLedger;
import harbor.node.store.MemoryStore;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The only home server loses its list of servers with its store, in a venue with no roll. Its
 * gateway is cut off, and only a phone dials it.
 */
class LostFolderTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(1);
  private final PrintedBadge badge = venue.print("home", Role.HOME);
  private final Peer home = new Peer(venue, Device.enrol(badge, SigningKey.generate(venue.random)));
  private final Peer hall = venue.spare();
  private final Peer phone = venue.member("remi");
  private final Backbone lines = new Backbone(venue, home);

  @BeforeEach
  void thePhoneHasMetTheServerBeforeTheHallBegan() {
    lines.connect(phone, home);
    venue.pass(MINUTE);
    lines.cutOff(phone);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void itWaitsForAServerThoughItKnowsOfNone(boolean keepsItsKey, boolean restarts) {
    Event message = talkInTheHall();

    lines.restart(home, keepsItsKey ? this::loseAllButTheKey : () -> home.replace(badge));
    cutOffOnlyTheHall();
    venue.pass(2 * MINUTE);
    if (restarts) lines.restart(home, home::reboot);

    venue.pass(10 * MINUTE);
    assertThat(home.holds(message)).isFalse();
    assertThat(home.replica().status().catchingUp()).isTrue();
    lines.mend();
    venue.within(MINUTE, () -> !home.replica().status().catchingUp());
    assertThat(home.holds(message)).isTrue();
  }

  @Test
  void ifThereWasNoneTheWaitEndsAndDoesNotComeBackWithTheNextLoss() {
    lines.restart(home, () -> home.replace(badge));
    lines.mend();
    venue.pass(DebtLedger.WAIT_MILLIS_MAX + MINUTE);
    assertThat(home.replica().status().catchingUp()).isFalse();

    lines.restart(home, () -> home.restartWith(new MemoryStore()));

    venue.within(2 * MINUTE, () -> !home.replica().status().catchingUp());
  }

  @Test
  @ExpectedToFail(
      value = "An image that no other server has seen beyond looks just like a power cut",
      withExceptions = AssertionError.class)
  void anImageOfItsDiskIsNotTakenForWhole() {
    Runnable image = home.snapshot();
    Event message = talkInTheHall();

    lines.restart(home, image);
    cutOffOnlyTheHall();
    venue.pass(2 * MINUTE);

    assertThat(home.holds(message) || home.replica().status().catchingUp()).isTrue();
  }

  private Event talkInTheHall() {
    lines.connect(hall, home);
    Event message = venue.organisersMessage("Lost with the disk", venue.wallMillis(), 0);
    hall.publish(message);
    venue.pass(MINUTE);
    if (!home.holds(message)) throw new IllegalStateException("the line does not work");
    return message;
  }

  private void loseAllButTheKey() {
    home.loseOrderMarks();
    home.restartWith(new MemoryStore());
  }

  private void cutOffOnlyTheHall() {
    lines.mend();
    lines.cutOff(hall);
  }
}
