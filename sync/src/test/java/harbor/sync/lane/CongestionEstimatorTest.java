package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Shelf;
import harbor.sync.Tap;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener in a busy crowd of 100, which hears its hub's clock ten times a second. */
class CongestionEstimatorTest {
  private static final long CYCLE_MAX_MILLIS = 24_000;

  private final Timers timers = new Timers(0);
  private final SyncContext context =
      new SyncContext(Samples.ANA, new Shelf(List.of()), timers, new Random(1));
  private final Link radio = new Tap(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
  private final Lane lane =
      new Lane(radio, Link.EVERYONE, context, new AnswerBudget(context, radio.mode()));
  private final NeighbourTable neighbourTable = lane.neighbourTable;
  private final QueueGauge queue = new QueueGauge(timers);
  private final CongestionEstimator congestionEstimator =
      new CongestionEstimator(timers, neighbourTable, queue);
  private final Random random = new Random(1);
  private @Nullable DeviceId stamper = Samples.BEN.id();
  private boolean sendersArePaced;
  private int eventsPerStamp = 3;
  private int bytesPerStamp = 1_000;
  private long sendersCycleMillis;

  @BeforeEach
  void gather() {
    hear(10_000, 0);
  }

  @Test
  void aGrowingQueueSpreadsTheCrowdAndAnEmptyOneEndsThat() {
    assertThat(hear(60_000, 700)).isZero();

    assertThat(hear(1_000, 1_500)).isEqualTo(12_000);

    bytesPerStamp = 100;
    hear(15_000, 0);
    assertThat(congestionEstimator.cycleMillis()).isZero();
  }

  @Test
  void aQueueThatStaysDrivesTheCycleToItsLimitAndNoFurther() {
    hear(60_000, 700);
    long longest = 0;
    for (int tenth = 0; tenth < 200; tenth++) {
      longest = Math.max(longest, hear(100, 1_500));
      sendersCycleMillis = congestionEstimator.cycleMillis();
    }
    assertThat(longest).isEqualTo(CYCLE_MAX_MILLIS);
  }

  @ParameterizedTest(name = "{0}% full, with a queue of {1} ms")
  @CsvSource({"75, 200, 9000", "50, 200, 6000", "100, 1200, 15000"})
  void theCycleIsThatOfTheFramesHeardTimesHowFullTheyMakeTheChannel(
      int percent, int queueMillis, int expectedMillis) {
    sendersCycleMillis = 12_000;
    hear(30_000, 0);
    hear(3_000, 1_500);

    bytesPerStamp = 10 * percent;
    hear(8_000, queueMillis);

    assertThat(congestionEstimator.cycleMillis()).isCloseTo(expectedMillis, withinPercentage(15));
  }

  @Test
  void aQueueThatPacedSendersMadeHoldsNobodyBack() {
    sendersArePaced = true;
    hear(10_000, 0);
    assertThat(hear(30_000, 1_500)).isZero();
  }

  @Test
  void aQueueWithNoSignedTalkBehindItHoldsNobodyBack() {
    eventsPerStamp = 0;
    hear(300_000, 0);
    assertThat(hear(30_000, 1_500)).isZero();
  }

  @Test
  void aQueueOnAQuietChannelHoldsNobodyBack() {
    bytesPerStamp = 80;
    hear(10_000, 0);
    assertThat(hear(30_000, 1_500)).isZero();
  }

  @Test
  void aSteadyLoadThatHeedsNoCycleDoesNotProlongIt() {
    assertThat(hear(2_000, 1_500)).isPositive();
    hear(30_000, 200);
    assertThat(congestionEstimator.cycleMillis()).isZero();
  }

  @Test
  void aHubsSlowClockIsNoQueue() {
    for (int lagMillis = 0; lagMillis < 3_000; lagMillis++) {
      assertThat(hear(1_000, lagMillis)).isZero();
    }
  }

  @Test
  void stampsUnderAnotherNameAreIgnoredWhileTheHubIsHeard() {
    for (int i = 0; i < 600; i++) {
      queue.heard(random.nextInt(256), Samples.CY.id());
      assertThat(hear(100, 0)).isZero();
    }
  }

  @Test
  void theQueueIsSeenByTheHubThatWonThoughItsRivalWasHeardFirst() {
    stamper = Samples.CY.id();
    hear(5_000, 0);

    assertThat(hear(1_000, 1_500)).isPositive();
  }

  @Test
  void aBusyCrowdCrawlsWhileItHasNoHub() {
    stamper = null;
    assertThat(hear(2_500, 0)).isZero();
    assertThat(hear(1_000, 0)).isEqualTo(12_000);

    stamper = Samples.CY.id();
    hear(40_000, 0);
    assertThat(congestionEstimator.cycleMillis()).isZero();
  }

  @Test
  void aQuietCrowdDoesNot() {
    bytesPerStamp = 80;
    hear(10_000, 0);
    stamper = null;
    assertThat(hear(30_000, 0)).isZero();
  }

  @ParameterizedTest(name = "{0} messages a second: {1}")
  @CsvSource({"10, true", "1, false"})
  void aHubBelievesForgedCyclesOnlyAmidMuchTalkAndForSeconds(int perSecond, boolean believed) {
    lane.setOffice(true, false);
    Event talk = Samples.message(1, "hello");
    for (int i = 0; i < 60 * perSecond; i++) {
      timers.moveTo(timers.now() + 1_000 / perSecond);
      lane.gained(new Arrival(talk, null, false, false, 1));
    }
    Frame forged = new Frame(0, Samples.CY.id(), false, List.of(new Item.Cycle(255)));
    for (int i = 0; i < 1_000; i++) lane.heard(forged, 9);
    assertThat(lane.isCongested()).isEqualTo(believed);

    timers.moveTo(timers.now() + 10_000);
    assertThat(lane.isCongested()).isFalse();
  }

  /** Only pongs tell a {@link Pacer} that an outburst is over. */
  @Test
  void aNodeThatHoldsBackAnswersEveryPingAtOnce() {
    Rig rig = new Rig(Samples.ANA, List.of());
    Tap tap = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
    Item hub = Samples.hubsBeacon();
    for (int tenth = 1; tenth <= 300; tenth++) {
      rig.hear(tap, Samples.BEN, hub);
      rig.hear(tap, Samples.BEN, OneWayDelay.stamp(100L * tenth - (tenth > 200 ? 1_700 : 0)));
      byte[] talk = Samples.message(tenth, "x".repeat(80)).bytes();
      rig.hear(tap, Samples.CY, new Item.Slice(null, talk, false, false, 0));
      rig.pass(100);
    }
    for (int ping = 1; ping <= 10; ping++) {
      rig.hear(tap, Samples.BEN, new Item.Ping(Samples.ANA.id(), ping));
      rig.pass(100);
      assertThat(tap.sent(Item.Pong.class)).hasSize(ping);
    }
    assertThat(tap.sent(Item.Cycle.class)).last().matches(cycle -> cycle.millis() > 300);
  }

  @Test
  void forgedCyclesAloneHoldNobodyBack() {
    sendersCycleMillis = CYCLE_MAX_MILLIS;
    assertThat(hear(30_000, 0)).isZero();
  }

  @ParameterizedTest(name = "{0} pieces a second: {1} ms")
  @CsvSource({"10, 10100", "30, 24000"})
  void forgedStampsAndCyclesCostADelayThatFitsTheTalkAndEndsWithinTwoMinutes(
      int piecesPerSecond, long boundMillis) {
    eventsPerStamp = piecesPerSecond / 10;
    hear(120_000, 0);
    for (int attack = 0; attack < 20; attack++) {
      sendersCycleMillis = new Item.Cycle(255).millis();
      for (int i = 0; i < 600; i++) {
        queue.heard(random.nextInt(256), Samples.BEN.id());
        assertThat(hear(100, 0)).isLessThanOrEqualTo(boundMillis);
      }
      sendersCycleMillis = 0;
      assertRecovers(0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 4_000, 6_000, 8_000})
  void aHubWhoseClockJumpsIsNotTakenForCongestedForLong(int jumpMillis) {
    assertRecovers(jumpMillis);
    assertThat(hear(2_000, jumpMillis + 1_500)).as("a real queue is still seen").isPositive();
  }

  private void assertRecovers(long lagMillis) {
    hear(120_000, lagMillis);
    assertThat(hear(60_000, lagMillis)).isZero();
  }

  /** The hub's stamps come this late. Returns the longest cycle meanwhile. */
  private long hear(long millis, long lagMillis) {
    long longest = 0;
    for (long end = timers.now() + millis; timers.now() < end; ) {
      timers.moveTo(timers.now() + 100);
      DeviceId sender = new DeviceId(new UserId((int) (timers.now() / 100 % 100)), 0);
      neighbourTable.heard(new Frame(0, sender, false, List.of()));
      if (sendersArePaced) congestionEstimator.countPaced(bytesPerStamp);
      else congestionEstimator.countUnpaced(bytesPerStamp, sendersCycleMillis);
      congestionEstimator.noteTalk(eventsPerStamp);
      if (stamper != null) queue.heard(OneWayDelay.stamp(timers.now() - lagMillis).tick(), stamper);
      longest = Math.max(longest, congestionEstimator.cycleMillis());
    }
    return longest;
  }
}
