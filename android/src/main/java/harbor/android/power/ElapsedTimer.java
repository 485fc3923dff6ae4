package harbor.android.power;

import android.os.Handler;
import android.os.SystemClock;

/**
 * Delays that count the time asleep, which {@link Handler#postDelayed} does not. A task that came
 * due during a sleep runs in the first moment that the processor is awake.
 */
public final class ElapsedTimer {
  /** Less than the shortest time for which {@link WakeLocks} keeps the processor awake. */
  private static final long STEP_MILLIS = WakeLocks.AFTER_INPUT_MILLIS / 2;

  private ElapsedTimer() {}

  public static void after(long delayMillis, Handler thread, Runnable task) {
    if (delayMillis <= STEP_MILLIS) {
      thread.postDelayed(task, delayMillis);
      return;
    }
    long due = SystemClock.elapsedRealtime() + delayMillis;
    thread.postDelayed(
        () -> after(Math.max(0, due - SystemClock.elapsedRealtime()), thread, task), STEP_MILLIS);
  }
}
