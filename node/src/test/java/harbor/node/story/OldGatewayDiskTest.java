package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The east hall's first disk was set aside for a second. The only home server loses a message that
 * only the second has, and that is cut off. Somebody starts the first disk again.
 */
class OldGatewayDiskTest {
  private static final int MINUTE = 60_000;

  private enum Loss {
    OF_THE_STORE,
    TO_A_BACKUP_FROM_BEFORE_THE_CHANGE,
    TO_A_BACKUP_FROM_AFTER_IT,
    TO_AN_IMAGE_FROM_BEFORE_THE_CHANGE,
    OF_THE_FOLDER
  }

  private final Conference venue = new Conference(1);
  private final PrintedBadge eastBadge = venue.print("east", Role.GATEWAY);
  private final PrintedBadge homeBadge = venue.print("home", Role.HOME);
  private final Peer home = start(homeBadge);
  private final Peer first = start(eastBadge);
  private final Peer west = venue.gateway("west");
  private final Backbone lines = new Backbone(venue, home);

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OF_THE_FOLDER")
  void aDiskThatWasSetAsideDoesNotCountForItsHall(Loss loss) {
    expectToWaitForTheSecondDiskAfter(loss);
  }

  @Test
  @ExpectedToFail(
      value = "KC6: with no record, a later disk looks like the roll's device",
      withExceptions = AssertionError.class)
  void norAtAServerThatHasLostItsWholeFolder() {
    expectToWaitForTheSecondDiskAfter(Loss.OF_THE_FOLDER);
  }

  private void expectToWaitForTheSecondDiskAfter(Loss loss) {
    lines.connect(first, home);
    lines.connect(west, home);
    venue.pass(MINUTE);
    MemoryStore before = home.disk.copy();
    Runnable image = home.snapshot();
    lines.cutOff(first);
    Peer second = start(eastBadge);
    lines.connect(second, home);
    venue.pass(MINUTE);
    MemoryStore after = home.disk.copy();
    lines.cutOff(west);
    Event message = venue.organisersMessage("Lost with the disk", venue.wallMillis(), 0);
    second.publish(message);
    venue.within(MINUTE, () -> home.holds(message));

    lines.restart(
        home,
        switch (loss) {
          case OF_THE_STORE -> () -> home.restartWith(new MemoryStore());
          case TO_A_BACKUP_FROM_BEFORE_THE_CHANGE -> () -> home.restore(before);
          case TO_A_BACKUP_FROM_AFTER_IT -> () -> home.restore(after);
          case TO_AN_IMAGE_FROM_BEFORE_THE_CHANGE -> image;
          case OF_THE_FOLDER -> () -> home.replace(homeBadge);
        });
    // The old disk comes first, and so is heard before anyone can tell of the second.
    connectAllBut(second, west);
    lines.restart(first, first::reboot);
    venue.pass(MINUTE);
    connectAllBut(second);

    venue.pass(5 * MINUTE);
    assertThat(home.holds(message)).isFalse();
    assertThat(home.replica().status().catchingUp()).isTrue();
    assertThat(home.replica().completeness().unheardGateways())
        .containsExactly(second.device.user());
    lines.mend();
    venue.within(MINUTE, () -> !home.replica().status().catchingUp());
    assertThat(home.holds(message)).isTrue();
  }

  private void connectAllBut(Peer... away) {
    lines.mend();
    for (Peer each : away) lines.cutOff(each);
  }

  private Peer start(PrintedBadge badge) {
    return new Peer(venue, Device.enrol(badge, SigningKey.generate(venue.random)));
  }
}
