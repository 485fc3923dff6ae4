package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.frame.Item.Office;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A phone that is too slow to read all that it hears, and so may be missing its hub's beacons. */
class OverrunTest {
  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap tap = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

  @Test
  void itTakesNoOfficeUntilItKeepsUpAgain() {
    hearAnOrphan(60, true);
    assertThat(tap.sent(Item.Presence.class)).noneMatch(each -> each.office().isHub());

    hearAnOrphan(60, false);
    assertThat(tap.sent(Item.Presence.class)).anyMatch(each -> each.office().isHub());
  }

  private void hearAnOrphan(int seconds, boolean droppingFrames) {
    for (int i = 0; i < seconds; i++) {
      if (droppingFrames) rig.sync.missedFrames(tap);
      rig.hear(
          tap,
          Samples.BEN,
          new Item.Presence(
              Office.ORPHAN, false, false, 2_000, 0, 0, Item.Partition.NONE, List.of()));
      rig.pass(1_000);
    }
  }
}
