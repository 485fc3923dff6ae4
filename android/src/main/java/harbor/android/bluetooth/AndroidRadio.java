package harbor.android.bluetooth;

import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothManager;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.os.Handler;
import harbor.android.Permissions;
import harbor.android.power.ElapsedTimer;
import harbor.node.link.bluetooth.Radio;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Android's Bluetooth LE. It follows the adapter and the permissions. Nothing outlives the radio's
 * going off, or an exception from the platform: all is closed, and later built anew.
 */
final class AndroidRadio implements Radio {
  /** Nothing announces a permission that was granted in the settings. */
  private static final long LOOK_EVERY_MILLIS = 10_000;

  private record On(Lifetime lifetime, PoweredRadio radio) {}

  private final Context context;
  private final Handler thread;
  private final Runnable stayAwake;
  private final LongConsumer stayAwakeToRetry;
  private final BroadcastReceiver adapterChanges = new AdapterChanges();
  private @Nullable Listener listener;
  private @Nullable On on;
  private boolean hasJustFailed;

  AndroidRadio(Context context, Handler thread, Runnable stayAwake, LongConsumer stayAwakeToRetry) {
    this.stayAwakeToRetry = stayAwakeToRetry;
    this.stayAwake = stayAwake;
    this.context = context;
    this.thread = thread;
  }

  @Override
  public void start(Listener listener) {
    this.listener = listener;
    IntentFilter filter = new IntentFilter(BluetoothAdapter.ACTION_STATE_CHANGED);
    context.registerReceiver(adapterChanges, filter, null, thread);
    thread.post(this::keepLooking);
  }

  /** Follows a change of permissions without delay. */
  void look() {
    if (listener == null) return;
    if (!isUsable()) switchOff();
    else if (on == null && !hasJustFailed) switchOn(listener);
  }

  /** For good. */
  void stop() {
    if (listener == null) return;
    context.unregisterReceiver(adapterChanges);
    switchOff();
    listener = null;
  }

  @Override
  public void advertise(byte[] presence, int intervalMillis) {
    ifOn(radio -> radio.advertise(presence, intervalMillis));
  }

  @Override
  public void scan(Duty duty) {
    ifOn(radio -> radio.scan(duty));
  }

  @Override
  public void broadcast(byte[] frame) {
    ifOn(radio -> radio.broadcast(frame));
  }

  @Override
  public Connection dial(Address address) {
    if (on != null) return on.radio.dial((PoweredRadio.Advertiser) address);
    return Line.dial(
        List.of(), new Lifetime(thread, stayAwake, () -> {}), Objects.requireNonNull(listener));
  }

  private void ifOn(Consumer<PoweredRadio> action) {
    On now = on;
    if (now != null) now.lifetime.post(() -> action.accept(now.radio));
  }

  private boolean isUsable() {
    BluetoothManager manager = context.getSystemService(BluetoothManager.class);
    BluetoothAdapter adapter = manager == null ? null : manager.getAdapter();
    return adapter != null
        && Permissions.areGranted(context, Permissions.forBluetooth())
        && adapter.isEnabled();
  }

  /** It waits for the next regular look, or a lasting failure would use up the scans' quota. */
  private void failed() {
    hasJustFailed = true;
    stayAwakeToRetry.accept(LOOK_EVERY_MILLIS);
    switchOff();
  }

  private void keepLooking() {
    hasJustFailed = false;
    look();
    if (listener != null) ElapsedTimer.after(LOOK_EVERY_MILLIS, thread, this::keepLooking);
  }

  private void switchOn(Listener listener) {
    Lifetime lifetime = new Lifetime(thread, stayAwake, this::failed);
    on = new On(lifetime, new PoweredRadio(context, lifetime, listener));
    ifOn(PoweredRadio::begin);
  }

  private void switchOff() {
    if (on == null) return;
    on.lifetime.end();
    on = null;
    Objects.requireNonNull(listener).switchedOff();
  }

  private final class AdapterChanges extends BroadcastReceiver {
    @Override
    public void onReceive(Context context, Intent intent) {
      // The adapter may be on again by now, but it has forgotten our scan, sets and servers.
      int state = intent.getIntExtra(BluetoothAdapter.EXTRA_STATE, BluetoothAdapter.STATE_OFF);
      if (state == BluetoothAdapter.STATE_ON) look();
      else switchOff();
    }
  }
}
