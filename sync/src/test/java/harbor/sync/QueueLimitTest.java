package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.lang.management.ManagementFactory;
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

  /** Claims that are never settled refer to their peers for as long as the node runs. */
  @Test
  void littleIsKeptOfAPeerThatHasLeftWithAClaimOpen() {
    long before = heapBytes();
    for (int peer = 2; peer < 502; peer++) {
      rig.sync.peerCame(tap, peer);
      for (int from = 0; from < 600; from += 300)
        hear(peer, new Item.Have(Item.Tone.LIVE, hintsOf(EVENTS.subList(from, from + 300))));
      hear(
          peer,
          new Item.Query(
              null,
              0,
              0,
              false,
              0,
              new Question.Compare(
                  Question.STORE, Range.ALL, 0, List.of(0), Question.Compare.LISTED_MAX)));
      hear(peer, new Item.Claim(null, peer));
      rig.sync.peerLeft(tap, peer);
    }
    rig.pass(600_000);

    assertThat((heapBytes() - before) / 500).isLessThan(15_000);
  }

  private static long heapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static List<Integer> hintsOf(List<Event> events) {
    return events.stream().map(event -> event.id().hint()).toList();
  }

  private void askForEverything(long peer) {
    rig.sync.peerCame(tap, peer);
    for (int from = 0; from < EVENTS.size(); from += 300)
      ask(peer, EVENTS.subList(from, from + 300));
  }

  private void ask(long peer, List<Event> events) {
    hear(peer, new Item.Want(null, hintsOf(events), List.of(), false, Item.Manner.PLAIN));
  }

  private void hear(long peer, Item item) {
    int venueTag = Frame.tagOf(Samples.BEN.venue());
    rig.sync.heard(tap, peer, new Frame(venueTag, Samples.BEN.id(), false, List.of(item)).encode());
  }

  private long copiesKept() {
    System.gc();
    return copies.stream().filter(copy -> copy.get() != null).count();
  }
}
