package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A peer that rightly holds what this node will never have, and says so every ten seconds. */
class StalemateTest {
  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap tap = rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_200);

  @Test
  void theSameDifferenceIsLookedIntoEverMoreRarelyAndANewOneAtOnce() {
    assertThat(looksIn(6, 77)).isEqualTo(6);
    looksIn(60, 77);

    assertThat(looksIn(60, 77)).isBetween(1, 3);
    assertThat(looksIn(6, 78)).isEqualTo(6);
  }

  private int looksIn(int digests, long hash) {
    int looks = 0;
    for (int i = 0; i < digests; i++) {
      tap.sent().clear();
      rig.hear(
          tap, Samples.BEN, new Item.Summary(0, List.of(new Item.Digest(Range.ALL, 20, hash))));
      rig.pass(10_000);
      if (!tap.storeQueries().isEmpty()) looks++;
    }
    return looks;
  }
}
