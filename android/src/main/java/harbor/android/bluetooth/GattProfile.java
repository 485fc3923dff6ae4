package harbor.android.bluetooth;

import static android.bluetooth.BluetoothGattCharacteristic.PERMISSION_WRITE;
import static android.bluetooth.BluetoothGattCharacteristic.PROPERTY_NOTIFY;
import static android.bluetooth.BluetoothGattCharacteristic.PROPERTY_WRITE;
import static android.bluetooth.BluetoothGattCharacteristic.PROPERTY_WRITE_NO_RESPONSE;

import android.bluetooth.BluetoothGattCharacteristic;
import android.bluetooth.BluetoothGattDescriptor;
import android.bluetooth.BluetoothGattService;
import harbor.node.link.bluetooth.AirFormat;
import java.util.UUID;

/**
 * The GATT service that {@link AirFormat} describes.
 *
 * <p>Both ends use the calls that Android 13 deprecated, which every version has. Those keep a
 * value in the characteristic, so each direction needs its own.
 */
final class GattProfile {
  static final UUID SUBSCRIPTION = UUID.fromString("00002902-0000-1000-8000-00805f9b34fb");
  static final int MTU_MAX = 517;

  private GattProfile() {}

  /** No permission asks for encryption, so nobody is asked to pair. */
  static BluetoothGattService service() {
    var service =
        new BluetoothGattService(AirFormat.GATT_SERVICE, BluetoothGattService.SERVICE_TYPE_PRIMARY);
    service.addCharacteristic(
        new BluetoothGattCharacteristic(
            AirFormat.GATT_FROM_CALLER,
            PROPERTY_WRITE | PROPERTY_WRITE_NO_RESPONSE,
            PERMISSION_WRITE));
    var toCaller = new BluetoothGattCharacteristic(AirFormat.GATT_TO_CALLER, PROPERTY_NOTIFY, 0);
    toCaller.addDescriptor(
        new BluetoothGattDescriptor(SUBSCRIPTION, BluetoothGattDescriptor.PERMISSION_WRITE));
    service.addCharacteristic(toCaller);
    return service;
  }
}
