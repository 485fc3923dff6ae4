package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cy follows Ana, and is the only one who hears Ben, a leaf of another partition. */
class ForgedBeaconTest {
  private static final int BENS_HUB = 100;

  private final Rig rig = new Rig(Samples.CY, List.of());
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

  @Test
  void aNodeTakesOfficeToJoinTwoPartitions() {
    listen(false);
    assertThat(offices()).anyMatch(Item.Office::isHub);
  }

  @Test
  void soItDoesThoughAStrangerSaysInTheLeafsNameThatTheyAreOne() {
    listen(true);
    assertThat(offices()).anyMatch(Item.Office::isHub);
  }

  private void listen(boolean forged) {
    Item.Presence hubs = Samples.hubsBeacon();
    for (int second = 0; second < 120; second++) {
      rig.hear(air, Samples.ANA, hubs);
      rig.hear(air, Samples.BEN, leafOf(Item.Partition.ofHub(BENS_HUB)));
      if (forged) rig.hear(air, Samples.BEN, leafOf(hubs.partition()));
      rig.pass(1_000);
    }
  }

  private static Item.Presence leafOf(Item.Partition partition) {
    return new Item.Presence(Item.Office.LEAF, false, false, 0, 0, 0, partition, List.of(BENS_HUB));
  }

  private List<Item.Office> offices() {
    return air.sent(Item.Presence.class).stream().map(Item.Presence::office).toList();
  }
}
