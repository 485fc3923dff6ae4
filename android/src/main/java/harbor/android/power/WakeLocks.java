package harbor.android.power;

import android.app.AlarmManager;
import android.app.PendingIntent;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.os.PowerManager;
import android.os.SystemClock;
import harbor.node.time.SuspendedTime;

/**
 * Lets the processor sleep while the screen is off, except for a moment after something has
 * arrived. The node's timers do not run during sleep: those that are due run in that moment.
 */
public final class WakeLocks extends BroadcastReceiver implements AutoCloseable {
  /** Long enough to store and answer what came, and for each link's timer to run once. */
  static final long AFTER_INPUT_MILLIS = 600;

  /** For the last message to leave, and for a connection to take the place of the scan. */
  static final long AFTER_SCREEN_OFF_MILLIS = 30_000;

  /** A phone to which nothing arrives must still dial, and renew its scan. Doze stretches this. */
  static final long ALARM_EVERY_MILLIS = 120_000;

  private static final long AFTER_ALARM_MILLIS = 2_000;

  /** A failure that lasts must not empty the battery, so further tries wait for the alarm. */
  private static final int RETRIES_AWAKE_MAX = 3;

  private static final long FAILURES_FORGOTTEN_MILLIS = 1_800_000;
  private static final String ALARM = "chat.harbor.WAKE";

  private final Context context;
  private final PowerManager.WakeLock lock;
  private final PendingIntent alarm;
  private boolean screenOn = true;
  private boolean closed;
  private long heldUntilMillis;
  private int failures;
  private long failedAtMillis;

  /** Make it before any node, whose clock would otherwise leap by all the sleep since the boot. */
  public WakeLocks(Context context) {
    this.context = context;
    SuspendedTime.readFrom(() -> SystemClock.elapsedRealtime() - SystemClock.uptimeMillis());
    lock =
        context
            .getSystemService(PowerManager.class)
            .newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "harbor:node");
    lock.setReferenceCounted(false);
    Intent wake = new Intent(ALARM).setPackage(context.getPackageName());
    alarm = PendingIntent.getBroadcast(context, 0, wake, PendingIntent.FLAG_IMMUTABLE);
    // A permission that only this app holds keeps others from waking it.
    context.registerReceiver(
        this, new IntentFilter(ALARM), ALARM, null, Context.RECEIVER_NOT_EXPORTED);
  }

  public synchronized void setScreenOn(boolean on) {
    if (closed || on == screenOn) return;
    screenOn = on;
    if (on) {
      letGo();
    } else {
      hold(AFTER_SCREEN_OFF_MILLIS);
      setAlarm();
    }
  }

  /** From any thread. */
  public void inputArrived() {
    hold(AFTER_INPUT_MILLIS);
  }

  /** For a task that must run after this delay, even if nothing else arrives. From any thread. */
  public void stayAwakeFor(long delayMillis) {
    hold(delayMillis + AFTER_INPUT_MILLIS);
  }

  /** As {@link #stayAwakeFor}, for another try at something that has failed. */
  public synchronized void stayAwakeToRetry(long delayMillis) {
    long now = SystemClock.elapsedRealtime();
    if (now - failedAtMillis > FAILURES_FORGOTTEN_MILLIS) failures = 0;
    failedAtMillis = now;
    if (failures++ < RETRIES_AWAKE_MAX) stayAwakeFor(delayMillis + AFTER_ALARM_MILLIS);
  }

  @Override
  public synchronized void onReceive(Context unused, Intent intent) {
    if (screenOn || closed) return;
    hold(AFTER_ALARM_MILLIS);
    setAlarm();
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      letGo();
    }
    // Outside the monitor: the context may wait for a thread that is about to report input.
    context.unregisterReceiver(this);
  }

  /** Each acquisition is a call to another process, so a burst of frames makes only a few. */
  private synchronized void hold(long millis) {
    long now = SystemClock.elapsedRealtime();
    if (screenOn || closed || heldUntilMillis >= now + millis - AFTER_INPUT_MILLIS / 2) return;
    heldUntilMillis = now + millis;
    lock.acquire(millis);
  }

  private void setAlarm() {
    long due = SystemClock.elapsedRealtime() + ALARM_EVERY_MILLIS;
    alarms().setAndAllowWhileIdle(AlarmManager.ELAPSED_REALTIME_WAKEUP, due, alarm);
  }

  private void letGo() {
    alarms().cancel(alarm);
    heldUntilMillis = 0;
    lock.release();
  }

  private AlarmManager alarms() {
    return context.getSystemService(AlarmManager.class);
  }
}
