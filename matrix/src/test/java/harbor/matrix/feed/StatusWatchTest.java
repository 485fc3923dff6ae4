package harbor.matrix.feed;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Status;
import harbor.room.identity.Role;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusWatchTest {
  private final StatusWatch watch = new StatusWatch(status(0, 0));

  @Test
  void aCatchUpIsAnnouncedAtOnceAndThenOnceASecond() {
    IntStream announcedAt =
        IntStream.range(0, 3_000).filter(millis -> watch.see(status(3_000 - millis, 0), millis));

    assertThat(announcedAt).containsExactly(0, 1_000, 2_000);
  }

  @Test
  void aChangeThatWasHeldBackIsAnnouncedEvenIfItWasUndone() {
    watch.see(status(1, 0), 0);
    watch.see(status(2, 0), 100);
    watch.see(status(1, 0), 200);

    assertThat(watch.see(status(1, 0), 1_000)).isTrue();
    assertThat(watch.see(status(1, 0), 2_000)).isFalse();
  }

  @Test
  void moreEventsHeldWakeNobody() {
    assertThat(watch.see(status(0, 9), 0)).isFalse();
  }

  private static Status status(int missing, int held) {
    return new Status(Role.ATTENDEE, 1, false, false, false, true, missing, false, held, false);
  }
}
