package harbor.android;

import android.bluetooth.BluetoothAdapter;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.location.LocationManager;
import android.os.BatteryManager;
import android.os.PowerManager;
import harbor.sync.link.Power;

/** Says when the battery, the screen, Bluetooth or the location switch has changed. */
final class Surroundings extends BroadcastReceiver implements AutoCloseable {
  private static final int LOW_PERCENT = 20;

  private final Context context;
  private final Runnable changed;
  private boolean plugged;
  private boolean drained;

  Surroundings(Context context, Runnable changed) {
    this.context = context;
    this.changed = changed;
    IntentFilter filter = new IntentFilter(Intent.ACTION_BATTERY_CHANGED);
    filter.addAction(PowerManager.ACTION_POWER_SAVE_MODE_CHANGED);
    filter.addAction(Intent.ACTION_SCREEN_ON);
    filter.addAction(Intent.ACTION_SCREEN_OFF);
    filter.addAction(BluetoothAdapter.ACTION_STATE_CHANGED);
    filter.addAction(LocationManager.MODE_CHANGED_ACTION);
    // Only the system may send these. It repeats the battery's last at once.
    context.registerReceiver(this, filter);
  }

  @Override
  public void onReceive(Context unused, Intent intent) {
    if (Intent.ACTION_BATTERY_CHANGED.equals(intent.getAction())) {
      int scale = intent.getIntExtra(BatteryManager.EXTRA_SCALE, 100);
      int level = intent.getIntExtra(BatteryManager.EXTRA_LEVEL, scale);
      plugged = intent.getIntExtra(BatteryManager.EXTRA_PLUGGED, 0) != 0;
      drained = !plugged && level * 100 <= LOW_PERCENT * scale;
    }
    changed.run();
  }

  Power power() {
    if (isBatteryLow()) return Power.BATTERY_LOW;
    if (!isScreenOn(context)) return Power.SCREEN_OFF;
    return plugged ? Power.MAINS : Power.SCREEN_ON;
  }

  static boolean isScreenOn(Context context) {
    return context.getSystemService(PowerManager.class).isInteractive();
  }

  boolean isBatteryLow() {
    return drained || context.getSystemService(PowerManager.class).isPowerSaveMode();
  }

  @Override
  public void close() {
    context.unregisterReceiver(this);
  }
}
