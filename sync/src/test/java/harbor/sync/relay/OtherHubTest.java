package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cy follows Ana. Ben has just taken office, and holds two events that they lack. */
class OtherHubTest {
  private static final List<Integer> NEWS = List.of(11, 22);

  private final Rig rig = new Rig(Samples.CY, List.of());
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

  @Test
  void aLeafHeedsTheAnswerOfAHubThatHasJoinedItsPartitionSinceItAsked() {
    Item.Presence parent = Samples.hubsBeacon();
    for (int second = 0; second < 30; second++) {
      rig.hear(air, Samples.ANA, parent);
      rig.pass(1_000);
    }
    Item digest = new Item.Summary(0, List.of(new Item.Digest(Range.ALL, NEWS.size(), 33)));
    rig.hear(air, Samples.BEN, newHubOf(Item.Partition.ofHub(100)), digest);
    rig.pass(3_000);
    assertThat(air.storeQueries()).anyMatch(ask -> Samples.BEN.id().equals(ask.to()));

    rig.hear(
        air, Samples.BEN, newHubOf(parent.partition()), air.replyNaming(Samples.CY.id(), NEWS));
    rig.pass(5_000);

    assertThat(air.sent(Item.Get.class)).anyMatch(get -> get.hints().containsAll(NEWS));
  }

  private static Item.Presence newHubOf(Item.Partition partition) {
    return new Item.Presence(Item.Office.NEW_HUB, false, false, 0, 0, 0, partition, List.of());
  }
}
