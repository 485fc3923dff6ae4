package harbor.android.bluetooth;

import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothGatt;
import android.bluetooth.BluetoothGattCharacteristic;
import android.bluetooth.BluetoothGattDescriptor;
import android.bluetooth.BluetoothGattServer;
import android.bluetooth.BluetoothGattServerCallback;
import android.bluetooth.BluetoothGattService;
import android.bluetooth.BluetoothManager;
import android.bluetooth.BluetoothProfile;
import android.content.Context;
import android.util.Log;
import harbor.node.link.bluetooth.AirFormat;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Offers {@link GattProfile}. A server hears of every connection that the phone has, a watch's and
 * its own dials too, so only one who subscribes is a caller.
 */
final class GattServer extends BluetoothGattServerCallback {
  private final Lifetime lifetime;
  private final Consumer<Pipe> onCaller;
  private final BluetoothGattService service = GattProfile.service();
  private final Map<String, Integer> mtus = new HashMap<>();
  private final Map<String, GattCaller> callers = new HashMap<>();
  private @Nullable BluetoothGattServer server;

  private GattServer(Lifetime lifetime, Consumer<Pipe> onCaller) {
    this.lifetime = lifetime;
    this.onCaller = onCaller;
  }

  static void listen(
      Lifetime lifetime, Context context, BluetoothManager manager, Consumer<Pipe> onCaller) {
    GattServer reports = new GattServer(lifetime, onCaller);
    BluetoothGattServer server = manager.openGattServer(context, reports);
    reports.server = server;
    if (server != null) lifetime.hold(server::close);
    if (server == null || !server.addService(reports.service))
      Log.i(Lifetime.TAG, "Cannot listen for GATT");
  }

  @Override
  public void onConnectionStateChange(BluetoothDevice device, int status, int state) {
    if (state != BluetoothProfile.STATE_DISCONNECTED) return;
    lifetime.post(
        () -> {
          mtus.remove(device.getAddress());
          forget(device);
        });
  }

  @Override
  public void onMtuChanged(BluetoothDevice device, int mtu) {
    lifetime.post(() -> mtus.put(device.getAddress(), mtu));
  }

  @Override
  public void onDescriptorWriteRequest(
      BluetoothDevice device,
      int request,
      BluetoothGattDescriptor descriptor,
      boolean prepared,
      boolean responseNeeded,
      int offset,
      byte[] value) {
    if (responseNeeded) respond(device, request, !prepared);
    if (prepared) return;
    lifetime.post(
        () -> {
          // A second subscription is a new dial over a link that had not yet gone down.
          forget(device);
          if (Arrays.equals(value, BluetoothGattDescriptor.ENABLE_NOTIFICATION_VALUE))
            admit(device);
        });
  }

  @Override
  public void onCharacteristicWriteRequest(
      BluetoothDevice device,
      int request,
      BluetoothGattCharacteristic characteristic,
      boolean prepared,
      boolean responseNeeded,
      int offset,
      byte @Nullable [] value) {
    if (responseNeeded) respond(device, request, !prepared);
    if (!prepared && value != null) tell(device, caller -> caller.wrote(value));
  }

  @Override
  public void onNotificationSent(BluetoothDevice device, int status) {
    tell(device, caller -> caller.notified(status == BluetoothGatt.GATT_SUCCESS));
  }

  private void admit(BluetoothDevice device) {
    if (server == null) return;
    GattCaller caller =
        new GattCaller(
            server,
            service.getCharacteristic(AirFormat.GATT_TO_CALLER),
            device,
            mtus.getOrDefault(device.getAddress(), AirFormat.GATT_MTU_MIN));
    callers.put(device.getAddress(), caller);
    onCaller.accept(caller);
  }

  private void forget(BluetoothDevice device) {
    GattCaller caller = callers.remove(device.getAddress());
    if (caller != null) caller.left();
  }

  private void tell(BluetoothDevice device, Consumer<GattCaller> news) {
    lifetime.post(
        () -> {
          GattCaller caller = callers.get(device.getAddress());
          if (caller != null) news.accept(caller);
        });
  }

  private void respond(BluetoothDevice device, int request, boolean granted) {
    int status = granted ? BluetoothGatt.GATT_SUCCESS : BluetoothGatt.GATT_REQUEST_NOT_SUPPORTED;
    lifetime.post(
        () -> {
          if (server != null) server.sendResponse(device, request, status, 0, new byte[0]);
        });
  }
}
