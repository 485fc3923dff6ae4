package harbor.android.bluetooth;

import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothDevice;
import android.bluetooth.le.AdvertisingSetParameters;
import android.bluetooth.le.BluetoothLeAdvertiser;
import harbor.node.link.bluetooth.AirFormat;
import harbor.node.link.bluetooth.Radio;

/** Shows each frame in an extended advertisement for one interval, and is silent in between. */
final class Broadcasts {
  /**
   * Android's shortest interval is 100 ms, but it lets the controller choose up to 131, to which
   * the controller adds up to 10 at random. A frame that is shown for less may never be sent.
   */
  private static final long SHOWN_MILLIS = 145;

  private static final long GIVE_UP_MILLIS = 2_000;

  private final Lifetime lifetime;
  private final Radio.Listener listener;
  private final Advertisement advertisement;
  private long begun;
  private long finished;

  Broadcasts(Lifetime lifetime, BluetoothLeAdvertiser advertiser, Radio.Listener listener) {
    this.lifetime = lifetime;
    this.listener = listener;
    AdvertisingSetParameters parameters =
        new AdvertisingSetParameters.Builder()
            .setLegacyMode(false)
            .setPrimaryPhy(BluetoothDevice.PHY_LE_1M)
            // Not every phone that hears extended advertising has the faster PHY.
            .setSecondaryPhy(BluetoothDevice.PHY_LE_1M)
            .setInterval(AdvertisingSetParameters.INTERVAL_MIN)
            .setTxPowerLevel(AdvertisingSetParameters.TX_POWER_HIGH)
            .build();
    this.advertisement =
        new Advertisement(lifetime, advertiser, parameters, () -> finishAfter(SHOWN_MILLIS));
  }

  static boolean arePossible(BluetoothAdapter adapter) {
    return adapter.isLeExtendedAdvertisingSupported()
        && adapter.getLeMaximumAdvertisingDataLength()
            >= AirFormat.BROADCAST_OVERHEAD_BYTES + Radio.BROADCAST_MAX;
  }

  void send(byte[] frame) {
    begun++;
    advertisement.show(Payload.broadcast(frame));
    finishAfter(GIVE_UP_MILLIS);
  }

  private void finishAfter(long delayMillis) {
    long frame = begun;
    lifetime.after(delayMillis, () -> finish(frame));
  }

  private void finish(long frame) {
    if (frame <= finished) return;
    finished = frame;
    listener.broadcastDone();
    // Behind the next frame, if the listener has just given one.
    lifetime.post(
        () -> {
          if (begun == finished) advertisement.hide();
        });
  }
}
