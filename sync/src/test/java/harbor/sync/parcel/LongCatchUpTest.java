package harbor.sync.parcel;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldSet;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ben counts his events once, and then sends some of them for five minutes. */
class LongCatchUpTest {
  private static final int SENT = 30;

  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap tap = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);

  @Test
  void aCountIsRememberedWhileItsSpeakerServesAndForTwoMinutesMore() {
    catchUpInPart();
    rig.pass(100_000);
    assertThat(rig.sync.progress().knowsOfGaps()).isTrue();

    rig.pass(20_000);

    assertThat(rig.sync.progress().knowsOfGaps()).isFalse();
  }

  @Test
  void aFalseCountEndsWhenTheWholeIsSeenToMatch() {
    catchUpInPart();
    HeldSet same = new HeldSet(rig.shelf, new Timers(0));

    count(Range.ALL, SENT, same.hash(Range.ALL, 0));

    assertThat(rig.sync.progress().knowsOfGaps()).isFalse();
  }

  @Test
  void aCountOfThePartThatHoldsTheGapDoesNotDisplaceThatOfTheWhole() {
    catchUpInPart();
    rig.pass(130_000);
    HeldSet same = new HeldSet(rig.shelf, new Timers(0));
    Range narrow = same.head(Range.ALL, 1);
    Range wider = Range.ALL.without(narrow).get(0);

    count(Range.ALL, SENT + 2, 1);
    count(narrow, same.count(narrow) + 2, 1);
    count(wider, same.count(wider), same.hash(wider, 0));

    assertThat(rig.sync.progress().knowsOfGaps()).isTrue();
  }

  private void catchUpInPart() {
    count(Range.ALL, 1_000, 1);
    for (int i = 0; i < SENT; i++) {
      byte[] share = FecBlock.of(List.of(Samples.numbered(i)), 200, false).share(0);
      rig.hear(tap, Samples.BEN, new Item.Share(i, 1, 0, share));
      rig.pass(10_000);
    }
    assertThat(rig.sync.heldCount()).isEqualTo(SENT);
  }

  private void count(Range range, int count, long hash) {
    rig.hear(tap, Samples.BEN, new Item.Summary(0, List.of(new Item.Digest(range, count, hash))));
  }
}
