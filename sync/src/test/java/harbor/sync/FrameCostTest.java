package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Frames that are packed with costly items. Their work is counted in reads of the store, and in
 * bytes allocated, which follow the work on sets and equations closely.
 */
class FrameCostTest {
  private static final List<Event> EVENTS =
      IntStream.range(0, 20_000).mapToObj(Samples::numbered).toList();
  private static final int DATAGRAM_BYTES = 1_400;
  private static final int READS_MAX = 6_000;
  private static final long ALLOCATED_MAX = 100 << 20;

  private final Random random = new Random(1);
  private Rig rig = new Rig(Samples.ANA, EVENTS);
  private Tap tap = rig.attach(Link.Medium.WIFI, Link.Mode.BROADCAST, DATAGRAM_BYTES);

  @Test
  void aNameWithTheWrongLengthHasItsEventReadOnce() {
    rig.hear(tap, Samples.BEN, Samples.hubsBeacon());
    List<Item.Name> names = Collections.nCopies(127, new Item.Name(EVENTS.get(0).id().hint(), 1));
    for (int end = 127; end <= 2_540; end += 127) hear(List.of(new Item.Index(end, names, false)));
    for (int i = 0; i < 5; i++) hear(fill(() -> new Item.Index(2_540, List.of(), false)));

    assertThat(rig.shelf.reads).isLessThanOrEqualTo(2_540);
  }

  @Test
  void questionsAboutEverythingAreSoonCutShort() {
    tap = rig.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU);
    hear(
        fill(
            () ->
                new Item.Query(
                    null,
                    random.nextInt(1 << 16),
                    0,
                    false,
                    0,
                    new Question.Compare(
                        Question.STORE, Range.ALL, 0, List.of(0), Question.Compare.LISTED_MAX))));
  }

  @Test
  void mixesThatKeepTheSolverBusyAreSoonCutShort() {
    rig.pass(6_000);
    rig.hear(tap, Samples.BEN, Samples.hubsBeacon());
    List<Item> items = new ArrayList<>();
    // Each spans as many unknown rows as a listener will work on.
    for (int i = 0; i < 60; i++) items.add(new Item.Mix(0, 48 * 8, i, new byte[0]));
    items.add(new Item.Ping(Samples.ANA.id(), 1));
    hear(items);
    rig.pass(5_000);

    assertThat(tap.sent(Item.Pong.class)).isEmpty();
  }

  @Test
  void piecesOfALongHeldEventAreSoonCutShort() {
    Event event = Samples.message(1, "x".repeat(8_000));
    rig = new Rig(Samples.ANA, List.of(event));
    tap = rig.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU);
    List<Piece> pieces = Piece.allOf(event);
    hear(
        fill(
            () ->
                new Item.Slice(
                    pieces.get(random.nextInt(pieces.size())), new byte[1], false, false, 0)));
  }

  @Test
  void anHonestRequestThatFillsAFrameIsAnsweredInFull() {
    tap = rig.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU);
    List<Item> wants = new ArrayList<>();
    for (int from = 0; from < 3_900; from += 300) {
      List<Integer> hints =
          EVENTS.subList(from, from + 300).stream().map(event -> event.id().hint()).toList();
      wants.add(new Item.Want(null, hints, List.of(), false, Item.Manner.PLAIN));
    }
    hear(wants);
    int answered = 0;
    for (int second = 0; second < 120; second++) {
      // A stream's window opens only for a peer that answers its pings.
      List<Item.Ping> pings = tap.sent(Item.Ping.class);
      List<Item> pongs = new ArrayList<>();
      for (; answered < pings.size(); answered++)
        pongs.add(new Item.Pong(null, pings.get(answered).serial()));
      hear(pongs);
      rig.pass(1_000);
    }

    assertThat(tap.sent(Item.Slice.class)).hasSize(3_900);
  }

  /** A fuzzer: each frame is full of one kind of item, and half are of one item over and over. */
  @Test
  void noFrameOfAnyOneKindCostsMuch() {
    RandomItems items = new RandomItems(random, EVENTS.subList(0, 200));
    List<Tap> taps =
        List.of(
            tap,
            rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, DATAGRAM_BYTES - 1),
            rig.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU));
    rig.pass(6_000);
    for (int i = 0; i < 600; i++) {
      tap = taps.get(i % taps.size());
      Item model = items.next();
      Supplier<Item> alike =
          () -> Stream.generate(items::next).filter(model.getClass()::isInstance).findFirst().get();
      List<Item> few = Stream.generate(alike).limit(random.nextBoolean() ? 1 : 20).toList();
      hear(fill(() -> few.get(random.nextInt(few.size()))));
      rig.pass(random.nextInt(300));
      tap.sent().clear();
    }
  }

  private List<Item> fill(Supplier<Item> source) {
    List<Item> items = new ArrayList<>();
    for (int room = tap.mtu() - 20; ; ) {
      Item item = source.get();
      room -= Frame.encode(item).length;
      if (room < 0) return items;
      items.add(item);
    }
  }

  private void hear(List<Item> items) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long reads = rig.shelf.reads;
    long allocated = threads.getCurrentThreadAllocatedBytes();
    rig.hear(tap, Samples.BEN, items.toArray(Item[]::new));
    String kind = items.isEmpty() ? "nothing" : items.get(0).getClass().getSimpleName();
    assertThat(rig.shelf.reads - reads).as("reads for %s", kind).isLessThan(READS_MAX);
    assertThat(threads.getCurrentThreadAllocatedBytes() - allocated)
        .as("bytes allocated for %s", kind)
        .isLessThan(ALLOCATED_MAX);
  }
}
