package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Bench;
import harbor.sync.link.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Senders that always have something to send share one first-in, first-out queue, which drops what
 * would wait more than 2 s. Each learns how long a frame waited a round trip after it got through.
 */
class RateControllerTest {
  private static final long DROP_MILLIS = 2_000;
  private static final int FRAME_BYTES = 200;
  private static final int PEERS = 3;

  private record Report(long atMillis, Sender to, long queueMillis) {}

  private final Bench bench = new Bench();
  private final List<Sender> senders = new ArrayList<>();
  private final ArrayDeque<Report> reports = new ArrayDeque<>();
  private double bytesPerSecond = 20_000;
  private long roundTripMillis = 200;
  private int addedMillis;
  private int jitterMillis;
  private double freeAt;
  private long longestQueueMillis;

  @ParameterizedTest
  @CsvSource({"BLUETOOTH, 5000", "BLUETOOTH, 40000", "WIFI, 10000", "WIFI, 400000"})
  void theRateComesToFillTheChannelAndTheQueueStaysShort(Link.Medium medium, int capacity) {
    bytesPerSecond = capacity;
    Sender sender = new Sender(medium);
    run(60);
    run(60);
    assertThat(sender.share()).isBetween(0.8, 1.02);
    assertThat(longestQueueMillis).isLessThan(DROP_MILLIS / 4);
  }

  @Test
  void theRateFollowsTheChannelDownAndUpAgain() {
    Sender sender = new Sender(Link.Medium.WIFI);
    for (int capacity : new int[] {100_000, 5_000, 100_000}) {
      bytesPerSecond = capacity;
      run(60);
      run(30);
      assertThat(sender.share()).isBetween(0.8, 1.02);
      assertThat(longestQueueMillis).isLessThan(DROP_MILLIS / 4);
    }
  }

  @ParameterizedTest
  @CsvSource({"300, 0", "600, 0", "2500, 0", "0, 600", "0, 1000", "0, 3000"})
  void delayThatIsNoQueueHoldsTheRateDownOnlyForAWhile(int added, int jitter) {
    Sender sender = new Sender(Link.Medium.WIFI);
    run(60);
    addedMillis = added;
    jitterMillis = jitter;
    run(100);
    assertThat(sender.channel.isCongested()).isFalse();
    run(200);
    run(300);
    assertThat(sender.share()).isBetween(0.5, 1.1);

    addedMillis = 0;
    jitterMillis = 0;
    run(60);
    run(60);
    assertThat(sender.share()).isBetween(0.8, 1.02);
    assertThat(longestQueueMillis).isLessThan(DROP_MILLIS / 2);
  }

  @ParameterizedTest
  @CsvSource({"300, 0", "500, 0", "0, 700", "0, 1000", "0, 1500", "0, 2300"})
  void soItDoesForOneWhoHasManyPeersWaiting(int added, int jitter) {
    Sender sender = new Sender(Link.Medium.BLUETOOTH);
    sender.peersWaiting = 10;
    run(60);
    addedMillis = added;
    jitterMillis = jitter;
    run(120);
    run(300);
    assertThat(sender.share()).isBetween(0.5, 1.1);
  }

  @Test
  void aLatecomerGetsItsShare() {
    Sender first = new Sender(Link.Medium.BLUETOOTH);
    run(60);
    Sender second = new Sender(Link.Medium.BLUETOOTH);
    run(180);
    run(60);
    assertThat(first.share()).isBetween(0.35, 0.65);
    assertThat(second.share()).isBetween(0.35, 0.65);
    assertThat(longestQueueMillis).isLessThan(DROP_MILLIS / 4);
  }

  @Test
  void backfillYieldsToARadioThatOwesTalkToMany() {
    Sender behind = new Sender(Link.Medium.BLUETOOTH);
    behind.backfills = true;
    behind.peersWaiting = 6;
    run(60);
    run(30);
    assertThat(behind.share()).isGreaterThan(0.7);
    Sender relay = new Sender(Link.Medium.BLUETOOTH);
    relay.peersWaiting = 6;
    run(180);
    run(30);
    assertThat(relay.share()).isGreaterThan(2 * behind.share());
  }

  @Test
  @ExpectedToFail("A delay just above the aim is taken for a queue for good, and leaves it 18%")
  void aDelayJustAboveTheAimDoesNotStarveBackfill() {
    aLittleDelayDoesNotStarveWhatNobodyWaitsFor(150, 0);
  }

  @Test
  @ExpectedToFail("So is such jitter")
  void norDoesSuchJitter() {
    aLittleDelayDoesNotStarveWhatNobodyWaitsFor(0, 350);
  }

  @ParameterizedTest
  @CsvSource({"80, 0", "0, 250"})
  void aLittleDelayDoesNotStarveWhatNobodyWaitsFor(int added, int jitter) {
    Sender sender = new Sender(Link.Medium.BLUETOOTH);
    sender.backfills = true;
    run(60);
    addedMillis = added;
    jitterMillis = jitter;
    run(60);
    run(300);
    assertThat(sender.share()).isGreaterThan(0.2);
  }

  @Test
  @ExpectedToFail("Backfill aims at the same queue as talk, so it yields no more than any sender")
  void whatNobodyWaitsForYieldsToWhatSomebodyDoes() {
    Sender spare = new Sender(Link.Medium.BLUETOOTH);
    spare.backfills = true;
    run(60);
    run(30);
    assertThat(spare.share()).isGreaterThan(0.7);

    Sender wanted = new Sender(Link.Medium.BLUETOOTH);
    run(60);
    run(30);
    assertThat(wanted.share()).isGreaterThan(0.8);
  }

  @Test
  void onALongPathItStillYieldsHalfWithinAMinute() {
    roundTripMillis = 2_000;
    Sender spare = new Sender(Link.Medium.BLUETOOTH);
    spare.backfills = true;
    run(120);
    Sender wanted = new Sender(Link.Medium.BLUETOOTH);
    run(60);
    run(30);
    assertThat(wanted.share()).isGreaterThan(spare.share());
  }

  @Test
  void aRateThatAnOverflowHasCutSoonRecoversOnALongPath() {
    roundTripMillis = 2_000;
    Sender sender = new Sender(Link.Medium.BLUETOOTH);
    run(60);
    addedMillis = 1_900;
    sender.idle = true;
    run(12);
    addedMillis = 0;
    sender.idle = false;
    run(25);
    run(10);
    // Probing alone reaches a tenth.
    assertThat(sender.share()).isGreaterThan(0.12);
  }

  /** Taken for the path, it would hide an overflow from all who hold back, and so keep it up. */
  @ParameterizedTest
  @CsvSource({"0, 1900, 5", "0, 1100, 10", "900, 2000, 2"})
  void aQueueThatOthersKeepFillingIsNotTakenForThePath(int shortest, int longest, int swings) {
    roundTripMillis = 2_000;
    jitterMillis = 200;
    Sender sender = new Sender(Link.Medium.BLUETOOTH);
    sender.idle = true;
    run(60);
    for (int swing = 0; swing < swings; swing++) {
      for (int percent : new int[] {0, 0, 25, 50, 75}) hold(shortest, longest, percent, 1);
      hold(shortest, longest, 100, 15);
      assertThat(sender.channel.isCongested()).as("swing %d", swing).isTrue();
      for (int percent : new int[] {75, 50, 25, 0, 0}) hold(shortest, longest, percent, 1);
    }
  }

  private void hold(int shortest, int longest, int percent, int seconds) {
    addedMillis = shortest + (longest - shortest) * percent / 100;
    run(seconds);
  }

  @Test
  void onePeerInThreeThatFeignsAQueueSlowsNobody() {
    Sender sender = new Sender(Link.Medium.WIFI);
    sender.liars = 1;
    run(60);
    run(60);
    assertThat(sender.share()).isGreaterThan(0.8);
  }

  @Test
  void twoPeersInThreeThatKeepChangingAFeignedQueueDoNotStallTheThird() {
    Sender sender = new Sender(Link.Medium.WIFI);
    run(60);
    double shares = 0;
    for (int turn = 0; turn < 20; turn++) {
      sender.liars = 0;
      run(5);
      sender.liars = 2;
      run(25);
      shares += sender.share();
    }
    // The least that is asked beside an honest delay of any length.
    assertThat(shares / 20).isGreaterThan(0.5);
  }

  @Test
  void norDoTheyIfTheyPauseEveryFewSeconds() {
    assertThat(shareBesideLiars(2, 6)).isGreaterThan(0.5);
  }

  @Test
  void norDoTheyIfTheyPauseForOneSecondInSix() {
    assertThat(shareBesideLiars(1, 5)).isGreaterThan(0.5);
  }

  /**
   * The short queue that they feign might be learnt as the path, and then stand for no queue at
   * all.
   */
  @Test
  void twoPeersInThreeThatHideTheQueueDoNotMakeItOverflow() {
    for (Link.Medium medium : List.of(Link.Medium.BLUETOOTH, Link.Medium.WIFI)) {
      for (int lieSeconds : new int[] {2, 3, 5, 8, 25})
        new RateControllerTest().keepsTheQueueShortBesideLiars(medium, lieSeconds);
    }
  }

  private void keepsTheQueueShortBesideLiars(Link.Medium medium, int lieSeconds) {
    Sender sender = new Sender(medium);
    sender.feignedMillis = 400;
    run(60);
    for (int seconds = 0; seconds < 1_200; seconds += 1 + lieSeconds) {
      sender.liars = 0;
      run(1);
      sender.liars = 2;
      run(lieSeconds);
      if (seconds > 600)
        assertThat(longestQueueMillis).as("%s %d", medium, lieSeconds).isLessThan(DROP_MILLIS / 2);
    }
  }

  /** On average over ten minutes, while they lie. */
  private double shareBesideLiars(int pauseSeconds, int lieSeconds) {
    int turns = 600 / (pauseSeconds + lieSeconds);
    Sender sender = new Sender(Link.Medium.BLUETOOTH);
    run(60);
    double shares = 0;
    for (int turn = 0; turn < turns; turn++) {
      sender.liars = 0;
      run(pauseSeconds);
      sender.liars = 2;
      run(lieSeconds);
      shares += sender.share();
    }
    return shares / turns;
  }

  @Test
  void onePeerInThreeThatHidesTheQueueDoesNotMakeItOverflow() {
    Sender sender = new Sender(Link.Medium.WIFI);
    sender.hidesQueue = true;
    run(60);
    run(300);
    assertThat(longestQueueMillis).isLessThan(DROP_MILLIS / 4);
  }

  @Test
  void aSenderThatIsToldNothingBacksOffButNeverStops() {
    Sender sender = new Sender(Link.Medium.WIFI);
    run(60);
    sender.deaf = true;
    run(60);
    run(60);
    assertThat(sender.share()).isPositive().isLessThan(0.2);
    assertThat(sender.channel.isKnownCalm()).isFalse();
  }

  /** The measures start anew with each run. */
  private void run(int seconds) {
    longestQueueMillis = 0;
    senders.forEach(Sender::startCounting);
    for (int step = 0; step < seconds * 100; step++) {
      bench.pass(10);
      while (!reports.isEmpty() && reports.element().atMillis() <= bench.timers.now()) {
        Report report = reports.remove();
        report.to().learn(report.queueMillis());
      }
      // Whoever always sent last would always find the longer queue.
      Collections.shuffle(senders, bench.context.random);
      senders.forEach(Sender::send);
    }
  }

  private final class Sender {
    final SharedChannel channel;
    int peersWaiting = 1;
    boolean backfills;
    int liars;
    long feignedMillis = DROP_MILLIS;
    boolean deaf;

    /** It has nothing to send, but hears its peers. */
    boolean idle;

    /** The first peer stamps its frames as if they never waited. */
    boolean hidesQueue;

    private final List<PeerDelay> peers = new ArrayList<>();
    private int turn;
    private long sentBytes;
    private long countedFrom;

    Sender(Link.Medium medium) {
      channel = new SharedChannel(medium, bench.timers);
      channel.measuredRoundTrip(roundTripMillis);
      for (int peer = 0; peer < PEERS; peer++) peers.add(new PeerDelay(bench.timers));
      senders.add(this);
    }

    void startCounting() {
      sentBytes = 0;
      countedFrom = bench.timers.now();
    }

    /** What it has sent in the last run, as a share of what the channel could carry. */
    double share() {
      return sentBytes / (bytesPerSecond * bench.timers.since(countedFrom) / 1_000);
    }

    void send() {
      long now = bench.timers.now();
      if (idle) {
        learn(0);
        return;
      }
      // All goes to the last peer, which is honest. Without the rate, only its link holds it back.
      RateController rate = backfills ? channel.backfillRate : channel.rate;
      boolean isExempt = peers.get(PEERS - 1).deniesQueue();
      while (isExempt ? freeAt <= now + 50 : rate.waitMillis(peersWaiting) == 0) {
        rate.sent(FRAME_BYTES);
        sentBytes += FRAME_BYTES;
        long queueMillis = (long) Math.max(0, freeAt - now);
        longestQueueMillis = Math.max(longestQueueMillis, queueMillis);
        if (queueMillis > DROP_MILLIS) continue;
        freeAt = Math.max(freeAt, (double) now) + 1_000 * FRAME_BYTES / bytesPerSecond;
        reports.add(new Report((long) freeAt + roundTripMillis, this, queueMillis));
      }
    }

    private long delayOf(long queueMillis) {
      int jitter = jitterMillis > 0 ? bench.context.random.nextInt(jitterMillis) : 0;
      return queueMillis + addedMillis + jitter;
    }

    void learn(long queueMillis) {
      turn = (turn + 1) % PEERS;
      long delayMillis = hidesQueue && turn == 0 ? 0 : delayOf(queueMillis);
      if (!deaf) channel.measured(peers.get(turn), turn < liars ? feignedMillis : delayMillis);
    }
  }
}
