package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A neighbour who hears many hubs cannot name them all. If that made others into hubs, there would
 * be more hubs still, and the storm would feed itself.
 */
class FullPresenceTest {
  private static final int FULL = Item.Presence.LANDMARKS_MAX;

  private final Rig rig = new Rig(Samples.CY, List.of());
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

  @Test
  void onlyANeighbourWithRoomToNameOurHubIsForeignForNotDoingSo() {
    followBeside(FULL);
    assertThat(offices()).noneMatch(Item.Office::isHub);

    followBeside(FULL - 1);
    assertThat(offices()).anyMatch(Item.Office::isHub);
  }

  @Test
  void aHubRepeatsItselfForAnOrphanButNotForANeighbourWithNoRoomToNameIt() {
    rig.pass(120_000);
    assertThat(offices()).last().matches(Item.Office::isHub);
    // With its first listener it becomes a settled hub, and says so three times.
    beaconsBeside(Item.Office.LEAF, 0);

    // With its first company it stops being a new hub, and says that three times.
    beaconsBeside(Item.Office.LEAF, FULL);
    // One every 7 s or so is its usual pace.
    int usual = beaconsBeside(Item.Office.LEAF, FULL);
    assertThat(usual).isLessThan(11);
    assertThat(2 * usual).isLessThan(beaconsBeside(Item.Office.ORPHAN, 0));
  }

  private void followBeside(int landmarks) {
    for (int second = 0; second < 60; second++) {
      rig.hear(air, Samples.ANA, Samples.hubsBeacon());
      hearOneWhoNames(Item.Office.LEAF, landmarks);
    }
  }

  private int beaconsBeside(Item.Office office, int landmarks) {
    air.sent().clear();
    for (int second = 0; second < 60; second++) hearOneWhoNames(office, landmarks);
    return offices().size();
  }

  private void hearOneWhoNames(Item.Office office, int landmarks) {
    List<Integer> others = IntStream.range(100, 100 + landmarks).boxed().toList();
    rig.hear(
        air,
        Samples.BEN,
        new Item.Presence(office, false, false, 0, 0, 0, Item.Partition.ofHub(100), others));
    rig.pass(1_000);
  }

  private List<Item.Office> offices() {
    return air.sent(Item.Presence.class).stream().map(Item.Presence::office).toList();
  }
}
