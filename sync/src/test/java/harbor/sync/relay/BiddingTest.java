package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Bench;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Item.Office;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cy is a leaf in a silent crowd, and hears more orphans than it can remember by name. */
class BiddingTest {
  private static final int HUB = 100;
  private static final int RIVAL = 101;
  private static final int ORPHAN_COUNT = 60;

  private final Rig rig = new Rig(Samples.CY, List.of());
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
  private int hubsFrames;

  @Test
  void itBidsAndTakesOfficeIfNobodyBidsMore() {
    listen(12, 1);

    assertThat(offices()).containsSubsequence(Office.BIDDER, Office.NEW_HUB);
  }

  @Test
  void itLeavesTheOfficeToAHigherBidder() {
    listen(18, 255);

    assertThat(offices()).contains(Office.BIDDER).doesNotContain(Office.NEW_HUB);
  }

  @Test
  void bidsThatBringNoHubStopItOnlyForAWhile() {
    listen(45, 255);

    assertThat(offices()).contains(Office.NEW_HUB);
  }

  private void listen(int seconds, int rivalsBid) {
    for (int second = 0; second < seconds; second++) {
      hear(HUB, Office.HUB, ++hubsFrames, 0);
      for (int orphan = 0; orphan < ORPHAN_COUNT; orphan++) hear(200 + orphan, Office.ORPHAN, 0, 0);
      hear(RIVAL, Office.BIDDER, 0, rivalsBid);
      rig.pass(1_000);
    }
  }

  private void hear(int sender, Office office, int frames, int crowd) {
    Item.Partition partition = office.isHub() ? Item.Partition.ofHub(1) : Item.Partition.NONE;
    Item beacon =
        new Item.Presence(office, false, false, 2_000, frames, crowd, partition, List.of());
    Frame frame =
        new Frame(Frame.tagOf(Samples.CY.venue()), Bench.device(sender), false, List.of(beacon));
    rig.sync.heard(air, Rig.PEER, frame.encode());
  }

  private List<Office> offices() {
    return air.sent(Item.Presence.class).stream().map(Item.Presence::office).toList();
  }
}
