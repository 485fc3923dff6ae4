package harbor.android.bluetooth;

import android.bluetooth.le.AdvertiseData;
import android.bluetooth.le.AdvertisingSet;
import android.bluetooth.le.AdvertisingSetCallback;
import android.bluetooth.le.AdvertisingSetParameters;
import android.bluetooth.le.BluetoothLeAdvertiser;
import android.util.Log;
import org.jspecify.annotations.Nullable;

/**
 * One advertising set, which is brought to show what is wanted, one operation at a time. Its data
 * is changed in place: a new set has a new address, and would fail all who are dialling the old.
 */
final class Advertisement {
  /** A phone has few sets, and other apps may hold them all for a while. */
  private static final long RETRY_MILLIS = 10_000;

  private final Lifetime lifetime;
  private final BluetoothLeAdvertiser advertiser;
  private final Runnable onShown;
  private final Reports reports = new Reports();
  private AdvertisingSetParameters parameters;
  private boolean parametersAreStale;
  private @Nullable AdvertisingSet set;
  private @Nullable AdvertiseData wanted;
  private boolean dataIsStale;
  private boolean enabled;
  private boolean busy;
  private long operations;

  /**
   * @param onShown told whenever the latest data has gone on the air
   */
  Advertisement(
      Lifetime lifetime,
      BluetoothLeAdvertiser advertiser,
      AdvertisingSetParameters parameters,
      Runnable onShown) {
    this.lifetime = lifetime;
    this.advertiser = advertiser;
    this.parameters = parameters;
    this.onShown = onShown;
    lifetime.hold(() -> advertiser.stopAdvertisingSet(reports));
  }

  void show(AdvertiseData data) {
    wanted = data;
    dataIsStale = true;
    proceed();
  }

  /** They take effect with the next data. */
  void setParameters(AdvertisingSetParameters next) {
    if (next.getInterval() == parameters.getInterval()) return;
    parameters = next;
    parametersAreStale = true;
  }

  void hide() {
    wanted = null;
    proceed();
  }

  private void proceed() {
    if (busy || (wanted == null ? !enabled : enabled && !dataIsStale)) return;
    busy = true;
    long operation = ++operations;
    lifetime.after(RETRY_MILLIS, () -> giveUpOn(operation));
    if (set == null) {
      dataIsStale = false;
      parametersAreStale = false;
      enabled = true;
      advertiser.startAdvertisingSet(parameters, wanted, null, null, null, reports);
    } else if (wanted != null && parametersAreStale && enabled) {
      // A controller takes new parameters only for a set that is off.
      enabled = false;
      set.enableAdvertising(false, 0, 0);
    } else if (wanted != null && parametersAreStale) {
      parametersAreStale = false;
      set.setAdvertisingParameters(parameters);
    } else if (wanted != null && dataIsStale) {
      dataIsStale = false;
      // A connection stops a connectable set, and a full radio may fail to start it again.
      if (parameters.isConnectable()) enabled = false;
      set.setAdvertisingData(wanted);
    } else {
      enabled = wanted != null;
      set.enableAdvertising(enabled, 0, 0);
    }
  }

  /** One report that never comes must not freeze the set. */
  private void giveUpOn(long operation) {
    if (operation == operations && set != null) done();
  }

  private void done() {
    if (!busy) return;
    busy = false;
    if (wanted != null && enabled && !dataIsStale) onShown.run();
    else proceed();
  }

  private void started(@Nullable AdvertisingSet started, int status) {
    if (status == AdvertisingSetCallback.ADVERTISE_SUCCESS && started != null) {
      set = started;
      done();
      return;
    }
    Log.i(Lifetime.TAG, "Cannot advertise: status " + status);
    enabled = false;
    lifetime.after(RETRY_MILLIS, this::done);
  }

  private final class Reports extends AdvertisingSetCallback {
    @Override
    public void onAdvertisingSetStarted(@Nullable AdvertisingSet set, int txPower, int status) {
      lifetime.post(() -> started(set, status));
    }

    @Override
    public void onAdvertisingDataSet(AdvertisingSet set, int status) {
      lifetime.post(Advertisement.this::done);
    }

    @Override
    public void onAdvertisingParametersUpdated(AdvertisingSet set, int txPower, int status) {
      lifetime.post(Advertisement.this::done);
    }

    @Override
    public void onAdvertisingEnabled(AdvertisingSet set, boolean enable, int status) {
      lifetime.post(Advertisement.this::done);
    }
  }
}
