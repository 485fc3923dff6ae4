package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SlotSchedulerTest {
  private final Timers timers = new Timers(0);
  private long cycleMillis = 10_000;
  private final OwnTalk talk =
      new OwnTalk(new SlotScheduler(timers, new Random(1), () -> cycleMillis), timers);
  private final List<Integer> sent = new ArrayList<>();

  @Test
  void aNodeWithMuchToSaySendsOneEventInEachCycle() {
    queue(200);
    pass(1_000_000);
    assertThat(sent).hasSizeBetween(90, 110).isSorted();
  }

  @Test
  void thoseWhoWaitGoAsSoonAsTheOverloadEnds() {
    cycleMillis = 24_000;
    queue(20);
    pass(1_000);
    cycleMillis = 0;
    pass(500);
    assertThat(sent).hasSize(20);
  }

  @Test
  void aLostEventGoesAheadOfThoseThatNeedIt() {
    queue(5);
    talk.addUrgent(() -> sent.add(-1));
    pass(100_000);
    assertThat(sent).containsExactly(-1, 0, 1, 2, 3, 4);
  }

  private void queue(int count) {
    for (int i = 0; i < count; i++) {
      int number = i;
      talk.add(() -> sent.add(number));
    }
  }

  private void pass(long millis) {
    long end = timers.now() + millis;
    for (long next = timers.ring(); next <= end; next = timers.ring()) timers.moveTo(next);
    timers.moveTo(end);
  }
}
