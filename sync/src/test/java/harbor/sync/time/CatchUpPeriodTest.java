package harbor.sync.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpPeriodTest {
  private final Timers timers = new Timers(0);
  private final CatchUpPeriod catchUpPeriod = new CatchUpPeriod(timers);
  private final List<Long> trickleSeconds = new ArrayList<>();

  @Test
  void aTrickleIsNoticedAtDoublingAges() {
    pass(200, 5, () -> catchUpPeriod.boreFruit(1));

    assertThat(trickleSeconds).containsExactly(15L, 30L, 60L, 120L);
  }

  @Test
  void oneRadiosPaceIsNoTrickle() {
    pass(200, 40, () -> catchUpPeriod.boreFruit(1));

    assertThat(trickleSeconds).isEmpty();
  }

  private void pass(int seconds, int perSecond, Runnable event) {
    for (int second = 0; second < seconds; second++) {
      catchUpPeriod.claimed();
      for (int i = 0; i < perSecond; i++) event.run();
      timers.moveTo(timers.now() + 1_000);
      if (catchUpPeriod.noticesTrickle()) trickleSeconds.add(timers.now() / 1_000);
    }
  }
}
