package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A hub and one leaf, which in so small a crowd asks for events by name. */
class RestingStreamTest {
  private final Rig rig = new Rig(Samples.CY, List.of());
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

  @Test
  void aLeafThatHasMissedTheLastNamesAsksForMixes() {
    hearTheStreamRestAt(0, 30);
    assertThat(air.sent(Item.More.class)).isEmpty();

    hearTheStreamRestAt(10, 6);
    assertThat(air.sent(Item.More.class)).isNotEmpty();
  }

  private void hearTheStreamRestAt(int end, int seconds) {
    for (int i = 0; i < seconds; i++) {
      rig.hear(air, Samples.ANA, Samples.hubsBeacon(), new Item.Index(end, List.of(), true));
      rig.pass(1_000);
    }
  }
}
