package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harbor.sync.time.Timers;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One neighbour stamps a frame each second. Its stamps wrap around about every eight. */
class OneWayDelayTest {
  private static final double DRIFT = 0.001;
  private static final long STUCK_MILLIS = 60_000;
  private static final Offset<Long> A_TICK = within(40L);

  private final Timers timers = new Timers(1_000_000);
  private long clockOffset;
  private OneWayDelay delay = meet(0);

  @ParameterizedTest
  @ValueSource(longs = {0, 4_095, 8_191, -7_777, -5_000_000, 1_800_000_000_000L})
  void theQueueShowsWhateverTheOtherClockSaysAndHoweverOftenItWraps(long offset) {
    clockOffset = offset;
    delay = meet(0);
    for (int round = 0; round < 20; round++)
      for (long queue : new long[] {0, 300, 2_000, 4_000, 700})
        assertThat(hear(queue)).isCloseTo(queue, A_TICK);
  }

  @Test
  void aFrameThatIsQuickerThanAllBeforeSetsTheBase() {
    delay = meet(900);
    assertThat(hear(900)).isCloseTo(0, A_TICK);
    assertThat(hear(0)).isZero();
    assertThat(hear(900)).isCloseTo(900, A_TICK);
  }

  @Test
  void aClockThatRunsSlowIsNotTakenForAQueue() {
    for (int second = 0; second < 3_600; second++) {
      if (second % 2 == 0) clockOffset--;
      assertThat(hear(0)).isCloseTo(0, A_TICK);
    }
  }

  @Test
  void aStandingQueueIsBelievedForAWhileAndThenTakenForAJumpOfTheClock() {
    for (long millis = 0; millis < STUCK_MILLIS / 2; millis += 1_000) hear(2_000);
    assertThat(hear(2_000)).isGreaterThan(1_900);
    for (long millis = 0; millis < STUCK_MILLIS; millis += 1_000) hear(2_000);
    assertThat(hear(2_000)).isCloseTo(0, A_TICK);
  }

  private OneWayDelay meet(long queueMillis) {
    return new OneWayDelay(timers, DRIFT, STUCK_MILLIS, 600, tick(queueMillis));
  }

  private long hear(long queueMillis) {
    timers.moveTo(timers.now() + 1_000);
    delay.read(tick(queueMillis));
    return delay.queueMillis();
  }

  private int tick(long queueMillis) {
    return OneWayDelay.stamp(timers.now() + clockOffset - queueMillis).tick();
  }
}
