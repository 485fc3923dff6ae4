package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Bench;
import harbor.sync.Samples;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both ends of one Bluetooth link that loses, doubles and reorders frames. It takes a second. */
class ConnectionSenderTest {
  private final Bench bench = new Bench();
  private final Random random = new Random(1);
  private final End ana = new End();
  private final End ben = new End();
  private double loss;
  private int jitterMillis = 1;
  private Predicate<Item> isJammed = item -> false;

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0.1", "3, 0.1", "4, 0.3", "5, 0.5"})
  void everyEventComesOnceWhileTheNumbersWrapAround(int seed, double loss) {
    random.setSeed(seed);
    this.loss = loss;
    jitterMillis = 200;
    List<Event> events = new ArrayList<>();
    while (events.size() < (seed == 2 ? 2 * Item.Mark.NUMBERS : 1_000)) {
      for (int i = random.nextInt(100); i >= 0; i--) {
        Event event = Samples.numbered(events.size());
        events.add(event);
        bench.context.held.add(event, false);
        ana.lane.sendEvent(event, random.nextBoolean(), false, 0);
      }
      bench.pass(random.nextInt(10_000));
    }
    bench.pass(300_000);
    assertThat(ben.events()).hasSameSizeAs(events);
    assertThat(Set.copyOf(ben.events())).isEqualTo(Set.copyOf(events));
    assertThat(ben.said(Item.Unreadable.class)).isEmpty();
    assertThat(ana.lane.framesInFlight()).isZero();
    assertThat((double) ana.said(Item.Slice.class).size())
        .isLessThan(events.size() * (1.05 + loss) / (1 - loss));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void changesOfStateKeepTheirOrder(int seed) {
    random.setSeed(seed);
    loss = 0.3;
    jitterMillis = 1_000;
    List<Item> changes = IntStream.range(0, 200).mapToObj(ConnectionSenderTest::route).toList();
    for (Item change : changes) send(change, 1_000);
    bench.pass(120_000);
    assertThat(ben.got).filteredOn(Item.Routes.class::isInstance).isEqualTo(changes);
  }

  @Test
  void aLossHoldsUpNoLaterEventAndIsMendedInOneRoundTrip() {
    send(route(0), 20_000);
    isJammed = Item.Slice.class::isInstance;
    send(slice(1), 10);
    isJammed = item -> false;
    send(slice(2), 1_100);
    assertThat(ben.events()).containsExactly(Samples.numbered(2));
    bench.pass(2_200);
    assertThat(ben.events()).containsExactly(Samples.numbered(2), Samples.numbered(1));
  }

  @Test
  void talliesGoOnUntilThePeerAnswersButNoFrameIsRepeatedUnasked() {
    isJammed = Item.Ack.class::isInstance;
    send(slice(1), 10_000);
    assertThat(ana.said(Item.Tally.class)).hasSizeGreaterThan(3);
    isJammed = item -> false;
    bench.pass(20_000);
    int items = ana.said.size() + ben.said.size();
    bench.pass(600_000);
    assertThat(ana.said.size() + ben.said.size()).isEqualTo(items);
    assertThat(ana.said(Item.Slice.class)).hasSize(1);
  }

  @Test
  void aSkippedNumberIsReportedUntilItComesButNotOneThatWasOvertaken() {
    loss = 1;
    hear(ben, 0, new Item.Opening(1, 0));
    hear(ben, 50, serial(1));
    hear(ben, 50, serial(0));
    hear(ben, 3_000, new Item.Tally(new Item.Mark(3, 0)));
    hear(ben, 60_000, serial(2));
    Item.Ack gap = new Item.Ack(2, List.of(0));
    assertThat(ben.said(Item.Ack.class))
        .containsExactly(gap, gap, gap, gap, new Item.Ack(3, List.of()));
  }

  @Test
  void aPeerThatKeepsReportingALossIsAnsweredEverMoreRarely() {
    loss = 1;
    send(slice(1), 60_000);
    int number = ana.said(Item.Serial.class).get(0).mark().number();
    for (int i = 0; i < 100; i++) hear(ana, 2_000, new Item.Ack(number, List.of(0)));
    assertThat(ana.said(Item.Slice.class)).hasSizeBetween(6, 13);
  }

  /** As a file is: the budget for answers grows only with the events that are held. */
  @Test
  void whatIsFarLargerThanTheStoreIsRepairedToItsEnd() {
    loss = 0.1;
    for (int i = 0; i < 20_000; i++) send(slice(i), 50);
    bench.pass(20_000);
    assertThat(ben.events().size()).isEqualTo(20_000);
  }

  @Test
  void aPeerThatStartsAnewIsSentNothingOldAndAllThatIsNew() {
    for (int i = 0; i < 5; i++) send(slice(i), 10_000);
    loss = 1;
    send(slice(5), 300_000);
    loss = 0;
    ben.start();
    ben.lane.send(Priority.CONTROL, route(0));
    bench.pass(2_000);
    assertThat(ana.restarts).isOne();
    send(slice(6), 60_000);
    assertThat(ben.events()).containsExactly(Samples.numbered(6));
  }

  @Test
  void whatWasSentIntoALongOutageComesOnceThePeerIsHeardAgain() {
    send(slice(0), 20_000);
    loss = 1;
    send(slice(1), 3_600_000);
    assertThat(ana.said(Item.Tally.class)).hasSizeLessThan(21);
    loss = 0;
    ben.lane.ping();
    bench.pass(10_000);
    assertThat(ben.events()).containsExactly(Samples.numbered(0), Samples.numbered(1));
  }

  private void send(Item item, long thenMillis) {
    ana.lane.sendTogether(Priority.LIVE, List.of(item), false);
    bench.pass(thenMillis);
  }

  private void hear(End end, long thenMillis, Item item) {
    bench.hear(end.lane, Bench.device(1), item);
    bench.pass(thenMillis);
  }

  private static Item serial(int number) {
    return new Item.Serial(new Item.Mark(number, 0));
  }

  private static Item slice(int number) {
    return new Item.Slice(null, Samples.numbered(number).bytes(), false, false, 0);
  }

  private static Item route(int root) {
    return new Item.Routes(List.of(new Item.Route(root, 1, false)));
  }

  private final class End implements Link {
    final List<Item> said = new ArrayList<>();
    final List<Item> got = new ArrayList<>();
    Lane lane = newLane();
    int restarts;

    void start() {
      lane.close();
      lane = newLane();
      got.clear();
    }

    private Lane newLane() {
      Lane fresh = bench.lane(this, 1, new SharedChannel(medium(), bench.timers));
      fresh.onRestart(() -> restarts++);
      return fresh;
    }

    <T> List<T> said(Class<T> type) {
      return said.stream().filter(type::isInstance).map(type::cast).toList();
    }

    List<Event> events() {
      return got.stream()
          .filter(Item.Slice.class::isInstance)
          .map(item -> Event.decode(((Item.Slice) item).bytes()))
          .toList();
    }

    @Override
    public Medium medium() {
      return Medium.BLUETOOTH;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public int mtu() {
      return 244;
    }

    @Override
    public void send(long peer, byte[] bytes) {
      assertThat(bytes.length).isLessThanOrEqualTo(mtu());
      List<Item> items = Frame.decode(bytes).items();
      said.addAll(items);
      if (random.nextDouble() < loss || items.stream().anyMatch(isJammed)) return;
      End other = this == ana ? ben : ana;
      for (int copies = random.nextInt(20) == 0 ? 2 : 1; copies > 0; copies--)
        bench
            .timers
            .alarm(() -> other.take(items, bytes.length))
            .after(1_000 + random.nextInt(jitterMillis));
    }

    private void take(List<Item> items, int bytes) {
      Lane.Heard heard = lane.heard(new Frame(0, Bench.device(1), false, items), bytes);
      got.addAll(heard.items());
      for (Item item : heard.items()) {
        if (item instanceof Item.Ping ping) lane.answerPing(heard.from(), ping.serial());
        if (item instanceof Item.Pong pong) lane.pong(pong.serial(), heard.from());
      }
    }
  }
}
