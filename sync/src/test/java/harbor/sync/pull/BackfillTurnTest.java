package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.link.Surroundings;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackfillTurnTest {
  private static final int CROWD = 50;

  private final Timers timers = new Timers(-1_000_000);
  private final Random random = new Random(1);
  private final List<BackfillTurn> phones =
      Stream.generate(() -> new BackfillTurn(timers, random)).limit(CROWD).toList();

  @Test
  void aFewBeginAtOnce() {
    assertThat(fetchingAfter(1, new Surroundings(3, 0, false))).isEqualTo(CROWD);
  }

  @Test
  void allStopAtAJamAndGoOnOneByOne() {
    Surroundings free = new Surroundings(CROWD, 0, false);
    assertThat(fetchingAfter(40, free)).isEqualTo(CROWD);

    assertThat(fetchingAfter(5, new Surroundings(CROWD, 0, true))).isZero();

    assertThat(fetchingAfter(5, free)).isBetween(2L, 15L);
    assertThat(fetchingAfter(30, free)).isEqualTo(CROWD);
  }

  @Test
  void aCrowdsPagesComeFirstForTwoMinutes() {
    Surroundings latecomers = new Surroundings(CROWD, 10, false);
    assertThat(fetchingAfter(119, latecomers)).isZero();
    assertThat(fetchingAfter(2, latecomers)).isEqualTo(CROWD);
  }

  @Test
  void aJamThatNeverEndsHoldsBackfillUpForAMinute() {
    Surroundings jammed = new Surroundings(0, 0, true);
    assertThat(fetchingAfter(59, jammed)).isZero();
    assertThat(fetchingAfter(2, jammed)).isEqualTo(CROWD);
    assertThat(fetchingAfter(600, jammed)).isEqualTo(CROWD);
  }

  private long fetchingAfter(int seconds, Surroundings around) {
    long fetching = 0;
    for (int i = 0; i < seconds; i++) {
      timers.moveTo(timers.now() + 1_000);
      fetching = phones.stream().filter(each -> each.take(around)).count();
    }
    return fetching;
  }
}
