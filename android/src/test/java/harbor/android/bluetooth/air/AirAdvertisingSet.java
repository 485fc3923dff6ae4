package harbor.android.bluetooth.air;

import android.bluetooth.BluetoothUuid;
import android.bluetooth.le.AdvertiseData;
import android.bluetooth.le.AdvertisingSet;
import android.bluetooth.le.AdvertisingSetCallback;
import android.bluetooth.le.AdvertisingSetParameters;
import android.bluetooth.le.ScanRecord;
import android.bluetooth.le.ScanResult;
import android.os.ParcelUuid;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.annotation.RealObject;

@Implements(AdvertisingSet.class)
@SuppressWarnings("NullAway.Init")
public class AirAdvertisingSet extends Part {
  AdvertisingSetParameters parameters;
  AdvertisingSetCallback callback;
  boolean enabled;

  @RealObject private AdvertisingSet real;
  byte[] packet;
  private boolean busy;

  void start(
      AdvertisingSetParameters parameters, AdvertiseData data, AdvertisingSetCallback callback) {
    this.parameters = parameters;
    this.callback = callback;
    packet = encode(data);
    enabled = true;
    owner.sets.add(this);
    owner.setsStarted++;
    operate(() -> callback.onAdvertisingSetStarted(real, 0, 0));
    air().after(20, this::transmit);
  }

  @Implementation
  protected void setAdvertisingData(AdvertiseData data) {
    operate(
        () -> {
          packet = encode(data);
          if (owner.reportsAdvertisingData) callback.onAdvertisingDataSet(real, 0);
        });
  }

  @Implementation
  protected void enableAdvertising(boolean enable, int duration, int eventsMax) {
    operate(
        () -> {
          enabled = enable;
          callback.onAdvertisingEnabled(real, enable, 0);
        });
  }

  @Implementation
  protected void setAdvertisingParameters(AdvertisingSetParameters next) {
    if (enabled) air().broken("new parameters for a set that is on");
    operate(
        () -> {
          parameters = next;
          callback.onAdvertisingParametersUpdated(real, 0, 0);
        });
  }

  private void operate(Runnable outcome) {
    synchronized (air()) {
      owner.checkPermission();
      if (busy) air().broken("two operations on one advertising set");
      busy = true;
      air()
          .after(
              5,
              () -> {
                busy = false;
                outcome.run();
              });
    }
  }

  private void transmit() {
    if (!owner.sets.contains(this)) return;
    // Android lets the controller choose up to 50 slots more, and it may add 10 ms at random.
    air().after((parameters.getInterval() + 50) * 625L / 1000 + 10, this::transmit);
    if (!enabled) return;
    for (Chip other : air().chips) {
      if (other == owner || !(parameters.isLegacy() || other.extendedAdvertising)) continue;
      int type = (parameters.isLegacy() ? 0x10 : 0) | (parameters.isConnectable() ? 1 : 0);
      ScanRecord record = ScanRecord.parseFromBytes(packet);
      var result = new ScanResult(other.device(owner), type, 1, 0, 0xff, 127, -60, 0, record, 0);
      other.scans.forEach(scan -> scan.offer(result));
      if (!parameters.isLegacy()) air().carried(Air.Way.ADVERTISING, packet.length);
    }
  }

  private byte[] encode(AdvertiseData data) {
    ByteBuffer out = ByteBuffer.allocate(2_000).order(ByteOrder.LITTLE_ENDIAN);
    if (parameters.isConnectable()) out.put(new byte[] {2, 1, 2});
    for (ParcelUuid service : data.getServiceUuids()) {
      byte[] uuid = BluetoothUuid.uuidToBytes(service);
      int type = uuid.length == 2 ? 3 : uuid.length == 4 ? 5 : 7;
      out.put((byte) (1 + uuid.length)).put((byte) type).put(uuid);
    }
    byte[] bytes = data.getManufacturerSpecificData().valueAt(0);
    out.put((byte) (3 + bytes.length)).put((byte) 0xff);
    out.putShort((short) data.getManufacturerSpecificData().keyAt(0)).put(bytes);
    if (out.position() > (parameters.isLegacy() ? 31 : 251)) air().broken("advertisement too long");
    return Arrays.copyOf(out.array(), out.position());
  }
}
