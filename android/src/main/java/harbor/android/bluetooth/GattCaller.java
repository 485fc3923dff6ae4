package harbor.android.bluetooth;

import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothGattCharacteristic;
import android.bluetooth.BluetoothGattServer;
import harbor.node.link.bluetooth.AirFormat;
import org.jspecify.annotations.Nullable;

/** The {@link GattServer}'s end of one connection. */
@SuppressWarnings("deprecation")
final class GattCaller implements Pipe {
  private final BluetoothGattServer server;
  private final BluetoothGattCharacteristic outgoing;
  private final BluetoothDevice device;
  private final int mtu;
  private @Nullable Events events;
  private boolean notifying;
  private boolean closed;
  private boolean gone;

  GattCaller(
      BluetoothGattServer server,
      BluetoothGattCharacteristic outgoing,
      BluetoothDevice device,
      int mtu) {
    this.server = server;
    this.outgoing = outgoing;
    this.device = device;
    this.mtu = mtu;
  }

  @Override
  public void begin(Events events) {
    this.events = events;
    events.opened();
  }

  @Override
  public int writeMax() {
    return AirFormat.gattWriteMax(mtu);
  }

  @Override
  public void write(byte[] bytes) {
    if (gone) return;
    outgoing.setValue(bytes);
    notifying = server.notifyCharacteristicChanged(device, outgoing, false);
    if (!notifying && events != null) events.ended();
  }

  @Override
  public void close() {
    closed = true;
    if (!notifying) dismiss();
  }

  @Override
  public String toString() {
    return "GATT, as server, MTU " + mtu;
  }

  void wrote(byte[] bytes) {
    if (events != null) events.received(bytes);
  }

  void notified(boolean sent) {
    notifying = false;
    if (closed) dismiss();
    else if (events != null && sent) events.written();
    else if (events != null) events.ended();
  }

  void left() {
    gone = true;
    if (events != null) events.ended();
  }

  /** On many phones {@code cancelConnection} does nothing, so the caller is asked to hang up. */
  private void dismiss() {
    if (gone) return;
    write(new byte[0]);
    gone = true;
    server.cancelConnection(device);
  }
}
