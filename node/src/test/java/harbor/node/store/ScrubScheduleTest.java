package harbor.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScrubScheduleTest {
  private static final long FIVE_MINUTES = 300_000;

  private long steps;

  /** 20,000 steps are about two million events. */
  @ParameterizedTest
  @CsvSource({"5, 0", "1000, 0", "20000, 0", "20000, 100", "500000, 0"})
  void aServerFinishesARoundInFiveMinutes(long stepsPerRound, long turnMillis) {
    ScrubSchedule schedule = new ScrubSchedule(storeOf(stepsPerRound), true, 0);

    for (long now = 0; now < FIVE_MINUTES; ) now = Math.max(schedule.run(now), now + turnMillis);

    assertThat(steps).isBetween(stepsPerRound, Math.max(300, stepsPerRound * 5 / 4));
  }

  @Test
  void aPhoneNeverWakesForItAndMakesNothingUp() {
    ScrubSchedule schedule = new ScrubSchedule(storeOf(20_000), false, 0);

    for (long now = FIVE_MINUTES; now < FIVE_MINUTES + 10_000; now += 100)
      assertThat(schedule.run(now)).isEqualTo(Long.MAX_VALUE);

    assertThat(steps).isEqualTo(10);
  }

  private Store storeOf(long stepsPerRound) {
    InvocationHandler handler =
        (proxy, method, arguments) -> method.getName().equals("scrub") ? steps++ : stepsPerRound;
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }
}
