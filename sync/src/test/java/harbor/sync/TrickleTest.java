package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Much is lacking, and real events come in the hub's name, which claims to have many more. */
class TrickleTest {
  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap tap = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

  @Test
  void aNodeThatIsFedSlowlyAsksForItself() {
    feed(5);

    assertThat(tap.storeQueries()).isNotEmpty();
  }

  @Test
  void oneThatIsFedBrisklyKeepsQuiet() {
    feed(50);

    assertThat(tap.storeQueries()).isEmpty();
  }

  /** The whole crowd would notice the trickle in the same second. */
  @Test
  void soDoesOneThatHasSinceFoundItselfAmongStrangers() {
    hear(Samples.hubsBeacon(), new Item.Summary(0, List.of(new Item.Digest(Range.ALL, 500, 1))));
    for (int i = 0; i < 128; i++) {
      List<Item> start = List.of(new Item.Recall(0));
      Frame frame = new Frame(Frame.tagOf(Samples.BEN.venue()), Bench.device(i % 64), false, start);
      rig.sync.heard(tap, Rig.PEER, frame.encode());
    }
    feed(5);
    assertThat(tap.storeQueries()).isEmpty();
  }

  private void feed(int perSecond) {
    Item hub = Samples.hubsBeacon();
    Random random = new Random(1);
    for (int i = 0; i < 3; i++)
      hear(hub, new Item.Have(Item.Tone.BULK, random.ints(40).boxed().toList()));
    for (int i = 0; i < 25 * perSecond; i++) {
      hear(hub, new Item.Slice(null, Samples.numbered(i).bytes(), true, false, 0));
      rig.pass(1_000 / perSecond);
    }
  }

  private void hear(Item... items) {
    Frame frame =
        new Frame(Frame.tagOf(Samples.BEN.venue()), Samples.BEN.id(), true, List.of(items));
    rig.sync.heard(tap, Rig.PEER, frame.encode());
  }
}
