package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldSet;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cy is a leaf of Ana's in a brisk crowd, and has just heard three names of talk that he lacks. */
class UnnoticedLossTest {
  private final Rig rig = new Rig(Samples.CY, List.of());
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
  private final List<Event> said = new ArrayList<>();
  private final List<Event> named =
      List.of(Samples.numbered(-1), Samples.numbered(-2), Samples.numbered(-3));

  @BeforeEach
  void listenToTheCrowd() {
    for (int i = 0; i < 60; i++) {
      rig.hear(air, Samples.ANA, Samples.hubsBeacon(), digest(Range.ALL));
      said.add(Samples.numbered(i));
      Item talk = new Item.Slice(null, said.get(i).bytes(), false, false, 0);
      Frame frame =
          new Frame(Frame.tagOf(Samples.CY.venue()), Bench.device(i), false, List.of(talk));
      rig.sync.heard(air, Rig.PEER, frame.encode());
      rig.pass(300);
    }
    List<Integer> hints = named.stream().map(each -> each.id().hint()).toList();
    rig.hear(air, Samples.ANA, new Item.Have(Item.Tone.LIVE, hints));
    air.sent().clear();
  }

  @Test
  void aDigestThatShowsAnotherEventToBeMissingStartsASweep() {
    assertThat(sweepsIfTheHubAlsoHolds(List.of(Samples.numbered(-4)))).isTrue();
  }

  @Test
  void oneThatDiffersOnlyBySomeOfThoseDoesNot() {
    assertThat(sweepsIfTheHubAlsoHolds(List.of(named.get(0), named.get(2)))).isFalse();
  }

  @Test
  void butOneDoesOnceThoseAreGivenUpThoughNoOtherDigestComes() {
    assertThat(sweepsIfTheHubAlsoHolds(List.of(named.get(0)))).isFalse();

    for (int second = 0; second < 120; second++) {
      rig.hear(air, Samples.ANA, Samples.hubsBeacon());
      rig.pass(1_000);
    }

    assertThat(air.storeQueries()).isNotEmpty();
  }

  @Test
  void newerTalkInTheDigestsFrameDoesNotHideTheDifference() {
    said.add(Samples.numbered(-4));
    Item talk = new Item.Slice(null, Samples.message(5, "new").bytes(), false, false, 0);
    rig.hear(air, Samples.ANA, talk, digest(new Range(0, Range.positionOf(1, 0))));
    rig.pass(4_000);

    assertThat(air.storeQueries()).isNotEmpty();
  }

  private boolean sweepsIfTheHubAlsoHolds(List<Event> events) {
    said.addAll(events);
    rig.hear(air, Samples.ANA, digest(Range.ALL));
    rig.pass(4_000);
    return !air.storeQueries().isEmpty();
  }

  private Item digest(Range range) {
    long hash = new HeldSet(new Shelf(said), new Timers(0)).hash(range, 0);
    return new Item.Summary(0, List.of(new Item.Digest(range, said.size(), hash)));
  }
}
