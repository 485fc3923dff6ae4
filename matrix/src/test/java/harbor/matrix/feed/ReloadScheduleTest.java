package harbor.matrix.feed;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReloadScheduleTest {
  private static final EventId HALL = EventId.parse("a".repeat(40));
  private static final EventId LOBBY = EventId.parse("b".repeat(40));

  @Test
  void aCatchUpOfAHundredBatchesEndsInOneReading() {
    assertThat(readingsAt(100, 10_000)).containsExactly(12_900L);
  }

  @Test
  void endlessDisorderIsMendedTwiceAMinute() {
    assertThat(readingsAt(1_000, 90_000)).containsExactly(30_000L, 60_000L, 90_000L);
  }

  @Test
  void aTrickleIsMendedNoMoreOftenThanThat() {
    assertThat(readingsAt(5_000, 60_000)).containsExactly(3_000L, 33_000L, 63_000L);
  }

  @Test
  void onlyTheDisturbedRoomsAreReadAgain() {
    ReloadSchedule disorder = ReloadSchedule.in(ReloadSchedule.NONE.with(HALL, 0).onto("s1_2"));

    assertThat(disorder.covers(HALL)).isTrue();
    assertThat(disorder.covers(LOBBY)).isFalse();
  }

  /** Late events come at a steady pace for a while, and all that is remembered is the token. */
  private static List<Long> readingsAt(long gapMillis, long untilMillis) {
    List<Long> readings = new ArrayList<>();
    String token = "s1_2";
    for (long now = 0; now < 200_000; now += 100) {
      ReloadSchedule disorder = ReloadSchedule.in(token);
      if (disorder.waitMillis(now) == 0) {
        readings.add(now);
        disorder = ReloadSchedule.mendedAt(now);
      }
      if (now < untilMillis && now % gapMillis == 0) disorder = disorder.with(HALL, now);
      token = disorder.onto(token);
    }
    return readings;
  }
}
