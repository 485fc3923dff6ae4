package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Stands;
import harbor.sync.Tap;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ana is on the internet, and Ben, on a Bluetooth connection, says whatever he likes. */
class FalseStandTest {
  private static final Item.Stand GREEDY = Stands.CHILD;

  private static final int OWN_ROOT = Item.Partition.ofNetwork(Item.Presence.INTERNET).name();

  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap radio = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
  private final Tap stream = rig.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU);

  @Test
  void askingToBeFedOverAndOverBringsTheLatestTalkOnlyOnce() {
    say(Item.Stand.OUTSIDE, 1_000);
    store(5, false);
    rig.sync.peerCame(radio, Rig.PEER);
    say(Item.Stand.OUTSIDE, 1_000);
    radio.sent().clear();
    for (int i = 0; i < 10; i++) {
      say(GREEDY, 1_000);
      say(Item.Stand.OUTSIDE, 250);
    }
    assertThat(radio.sent(Item.Slice.class)).isEmpty();
    assertThat(named()).isNotEmpty().doesNotHaveDuplicates();
  }

  @Test
  void oneWhoWantsEverythingAndAsksForNothingGetsOnlyNames() {
    say(GREEDY, 1_000);
    say(GREEDY, 1_000);
    store(2_000, true);
    for (int i = 0; i < 60; i++) say(GREEDY, 1_000);
    assertThat(radio.sent(Item.Slice.class)).isEmpty();
    assertThat(named()).hasSize(2_000);
  }

  @Test
  void aStandThatKeepsChangingIsAnsweredEverMoreRarely() {
    for (int i = 0; i < 600; i++)
      say(Stands.well(i % 2 == 0 ? 77 : OWN_ROOT, AirPlan.LISTENERS_FEED), 500);
    assertThat(radio.sent(Item.Stand.class)).hasSizeBetween(10, 100);
  }

  private List<Integer> named() {
    return radio.sent(Item.Have.class).stream().flatMap(have -> have.hints().stream()).toList();
  }

  private void store(int count, boolean bulk) {
    List<Event> events = IntStream.range(0, count).mapToObj(FalseStandTest::message).toList();
    events.forEach(rig.shelf::add);
    rig.sync.stored(events.stream().map(each -> new Arrival(each, null, bulk, false, 0)).toList());
  }

  private static Event message(int clock) {
    EventId room = new EventId(7L << 32, 0, 0);
    Body body = new Body.Message("hello");
    return Samples.ANA.sign(new Draft(room, 0, null, clock, null, Samples.JOINED, List.of(), body));
  }

  private void say(Item.Stand stand, long millis) {
    rig.hear(stream, Samples.HOME, new Item.Ping(null, 0));
    rig.hear(radio, Samples.BEN, stand, Stands.ALL_ROOMS);
    rig.pass(millis);
  }
}
