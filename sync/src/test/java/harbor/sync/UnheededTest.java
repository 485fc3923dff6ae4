package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldSet;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A count on which a phone does not act still shows that it is behind. */
class UnheededTest {
  private static final Item ONE = new Item.Summary(1, List.of(new Item.Digest(Range.ALL, 1, 7)));
  private static final Item EMPTY = new Item.Summary(1, List.of(new Item.Digest(Range.ALL, 0, 0)));

  @Test
  void onBroadcastsThatItIgnores() {
    Rig rig = new Rig(Samples.ANA, List.of());
    rig.sync.setPower(Power.SCREEN_OFF);
    Tap parent = rig.attach(new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true));
    Tap broadcasts = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
    for (int i = 0; i < 30; i++) {
      rig.hear(parent, Samples.BEN, EMPTY, Stands.well(1, AirPlan.LISTENERS_FEED));
      rig.pass(1_000);
    }
    assertThat(rig.sync.progress().knowsOfGaps()).isFalse();

    rig.hear(broadcasts, Samples.CY, ONE);
    rig.pass(2_000);

    assertThat(broadcasts.storeQueries()).isEmpty();
    assertThat(rig.sync.progress().knowsOfGaps()).isTrue();
  }

  @Test
  void onceItIsNoLongerPartial() {
    List<Event> events = IntStream.range(0, 6_000).mapToObj(Samples::numbered).toList();
    HeldSet same = new Bench().context.held;
    for (Event event : events) same.add(event, false);
    Item.Digest match = new Item.Digest(Range.ALL, events.size(), same.hash(Range.ALL, 0));
    Rig rig = new Rig(Samples.ANA, events);
    Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

    rig.hear(air, Samples.BEN, EMPTY);
    rig.pass(10_000);

    assertThat(rig.sync.progress().isPartial()).isTrue();
    assertThat(rig.sync.progress().knowsOfGaps()).isFalse();

    rig.hear(air, Samples.BEN, new Item.Summary(0, List.of(match)));
    assertThat(rig.sync.progress().isPartial()).isFalse();
    rig.hear(air, Samples.CY, new Item.Summary(0, List.of(new Item.Digest(Range.ALL, 6_001, 7))));
    assertThat(rig.sync.progress().knowsOfGaps()).as("it now wants every event").isTrue();

    rig.pass(121_000);
    assertThat(rig.sync.progress().knowsOfGaps()).as("nobody has said so again").isFalse();
  }
}
