package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Bench;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/**
 * A node has a backlog for one peer, and two others forge the stamps on their frames. Their channel
 * drops what would wait 2 s.
 */
class FalseStampsTest {
  private static final long DROP_MILLIS = 2_000;
  private static final long PATH_MILLIS = 100;
  private static final double BYTES_PER_SECOND = 20_000;

  private final Bench bench = new Bench();
  private long feignedMillis;
  private boolean areLying;
  private double freeAt;
  private long longestQueueMillis;
  private long carriedBytes;

  @ParameterizedTest
  @CsvSource({"WIFI, 5, 25", "BLUETOOTH, 2, 6", "BLUETOOTH, 1, 5"})
  void aFeignedQueueLeavesTheHonestPeerHalfItsRate(Link.Medium medium, int pause, int lie) {
    Node node = new Node(medium);
    feignedMillis = DROP_MILLIS;
    node.run(60, false);
    double unharmed = node.run(60, false);
    int turns = 600 / (pause + lie);
    double rates = 0;
    for (int turn = 0; turn < turns; turn++) {
      node.run(pause, false);
      rates += node.run(lie, true);
    }

    assertThat(rates / turns).isGreaterThan(unharmed / 2);
  }

  @CartesianTest
  void aHiddenQueueDoesNotOverflow(
      @CartesianTest.Enum(names = {"BLUETOOTH", "WIFI"}) Link.Medium medium,
      @CartesianTest.Values(ints = {2, 3, 5, 8, 25}) int lie) {
    Node node = new Node(medium);
    feignedMillis = 400;
    node.run(60, false);
    for (int seconds = 0; seconds < 1_200; seconds += 1 + lie) {
      node.run(1, false);
      node.run(lie, true);
      if (seconds > 600) assertThat(longestQueueMillis).isLessThan(DROP_MILLIS / 2);
    }
  }

  private final class Node {
    private final End toHonest;
    private final List<End> toLiars;

    Node(Link.Medium medium) {
      SharedChannel channel = new SharedChannel(medium, bench.timers);
      toHonest = new End(medium, channel, false);
      toLiars = List.of(new End(medium, channel, true), new End(medium, channel, true));
    }

    /** Returns the bytes a second that the channel has carried to the honest peer. */
    double run(int seconds, boolean withLies) {
      areLying = withLies;
      longestQueueMillis = 0;
      carriedBytes = 0;
      for (int step = 0; step < 5 * seconds; step++) {
        while (toHonest.lane.queuedBytes(Priority.BULK) < BYTES_PER_SECOND) {
          byte[] bytes = new byte[200];
          bench.context.random.nextBytes(bytes);
          toHonest.lane.send(Priority.BULK, new Item.Slice(null, bytes, true, false, 0));
        }
        for (End end : toLiars) end.other.lane.send(Priority.CONTROL, new Item.Recall(step));
        bench.pass(200);
      }
      return (double) carriedBytes / seconds;
    }
  }

  private final class End implements Link {
    final Lane lane;
    final End other;
    private final Medium medium;
    private final boolean hearsLies;
    private final boolean isCounted;

    End(Medium medium, SharedChannel channel, boolean hearsLies) {
      this.medium = medium;
      this.hearsLies = hearsLies;
      this.isCounted = !hearsLies;
      this.lane = bench.lane(this, 1, channel);
      this.other = new End(this);
    }

    private End(End other) {
      this.medium = other.medium;
      this.hearsLies = false;
      this.isCounted = false;
      this.lane = bench.lane(this, 1, new SharedChannel(medium, bench.timers));
      this.other = other;
    }

    @Override
    public Medium medium() {
      return medium;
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
      long now = bench.timers.now();
      long queueMillis = (long) Math.max(0, freeAt - now);
      longestQueueMillis = Math.max(longestQueueMillis, queueMillis);
      if (queueMillis > DROP_MILLIS) return;
      if (isCounted) carriedBytes += bytes.length;
      freeAt = Math.max(freeAt, (double) now) + 1_000 * bytes.length / BYTES_PER_SECOND;
      bench.timers.alarm(() -> other.take(bytes)).after((long) freeAt - now + PATH_MILLIS);
    }

    private void take(byte[] bytes) {
      List<Item> items = Frame.decode(bytes).items().stream().map(this::forged).toList();
      Lane.Heard heard = lane.heard(new Frame(0, Bench.device(1), false, items), bytes.length);
      for (Item item : heard.items()) {
        if (item instanceof Item.Ping ping) lane.answerPing(heard.from(), ping.serial());
        if (item instanceof Item.Pong pong) lane.pong(pong.serial(), heard.from());
      }
    }

    private Item forged(Item item) {
      return item instanceof Item.Pulse && hearsLies && areLying
          ? OneWayDelay.stamp(bench.timers.now() - PATH_MILLIS - feignedMillis)
          : item;
    }
  }
}
