package harbor.cli.push;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.EventId;
import org.junit.jupiter.api.Test;

class LateNewsTest {
  private static final News ALARM = new News(EventId.VENUE, EventId.VENUE, true);
  private final LateNews late = new LateNews();

  @Test
  void itWaitsUntilTheServerHasCaughtUp() {
    late.hold(ALARM, 60_000, 0);

    assertThat(late.takeDue(1_000, false)).isEmpty();
    assertThat(late.takeDue(200_000, true)).isEmpty();
    assertThat(late.takeDue(200_001, false)).containsExactly(ALARM);
    assertThat(late.isEmpty()).isTrue();
  }

  @Test
  void butNotForEver() {
    late.hold(ALARM, 3_600_000, 0);

    assertThat(late.takeDue(600_000, true)).containsExactly(ALARM);
  }
}
