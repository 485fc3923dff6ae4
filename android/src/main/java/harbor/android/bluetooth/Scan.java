package harbor.android.bluetooth;

import android.bluetooth.BluetoothDevice;
import android.bluetooth.le.BluetoothLeScanner;
import android.bluetooth.le.ScanCallback;
import android.bluetooth.le.ScanFilter;
import android.bluetooth.le.ScanResult;
import android.bluetooth.le.ScanSettings;
import android.os.SystemClock;
import android.util.Log;
import harbor.node.link.bluetooth.AirFormat;
import harbor.node.link.bluetooth.Radio.Duty;
import java.util.List;
import java.util.function.Consumer;

/** A scan that lasts, within Android's rules. It has filters, or it would stop with the screen. */
final class Scan {
  /** Android ignores a sixth start within 30 s. */
  private static final long BETWEEN_STARTS_MILLIS = 7_000;

  /** Android downgrades a scan after 30 minutes, and recent versions after 10. */
  private static final long RENEW_MILLIS = 4 * 60_000;

  private final Lifetime lifetime;
  private final BluetoothLeScanner scanner;
  private final boolean extended;
  private final Consumer<ScanResult> onResult;
  private AutoCloseable running = () -> {};
  private Duty duty = Duty.LOW;
  private long restsUntilMillis;
  private boolean startIsDue;

  Scan(
      Lifetime lifetime,
      BluetoothLeScanner scanner,
      boolean extended,
      Consumer<ScanResult> onResult) {
    this.lifetime = lifetime;
    this.scanner = scanner;
    this.extended = extended;
    this.onResult = onResult;
  }

  void at(Duty wanted) {
    duty = wanted;
    if (wanted != Duty.OFF) restart();
    else lifetime.release(running);
  }

  private void restart() {
    if (duty == Duty.OFF) return;
    // By a clock that runs while the phone sleeps, as the delay of a posted task does not.
    long now = SystemClock.elapsedRealtime();
    if (now < restsUntilMillis) {
      if (!startIsDue) lifetime.after(restsUntilMillis - now, this::rested);
      startIsDue = true;
      return;
    }
    startIsDue = false;
    restsUntilMillis = now + BETWEEN_STARTS_MILLIS;
    lifetime.release(running);
    Run run = new Run();
    running = run;
    lifetime.hold(run);
    scanner.startScan(filters(), settings(), run);
    lifetime.after(RENEW_MILLIS, run::replace);
  }

  private void rested() {
    if (!startIsDue) return;
    startIsDue = false;
    restart();
  }

  private List<ScanFilter> filters() {
    if (!extended) return List.of(Payload.filter(AirFormat.Kind.PRESENCE));
    return List.of(
        Payload.filter(AirFormat.Kind.PRESENCE), Payload.filter(AirFormat.Kind.BROADCAST));
  }

  private ScanSettings settings() {
    int mode =
        switch (duty) {
          case OFF, LOW -> ScanSettings.SCAN_MODE_LOW_POWER;
          case MEDIUM -> ScanSettings.SCAN_MODE_BALANCED;
          case FULL -> ScanSettings.SCAN_MODE_LOW_LATENCY;
        };
    ScanSettings.Builder settings = new ScanSettings.Builder().setScanMode(mode);
    // Left to itself, an extended scan spends part of its time on the coded PHY, deaf to us.
    if (extended) settings.setLegacy(false).setPhy(BluetoothDevice.PHY_LE_1M);
    return settings.build();
  }

  private final class Run extends ScanCallback implements AutoCloseable {
    @Override
    public void onScanResult(int callbackType, ScanResult result) {
      if (result.getDataStatus() == ScanResult.DATA_COMPLETE)
        lifetime.post(() -> onResult.accept(result));
    }

    @Override
    public void onScanFailed(int errorCode) {
      Log.i(Lifetime.TAG, "Cannot scan: error " + errorCode);
      lifetime.post(this::replace);
    }

    @Override
    public void close() {
      scanner.stopScan(this);
    }

    void replace() {
      if (equals(running)) restart();
    }
  }
}
