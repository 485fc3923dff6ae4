package harbor.android.power;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.AlarmManager;
import android.app.Application;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.ContextWrapper;
import android.os.Looper;
import android.os.PowerManager;
import harbor.node.time.Clock;
import harbor.node.time.SuspendedTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.After;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.shadows.ShadowAlarmManager;
import org.robolectric.shadows.ShadowPowerManager;
import org.robolectric.shadows.ShadowSystemClock;

@RunWith(RobolectricTestRunner.class)
public class WakeLocksTest {
  private final Application app = RuntimeEnvironment.getApplication();
  private final WakeLocks locks = new WakeLocks(app);
  private final PowerManager.WakeLock lock = ShadowPowerManager.getLatestWakeLock();

  @After
  public void close() {
    locks.close();
    SuspendedTime.readFrom(() -> 0);
  }

  @Test
  public void nothingIsHeldWhileTheScreenIsOn() {
    locks.setScreenOn(false);
    assertThat(lock.isHeld()).isTrue();

    locks.setScreenOn(true);
    locks.inputArrived();

    assertThat(lock.isHeld()).isFalse();
    assertThat(shadowOf(app.getSystemService(AlarmManager.class)).getScheduledAlarms()).isEmpty();
  }

  @Test
  public void greetedEveryFiveSecondsItSleepsSevenEighthsOfTheTime() {
    locks.setScreenOn(false);
    pass(WakeLocks.AFTER_SCREEN_OFF_MILLIS + 1);

    int awakeMillis = 0;
    for (int millis = 0; millis < 60_000; millis += 10) {
      if (millis % 5_000 == 0) locks.inputArrived();
      pass(10);
      if (lock.isHeld()) awakeMillis += 10;
    }

    assertThat(awakeMillis).isBetween(6_000, 60_000 / 8);
  }

  @Test
  public void withNothingArrivingAnAlarmWakesItAgainAndAgain() {
    ShadowAlarmManager.setAutoSchedule(true);
    locks.setScreenOn(false);

    for (int i = 0; i < 3; i++) {
      pass(WakeLocks.ALARM_EVERY_MILLIS - 1);
      assertThat(lock.isHeld()).isFalse();
      pass(1);
      assertThat(lock.isHeld()).isTrue();
    }
  }

  @Test
  public void theNodesClockCountsTheTimeAsleep() {
    long before = Clock.SYSTEM.steadyMillis();

    ShadowSystemClock.simulateDeepSleep(Duration.ofHours(1));

    assertThat(Clock.SYSTEM.steadyMillis() - before).isGreaterThanOrEqualTo(3_600_000);
  }

  @Test
  public void closingKeepsNoRadioWaitingWhileItCallsTheContext() {
    List<Boolean> heldItsMonitor = new ArrayList<>();
    Context watched =
        new ContextWrapper(app) {
          @Override
          public void unregisterReceiver(BroadcastReceiver receiver) {
            heldItsMonitor.add(Thread.holdsLock(receiver));
            super.unregisterReceiver(receiver);
          }
        };

    new WakeLocks(watched).close();

    assertThat(heldItsMonitor).containsExactly(false);
  }

  private static void pass(long millis) {
    shadowOf(Looper.getMainLooper()).idleFor(Duration.ofMillis(millis));
  }
}
