package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Bench;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node has an endless backlog for each of its peers. Whole lanes do the sending, over one channel
 * whose rate they are not told.
 */
class FlowControlTest {
  private static final int EVENT_BYTES = 200;
  private static final int STEP_MILLIS = 10;

  private final Bench bench = new Bench();
  private final Random random = new Random(1);
  private final List<Peer> peers = new ArrayList<>();
  private final List<Long> waitsOfTalk = new ArrayList<>();
  private final SharedChannel channel = new SharedChannel(Link.Medium.WIFI, bench.timers);
  private double bytesPerSecond = 250_000;
  private long bufferMillis = 2_000;
  private int pathMillis = 5;
  private int frameBytes = 1_400;
  private int jitterMillis;
  private double loss;
  private double freeAt;
  private long longestQueueMillis;
  private long offeredBytes;

  @ParameterizedTest
  @CsvSource({
    "250000, 5, 1, 0",
    "250000, 5, 16, 0",
    "250000, 5, 16, 0.1",
    "2500000, 10, 100, 0.05",
    "10000, 10, 20, 0.1",
    "12000, 150, 1, 0.1",
    "20000, 1000, 6, 0.1"
  })
  void backlogsFillTheChannelAndTheQueueStaysShort(
      int capacity, int path, int count, double lossRate) {
    use(capacity, path);
    loss = lossRate;
    meetAtRest(count);
    run(60);
    assertThat(run(30)).isGreaterThan(0.65 * (1 - loss));
    assertThat(longestQueueMillis).isLessThan(capacity > 100_000 ? 300 : 1_800);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 60})
  void talkIsPromptFromTheMomentThatBacklogsBegin(int count) {
    meetAtRest(count);
    for (int i = 0; i < 200; i++) {
      peers.get(random.nextInt(count)).send(Priority.LIVE);
      pass(100);
    }
    run(1);
    assertThat(waitsOfTalk).hasSize(200).allMatch(millis -> millis < (count > 16 ? 800 : 300));
  }

  @ParameterizedTest
  @ValueSource(ints = {125_000, 500_000, 2_000_000})
  void aQuickChannelIsFilledWithinTwoSeconds(int capacity) {
    use(capacity, 10);
    meet(1);
    run(2);
    assertThat(longestQueueMillis).isLessThan(300);
    assertThat(run(2)).isGreaterThan(0.75);
  }

  @Test
  void theWindowsFollowTheChannelDownAndUpAgain() {
    meet(4);
    run(10);
    bytesPerSecond /= 10;
    run(10);
    assertThat(run(10)).isGreaterThan(0.7);
    assertThat(longestQueueMillis).isLessThan(500);
    bytesPerSecond *= 10;
    run(3);
    assertThat(run(5)).isGreaterThan(0.7);
  }

  @Test
  void aLatecomerGetsItsShare() {
    meet(1);
    run(20);
    meet(1);
    run(30);
    run(30);
    assertThat(peers).allMatch(peer -> peer.share() > 0.2);
  }

  @Test
  void peersThatAnswerLateAtFirstAreSoonSentAsMuchAsTheOthers() {
    meet(5);
    peers.subList(1, 5).forEach(peer -> peer.lateMillis = 1_000);
    run(6);
    peers.forEach(peer -> peer.lateMillis = 0);
    run(10);
    assertThat(run(10)).isGreaterThan(0.7);
    assertThat(peers).allMatch(peer -> peer.share() > 0.05);
  }

  @ParameterizedTest
  @CsvSource({"300, 0", "1500, 0", "0, 300", "0, 1500"})
  void delayThatIsNoQueueHoldsABacklogOnlyForAWhile(int added, int jitter) {
    use(12_000, 150);
    frameBytes = 244;
    meet(1);
    run(30);
    pathMillis += added;
    jitterMillis = jitter;
    run(120);
    assertThat(run(120)).isGreaterThan(jitter > 1_000 ? 0.1 : 0.4);
  }

  /** 100 kbit/s, a round trip of 2 s, and a tenth lost. */
  @ParameterizedTest
  @CsvSource({"1400, 1", "1400, 1000", "244, 1", "244, 1000"})
  void aBacklogFillsTheWorstLinkWhateverThePathWasBefore(int frame, int firstPath) {
    use(12_500, firstPath);
    frameBytes = frame;
    meetAtRest(1);
    pathMillis = 1_000;
    loss = 0.1;
    run(firstPath < pathMillis ? 100 : 20);
    assertThat(run(120)).isGreaterThan(0.7);
    assertThat(longestQueueMillis).isLessThan(1_800);
  }

  /** The liars forge their stamps too. */
  @Test
  void peersThatFeignAQueueSlowOnlyThemselves() {
    use(20_000, 100);
    meet(3);
    List<Peer> liars = peers.subList(1, 3);
    liars.forEach(peer -> peer.hasBacklog = false);
    run(30);
    for (int turn = 0; turn < 20; turn++) {
      for (Peer liar : liars) liar.lateMillis = turn % 4 == 0 ? 0 : 2_000;
      for (int second = 0; second < 5; second++) {
        liars.forEach(liar -> liar.send(Priority.LIVE));
        run(1);
      }
      assertThat(run(2)).isGreaterThan(0.6);
    }
  }

  @Test
  void aChannelThatDropsAndShowsNoQueueIsNotOverrun() {
    bufferMillis = 30;
    meet(4);
    run(20);
    assertThat(run(20)).isGreaterThan(0.7);
    assertThat(offeredBytes / 20.0).isLessThan(2 * bytesPerSecond);
  }

  @Test
  void aPeerThatFallsSilentIsSentNextToNothingUntilItIsBack() {
    meet(1);
    run(10);
    loss = 1;
    run(10);
    run(100);
    assertThat(offeredBytes).isLessThan(5_000);
    loss = 0;
    run(25);
    assertThat(run(5)).isGreaterThan(0.7);
  }

  private void use(int capacity, int path) {
    bytesPerSecond = capacity;
    pathMillis = path;
  }

  private void meetAtRest(int count) {
    meet(count);
    peers.forEach(peer -> peer.hasBacklog = false);
    run(5);
    peers.forEach(peer -> peer.hasBacklog = true);
  }

  private void meet(int count) {
    for (int i = 0; i < count; i++) peers.add(new Peer());
  }

  /** Returns the share of the channel that has brought events. */
  private double run(int seconds) {
    longestQueueMillis = 0;
    offeredBytes = 0;
    peers.forEach(peer -> peer.gainedBytes = 0);
    peers.forEach(peer -> peer.seconds = seconds);
    pass(1_000L * seconds);
    return peers.stream().mapToDouble(Peer::share).sum();
  }

  private void pass(long millis) {
    for (long left = millis; left > 0; left -= STEP_MILLIS) {
      for (Peer peer : peers)
        while (peer.hasBacklog && peer.near.lane.queuedBytes(Priority.BULK) < 50_000)
          peer.send(Priority.BULK);
      bench.pass(STEP_MILLIS);
    }
  }

  private final class Peer {
    final End near = new End(this, channel);
    final End far = new End(this, new SharedChannel(Link.Medium.WIFI, bench.timers));
    boolean hasBacklog = true;
    long lateMillis;
    long gainedBytes;
    int seconds;

    Peer() {
      near.lane.ping();
    }

    void send(Priority priority) {
      byte[] bytes = new byte[EVENT_BYTES];
      random.nextBytes(bytes);
      ByteBuffer.wrap(bytes).putLong(bench.timers.now());
      near.lane.sendOnce(
          priority, Frame.encode(new Item.Slice(null, bytes, priority.isCatchUp(), false, 0)));
    }

    double share() {
      return gainedBytes / bytesPerSecond / seconds;
    }
  }

  private final class End implements Link {
    final Lane lane;
    private final Peer peer;

    End(Peer peer, SharedChannel radio) {
      this.peer = peer;
      this.lane = bench.lane(this, 1, radio);
    }

    @Override
    public Medium medium() {
      return Medium.WIFI;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public int mtu() {
      return frameBytes;
    }

    @Override
    public void send(long to, byte[] bytes) {
      long now = bench.timers.now();
      long queueMillis = (long) Math.max(0, freeAt - now);
      longestQueueMillis = Math.max(longestQueueMillis, queueMillis);
      offeredBytes += bytes.length;
      if (queueMillis > bufferMillis) return;
      freeAt = Math.max(freeAt, (double) now) + 1_000 * bytes.length / bytesPerSecond;
      if (random.nextDouble() < loss) return;
      End other = this == peer.near ? peer.far : peer.near;
      long millis = (long) freeAt - now + pathMillis + random.nextInt(jitterMillis + 1);
      bench
          .timers
          .alarm(() -> other.take(bytes))
          .after(millis + (this == peer.far ? peer.lateMillis : 0));
    }

    private void take(byte[] bytes) {
      Frame frame = new Frame(0, Bench.device(1), false, Frame.decode(bytes).items());
      Lane.Heard heard = lane.heard(frame, bytes.length);
      for (Item item : heard.items()) {
        if (item instanceof Item.Ping ping) lane.answerPing(heard.from(), ping.serial());
        if (item instanceof Item.Pong pong) lane.pong(pong.serial(), heard.from());
        if (!(item instanceof Item.Slice slice)) continue;
        peer.gainedBytes += slice.bytes().length;
        if (!slice.bulk())
          waitsOfTalk.add(bench.timers.since(ByteBuffer.wrap(slice.bytes()).getLong()));
      }
    }
  }
}
