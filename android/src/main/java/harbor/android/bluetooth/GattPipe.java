package harbor.android.bluetooth;

import static android.bluetooth.BluetoothGatt.GATT_SUCCESS;

import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothGatt;
import android.bluetooth.BluetoothGattCallback;
import android.bluetooth.BluetoothGattCharacteristic;
import android.bluetooth.BluetoothGattDescriptor;
import android.bluetooth.BluetoothGattService;
import android.bluetooth.BluetoothProfile;
import android.content.Context;
import android.util.Log;
import harbor.node.link.bluetooth.AirFormat;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The caller's end of a connection over {@link GattProfile}. Android takes one operation at a time,
 * so each step begins when the last has been reported.
 */
@SuppressWarnings("deprecation")
final class GattPipe implements Pipe {
  private enum Step {
    CONNECT,
    AGREE_MTU,
    DISCOVER,
    SUBSCRIBE,
    CLOSED
  }

  private final Context context;
  private final BluetoothDevice device;
  private final Lifetime lifetime;
  private @Nullable Events events;
  private @Nullable BluetoothGatt gatt;
  private @Nullable BluetoothGattCharacteristic outgoing;
  private Step step = Step.CONNECT;
  private int mtu = AirFormat.GATT_MTU_MIN;

  GattPipe(Context context, BluetoothDevice device, Lifetime lifetime) {
    this.context = context;
    this.device = device;
    this.lifetime = lifetime;
  }

  @Override
  public void begin(Events events) {
    this.events = events;
    gatt = device.connectGatt(context, false, new Reports(events), BluetoothDevice.TRANSPORT_LE);
    if (gatt == null) events.ended();
  }

  @Override
  public int writeMax() {
    return AirFormat.gattWriteMax(mtu);
  }

  @Override
  public void write(byte[] bytes) {
    if (gatt == null || outgoing == null) return;
    outgoing.setValue(bytes);
    if (!gatt.writeCharacteristic(outgoing)) Objects.requireNonNull(events).ended();
  }

  /** The whole phone has about 30 clients, and only closing gives one back. */
  @Override
  public void close() {
    step = Step.CLOSED;
    if (gatt == null) return;
    Lifetime.closeQuietly(gatt::disconnect);
    gatt.close();
  }

  @Override
  public String toString() {
    return "GATT, as caller, MTU " + mtu;
  }

  private boolean subscribe(BluetoothGatt gatt) {
    BluetoothGattService service = gatt.getService(AirFormat.GATT_SERVICE);
    if (service == null) return false;
    outgoing = service.getCharacteristic(AirFormat.GATT_FROM_CALLER);
    BluetoothGattCharacteristic incoming = service.getCharacteristic(AirFormat.GATT_TO_CALLER);
    if (outgoing == null || incoming == null) return false;
    outgoing.setWriteType(BluetoothGattCharacteristic.WRITE_TYPE_NO_RESPONSE);
    BluetoothGattDescriptor subscription = incoming.getDescriptor(GattProfile.SUBSCRIPTION);
    return subscription != null
        && gatt.setCharacteristicNotification(incoming, true)
        && subscription.setValue(BluetoothGattDescriptor.ENABLE_NOTIFICATION_VALUE)
        && gatt.writeDescriptor(subscription);
  }

  /** Called on Binder's threads, one report at a time. */
  private final class Reports extends BluetoothGattCallback {
    private final Events events;

    Reports(Events events) {
      this.events = events;
    }

    @Override
    public void onConnectionStateChange(BluetoothGatt gatt, int status, int state) {
      if (status == GATT_SUCCESS && state == BluetoothProfile.STATE_CONNECTED) {
        advance(Step.CONNECT, Step.AGREE_MTU, () -> gatt.requestMtu(GattProfile.MTU_MAX));
      } else if (status != GATT_SUCCESS || state == BluetoothProfile.STATE_DISCONNECTED) {
        Log.d(Lifetime.TAG, "GATT ended: status " + status);
        events.ended();
      }
    }

    /** It also comes unasked, when the other end or another app negotiates. */
    @Override
    public void onMtuChanged(BluetoothGatt gatt, int agreed, int status) {
      if (status == GATT_SUCCESS) lifetime.post(() -> mtu = agreed);
      advance(Step.AGREE_MTU, Step.DISCOVER, gatt::discoverServices);
    }

    @Override
    public void onServicesDiscovered(BluetoothGatt gatt, int status) {
      advance(Step.DISCOVER, Step.SUBSCRIBE, () -> status == GATT_SUCCESS && subscribe(gatt));
    }

    @Override
    public void onDescriptorWrite(BluetoothGatt gatt, BluetoothGattDescriptor which, int status) {
      if (status == GATT_SUCCESS) events.opened();
      else events.ended();
    }

    @Override
    public void onCharacteristicWrite(
        BluetoothGatt gatt, BluetoothGattCharacteristic which, int status) {
      if (status == GATT_SUCCESS) events.written();
      else events.ended();
    }

    @Override
    public void onCharacteristicChanged(BluetoothGatt gatt, BluetoothGattCharacteristic which) {
      // Taken here and now: the next notification replaces it.
      byte[] bytes = which.getValue();
      if (bytes == null || bytes.length == 0) events.ended();
      else events.received(bytes);
    }

    private void advance(Step from, Step to, BooleanSupplier operation) {
      lifetime.post(
          () -> {
            if (step != from) return;
            step = to;
            if (!operation.getAsBoolean()) events.ended();
          });
    }
  }
}
