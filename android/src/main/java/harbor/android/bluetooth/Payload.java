package harbor.android.bluetooth;

import android.bluetooth.le.AdvertiseData;
import android.bluetooth.le.ScanFilter;
import android.bluetooth.le.ScanRecord;
import android.os.ParcelUuid;
import harbor.node.link.bluetooth.AirFormat;
import org.jspecify.annotations.Nullable;

/** {@link AirFormat}'s advertisements, in Android's classes. */
final class Payload {
  private Payload() {}

  static AdvertiseData presence(int psm, byte[] presence) {
    return new AdvertiseData.Builder()
        .addServiceUuid(new ParcelUuid(AirFormat.ADVERTISED_SERVICE))
        .addManufacturerData(AirFormat.COMPANY, AirFormat.encodePresence(psm, presence))
        .build();
  }

  static AdvertiseData broadcast(byte[] frame) {
    return new AdvertiseData.Builder()
        .addManufacturerData(AirFormat.COMPANY, AirFormat.encodeBroadcast(frame))
        .build();
  }

  static ScanFilter filter(AirFormat.Kind kind) {
    return new ScanFilter.Builder()
        .setManufacturerData(AirFormat.COMPANY, kind.prefix(), new byte[] {-1, -1})
        .build();
  }

  static byte @Nullable [] manufacturerData(@Nullable ScanRecord record) {
    return record == null ? null : record.getManufacturerSpecificData(AirFormat.COMPANY);
  }
}
