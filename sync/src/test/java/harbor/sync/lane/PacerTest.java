package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender that always has more, behind a queue that drains at a rate that it is not told. */
class PacerTest {
  private static final int FRAME_BYTES = 264;
  private static final int ROUND_TRIP_MILLIS = 2_000;

  private record Pong(long atMillis, int serial) {}

  private final Timers timers = new Timers(0);
  private final Pacer pacer = new Pacer(Link.Medium.BLUETOOTH, timers);
  private final Random random = new Random(1);
  private final Random serials = new Random(2);
  private final PriorityQueue<Pong> pongs =
      new PriorityQueue<>(Comparator.comparingLong(Pong::atMillis));
  private final Random jitter = new Random(3);
  private int addedMillis;
  private int jitterMillis;
  private double drainedAt;
  private double longestWaitMillis;

  @ParameterizedTest
  @ValueSource(ints = {12, 30})
  void itFillsTheBottleneckAndKeepsItsQueueShort(int bytesPerMilli) {
    send(120_000, bytesPerMilli);
    assertThat(send(120_000, bytesPerMilli)).isBetween(0.75, 1.05);
    assertThat(longestWaitMillis).isLessThan(ROUND_TRIP_MILLIS);
  }

  @Test
  void itKeepsTheQueueShortOnALaneOfAThirdTheUsualSpeed() {
    itFillsTheBottleneckAndKeepsItsQueueShort(4);
  }

  @Test
  void itBacksOffWhenOthersTakeTheChannelAndRecoversWhenTheyLeave() {
    send(60_000, 12);
    send(120_000, 3);
    assertThat(send(60_000, 3)).isLessThan(1.1);
    send(60_000, 12);
    assertThat(send(60_000, 12)).isGreaterThan(0.75);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_500, 3_000})
  void jitterIsNotTakenForAQueue(int millis) {
    jitterMillis = millis;
    send(180_000, 12);
    assertThat(send(600_000, 12)).isBetween(0.5, 1.05);
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 3_000})
  void thePaceComesBackAfterThePathHasGrownLonger(int millis) {
    send(60_000, 12);
    addedMillis = millis;
    send(180_000, 12);
    assertThat(send(600_000, 12)).isBetween(0.6, 1.05);
  }

  @Test
  void whenThePathIsShortAgainSoIsTheQueue() {
    send(60_000, 12);
    addedMillis = 3_000;
    send(180_000, 12);
    addedMillis = 0;
    send(60_000, 12);
    assertThat(send(240_000, 12)).isBetween(0.75, 1.05);
    assertThat(longestWaitMillis).as("less than the delay that has gone").isLessThan(3_000);
  }

  @Test
  void itsOwnQueueOnTheSlowestLinkIsNotTakenForThePath() {
    send(300_000, 2);
    assertThat(send(600_000, 2)).isBetween(0.6, 1.05);
    assertThat(longestWaitMillis).isLessThan(2 * ROUND_TRIP_MILLIS);
  }

  @Test
  void oneAnswerFromANeighbourWhoWasStillStartingIsSoonForgotten() {
    Pacer wifi = new Pacer(Link.Medium.WIFI, timers);
    int first = wifi.ping(serials);
    timers.moveTo(15_000);
    wifi.pong(first, false);
    assertThat(wifi.roundTripMillis()).isLessThan(500);
    assertThat(wifi.wantsPing()).isTrue();
  }

  @Test
  void itIsBackAtFullSpeedSoonAfterACrowdsOutburst() {
    Pacer wifi = new Pacer(Link.Medium.WIFI, timers);
    int quick = wifi.ping(serials);
    timers.moveTo(20);
    wifi.pong(quick, false);
    for (int round = 0; round < 3; round++) {
      int queued = wifi.ping(serials);
      for (int tenth = 0; tenth < 20; tenth++) {
        wifi.noteUnpaced(200_000);
        bytesPerMilliOver(100, wifi);
      }
      wifi.pong(queued, false);
    }
    assertThat(bytesPerMilliOver(400, wifi)).isLessThan(30);

    for (int ping = 0; ping < 5; ping++) {
      int serial = wifi.ping(serials);
      bytesPerMilliOver(20, wifi);
      wifi.pong(serial, false);
      bytesPerMilliOver(180, wifi);
    }
    assertThat(bytesPerMilliOver(1_000, wifi)).isBetween(85L, 100L);
  }

  private long bytesPerMilliOver(long millis, Pacer sender) {
    long bytes = 0;
    for (long end = timers.now() + millis; timers.now() < end; timers.moveTo(timers.now() + 1)) {
      for (; sender.waitMillis() == 0; bytes += FRAME_BYTES) sender.sent(FRAME_BYTES);
    }
    return bytes / millis;
  }

  /** Returns the load that was offered, as a share of the capacity. A fifth of pings are lost. */
  private double send(long millis, double bytesPerMilli) {
    long bytes = 0;
    longestWaitMillis = 0;
    for (long end = timers.now() + millis; timers.now() < end; timers.moveTo(timers.now() + 1)) {
      while (!pongs.isEmpty() && pongs.element().atMillis() <= timers.now())
        pacer.pong(pongs.remove().serial(), false);
      while (pacer.waitMillis() == 0) {
        drainedAt = Math.max(drainedAt, (double) timers.now()) + FRAME_BYTES / bytesPerMilli;
        longestWaitMillis = Math.max(longestWaitMillis, drainedAt - timers.now());
        if (pacer.wantsPing()) {
          int delayMillis = ROUND_TRIP_MILLIS + addedMillis + jitter.nextInt(jitterMillis + 1);
          Pong pong = new Pong((long) drainedAt + delayMillis, pacer.ping(serials));
          if (random.nextInt(5) > 0) pongs.add(pong);
        }
        pacer.sent(FRAME_BYTES);
        bytes += FRAME_BYTES;
      }
    }
    return bytes / (millis * bytesPerMilli);
  }
}
