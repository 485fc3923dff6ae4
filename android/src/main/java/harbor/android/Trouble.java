package harbor.android;

import android.app.NotificationManager;
import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothManager;
import android.content.Context;
import android.os.PowerManager;
import android.provider.Settings;
import java.util.ArrayList;
import java.util.List;

/** What holds a running node back, and that its owner can mend. The gravest comes first. */
public enum Trouble {
  STORAGE_FULL(R.string.storage_full, R.string.free_space),
  BACKGROUND_REFUSED(R.string.background_refused, R.string.allow),
  BLUETOOTH_REFUSED(R.string.bluetooth_refused, R.string.allow),
  BLUETOOTH_OFF(R.string.bluetooth_off, R.string.turn_on),
  LOCATION_OFF(R.string.location_off, R.string.turn_on),
  WIFI_PORT_TAKEN(R.string.wifi_port_taken, R.string.try_again),
  NOTIFICATIONS_OFF(R.string.notifications_off, R.string.turn_on),
  BATTERY_OPTIMISED(R.string.battery_optimised, R.string.allow),
  WIFI_WITHOUT_INTERNET(R.string.wifi_without_internet, R.string.wifi_settings);

  public final int text;
  public final int mend;

  Trouble(int text, int mend) {
    this.text = text;
    this.mend = mend;
  }

  /** Nothing is wrong yet, so it is shown in the app and not in the notification. */
  public boolean isAdvice() {
    return this == BATTERY_OPTIMISED || this == WIFI_WITHOUT_INTERNET;
  }

  public static List<Trouble> find(Context context, NodeState.Pulse pulse) {
    List<Trouble> found = new ArrayList<>();
    if (pulse.storageFull()) found.add(STORAGE_FULL);
    if (HarborApp.of(context).isForegroundRefused()) found.add(BACKGROUND_REFUSED);
    BluetoothManager manager = context.getSystemService(BluetoothManager.class);
    BluetoothAdapter adapter = manager == null ? null : manager.getAdapter();
    if (adapter != null) {
      if (!Permissions.areGranted(context, Permissions.forBluetooth()))
        found.add(BLUETOOTH_REFUSED);
      else if (!adapter.isEnabled()) found.add(BLUETOOTH_OFF);
      else if (Permissions.scansNeedLocation() && isLocationOff(context)) found.add(LOCATION_OFF);
    }
    if (pulse.wifiPortTaken()) found.add(WIFI_PORT_TAKEN);
    if (!context.getSystemService(NotificationManager.class).areNotificationsEnabled())
      found.add(NOTIFICATIONS_OFF);
    PowerManager power = context.getSystemService(PowerManager.class);
    if (!power.isIgnoringBatteryOptimizations(context.getPackageName()))
      found.add(BATTERY_OPTIMISED);
    if (pulse.wifiLacksInternet()) found.add(WIFI_WITHOUT_INTERNET);
    return found;
  }

  @SuppressWarnings("deprecation") // Its successor came with API 28.
  private static boolean isLocationOff(Context context) {
    int off = Settings.Secure.LOCATION_MODE_OFF;
    return Settings.Secure.getInt(context.getContentResolver(), Settings.Secure.LOCATION_MODE, off)
        == off;
  }
}
