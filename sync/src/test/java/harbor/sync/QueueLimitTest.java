package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A stranger asks for everything, as many peers. Each event read is a copy, as from a disk. */
class QueueLimitTest {
  private static final List<Event> EVENTS =
      IntStream.range(0, 3_000).mapToObj(Samples::numbered).toList();

  private final Rig rig = new Rig(Samples.ANA, EVENTS);
  private final Tap tap = rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_400);
  private final List<WeakReference<Event>> copies = new ArrayList<>();

  QueueLimitTest() {
    rig.shelf.reading =
        event -> {
          Event copy = Event.decode(event.bytes());
          copies.add(new WeakReference<>(copy));
          return copy;
        };
  }

  @Test
  void whatAPeerAskedForIsFreedWhenItLeaves() {
    for (long peer = 2; peer < 12; peer++) {
      askForEverything(peer);
      rig.sync.peerLeft(tap, peer);
    }
    rig.pass(1_000);

    assertThat(copiesKept()).isZero();
  }

  @Test
  void whatPeersThatStayHaveAskedForIsBoundedInSum() {
    rig.sync.limitQueuesTo(6 << 20);
    for (long peer = 2; peer < 42; peer++) askForEverything(peer);

    assertThat(copies).hasSize(40 * EVENTS.size());
    assertThat(copiesKept()).isLessThan(7_000);
  }

  @Test
  void onePeerThatAsksForLittleIsServedBesideThem() {
    rig.sync.limitQueuesTo(6 << 20);
    Event wanted = Samples.message(1, "Hello");
    rig.shelf.add(wanted);
    rig.sync.stored(List.of(new Arrival(wanted, null, true, false, 0)));
    ask(Rig.PEER, List.of(wanted));
    for (long peer = 2; peer < 12; peer++) askForEverything(peer);
    rig.pass(2_000);

    assertThat(tap.sent(Item.Slice.class)).anyMatch(slice -> slice.isOf(wanted));
  }

  private void askForEverything(long peer) {
    rig.sync.peerCame(tap, peer);
    for (int from = 0; from < EVENTS.size(); from += 300)
      ask(peer, EVENTS.subList(from, from + 300));
  }

  private void ask(long peer, List<Event> events) {
    List<Integer> hints = events.stream().map(event -> event.id().hint()).toList();
    Item want = new Item.Want(null, hints, List.of(), false, Item.Manner.PLAIN);
    int venueTag = Frame.tagOf(Samples.BEN.venue());
    rig.sync.heard(tap, peer, new Frame(venueTag, Samples.BEN.id(), false, List.of(want)).encode());
  }

  private long copiesKept() {
    System.gc();
    return copies.stream().filter(copy -> copy.get() != null).count();
  }
}
