package harbor.matrix.feed.stock;

import static harbor.matrix.feed.ReloadSchedule.PERIOD_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.feed.ReloadSchedule;
import harbor.room.event.EventId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ScrollRacesTest {
  private static final EventId ROOM = EventId.parse("ab".repeat(EventId.BYTES));
  private static final long HOUR_MILLIS = 3_600_000;

  private final ScrollRaces races = new ScrollRaces();

  @BeforeEach
  void twoClientsSync() {
    races.noteSync("ana", ReloadSchedule.NONE, 0);
    races.noteSync("ben", ReloadSchedule.NONE, 0);
  }

  @Test
  void aReadingThatMayHaveOvertakenAPageIsRepeatedOnce() {
    races.notePage("ana", ROOM, "old", 0);
    races.noteReading("ana", ROOM, "end", 1_000);

    assertThat(races.due("ana", 2_000)).isEmpty();
    assertThat(races.waitMillis("ana", 1_000)).isBetween(1L, PERIOD_MILLIS);
    assertThat(repeatsAt(1_000 + PERIOD_MILLIS)).isTrue();
    assertThat(repeatsAt(HOUR_MILLIS)).isFalse();
  }

  @Test
  void soIsOneThatARequestForAPageHasCrossed() {
    races.noteReading("ana", ROOM, "end", 0);
    races.notePage("ana", ROOM, "old", 50);

    assertThat(repeatsAt(PERIOD_MILLIS)).isTrue();
  }

  @Test
  void aClientThatScrollsFromTheReadingHasComeToNoHarm() {
    races.notePage("ana", ROOM, "old", 0);
    races.noteReading("ana", ROOM, "end", 1_000);
    races.notePage("ana", ROOM, "end", 2_000);
    races.notePage("ana", ROOM, "older", 3_000);

    assertThat(repeatsAt(HOUR_MILLIS)).isFalse();
  }

  @Test
  void thatSaysNothingOfAnotherClient() {
    races.notePage("ana", ROOM, "old", 0);
    races.noteReading("ana", ROOM, "end", 1_000);
    races.noteReading("ben", ROOM, "end", 1_000);
    races.notePage("ben", ROOM, "end", 2_000);

    assertThat(repeatsAt(HOUR_MILLIS)).isTrue();
  }

  @Test
  void aPageFromLongBeforeHasArrived() {
    races.notePage("ana", ROOM, "old", 0);
    races.noteReading("ana", ROOM, "end", ScrollRaces.PAGE_MILLIS_MAX);

    assertThat(repeatsAt(HOUR_MILLIS)).isFalse();
  }

  @Test
  void theRepeatWaitsUntilTheReaderHasStopped() {
    races.noteReading("ana", ROOM, "end", 0);
    races.notePage("ana", ROOM, "old", PERIOD_MILLIS);

    assertThat(races.waitMillis("ana", PERIOD_MILLIS)).isEqualTo(ScrollRaces.QUIET_MILLIS);
  }

  @Test
  void aBotThatHeedsNoReadingIsLeftInPeace() {
    races.noteReading("ana", ROOM, "end", 0);
    int repeats = 0;
    for (int hour = 1; hour < 10; hour++) {
      races.notePage("ana", ROOM, "its own", hour * HOUR_MILLIS);
      if (repeatsAt(hour * HOUR_MILLIS + PERIOD_MILLIS)) repeats++;
    }

    assertThat(repeats).isEqualTo(ScrollRaces.REPEATS_MAX);
  }

  /** As Ana's next two syncs do. */
  private boolean repeatsAt(long nowMillis) {
    if (races.due("ana", nowMillis).isEmpty()) return false;
    races.noteSync("ana", ReloadSchedule.NONE.with(ROOM, nowMillis), nowMillis);
    races.noteReading("ana", ROOM, "end", nowMillis);
    return true;
  }
}
