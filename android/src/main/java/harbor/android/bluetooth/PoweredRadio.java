package harbor.android.bluetooth;

import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothManager;
import android.bluetooth.le.AdvertisingSetParameters;
import android.bluetooth.le.BluetoothLeAdvertiser;
import android.bluetooth.le.BluetoothLeScanner;
import android.bluetooth.le.ScanResult;
import android.content.Context;
import android.os.Build;
import harbor.node.link.bluetooth.AirFormat;
import harbor.node.link.bluetooth.Radio;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The radio's parts for one {@link Lifetime}. A phone that cannot advertise can still dial. */
final class PoweredRadio {
  /**
   * @param device as the scan gave it, which knows its type of address
   * @param channel for L2CAP, or 0
   */
  record Advertiser(BluetoothDevice device, int channel) implements Radio.Address {}

  /** The unit of an advertising interval. */
  private static final int SLOT_MICROS = 625;

  private final Context context;
  private final Lifetime lifetime;
  private final Radio.Listener listener;
  private @Nullable Scan scan;
  private @Nullable Advertisement advertisement;
  private @Nullable Broadcasts broadcasts;
  private byte @Nullable [] presence;
  private int intervalMillis = 1_000;
  private int channel;

  PoweredRadio(Context context, Lifetime lifetime, Radio.Listener listener) {
    this.context = context;
    this.lifetime = lifetime;
    this.listener = listener;
  }

  void begin() {
    BluetoothManager manager = context.getSystemService(BluetoothManager.class);
    BluetoothAdapter adapter = manager.getAdapter();
    BluetoothLeScanner scanner = adapter.getBluetoothLeScanner();
    if (scanner == null) throw new IllegalStateException("The adapter has just gone off");
    BluetoothLeAdvertiser advertiser = adapter.getBluetoothLeAdvertiser();
    if (advertiser != null) {
      GattServer.listen(lifetime, context, manager, this::accept);
      if (Build.VERSION.SDK_INT >= 29)
        L2capServer.listen(lifetime, adapter, this::listeningOn, this::accept);
      advertisement =
          new Advertisement(lifetime, advertiser, connectable(intervalMillis), () -> {});
      if (Broadcasts.arePossible(adapter))
        broadcasts = new Broadcasts(lifetime, advertiser, listener);
    }
    scan = new Scan(lifetime, scanner, broadcasts != null, this::heard);
    listener.switchedOn(broadcasts != null);
  }

  void advertise(byte[] bytes, int everyMillis) {
    presence = bytes;
    intervalMillis = everyMillis;
    if (advertisement == null) return;
    advertisement.setParameters(connectable(everyMillis));
    advertisement.show(Payload.presence(channel, bytes));
  }

  void scan(Radio.Duty duty) {
    if (scan != null) scan.at(duty);
  }

  void broadcast(byte[] frame) {
    if (broadcasts != null) broadcasts.send(frame);
  }

  Radio.Connection dial(Advertiser other) {
    List<Pipe> pipes = new ArrayList<>();
    if (Build.VERSION.SDK_INT >= 29 && other.channel != AirFormat.NO_PSM)
      pipes.add(L2capPipe.to(other.device, other.channel, lifetime));
    // Twice, since a first try often ends in status 133 for no lasting reason.
    pipes.add(new GattPipe(context, other.device, lifetime));
    pipes.add(new GattPipe(context, other.device, lifetime));
    return Line.dial(pipes, lifetime, listener);
  }

  private void accept(Pipe caller) {
    Line.accept(caller, lifetime, listener);
  }

  private void listeningOn(int number) {
    channel = number;
    if (presence != null) advertise(presence, intervalMillis);
  }

  private void heard(ScanResult result) {
    byte[] data = Payload.manufacturerData(result.getScanRecord());
    byte[] frame = AirFormat.decodeBroadcast(data);
    if (frame != null) listener.overheard(frame);
    AirFormat.Advertised other = AirFormat.decodePresence(data);
    if (other == null) return;
    listener.sighted(
        new Advertiser(result.getDevice(), other.psm()), other.presence(), result.getRssi());
  }

  /** A legacy advertisement, which every phone hears. Android wants such a one scannable too. */
  private static AdvertisingSetParameters connectable(int intervalMillis) {
    return new AdvertisingSetParameters.Builder()
        .setLegacyMode(true)
        .setConnectable(true)
        .setScannable(true)
        .setInterval(intervalMillis * 1_000 / SLOT_MICROS)
        .setTxPowerLevel(AdvertisingSetParameters.TX_POWER_HIGH)
        .build();
  }
}
