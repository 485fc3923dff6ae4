package harbor.lab.air;

import harbor.lab.record.Activity;
import harbor.lab.time.Micros;
import harbor.sync.link.Link;
import java.util.EnumMap;
import java.util.Map;

/** Counts what one station's radios do, from time zero on. See docs/lab.md. */
final class ActivityMeter {
  /** How long the Android app holds its wake lock after an input. */
  private static final long WAKE_LOCK_MICROS = 600 * Micros.MILLISECOND;

  /** A scan's result takes no lock, but the processor needs a while to fall asleep again. */
  private static final long SCAN_RESULT_MICROS = 100 * Micros.MILLISECOND;

  private static final long WIFI_AWAKE_MICROS = 10 * Micros.MILLISECOND;

  private final Station station;
  private final double[] screenOn = new double[Activity.values().length];
  private final double[] screenOff = new double[Activity.values().length];
  private long awakeUntilMicros = Long.MIN_VALUE;
  private long wifiAwakeUntilMicros = Long.MIN_VALUE;

  ActivityMeter(Station station) {
    this.station = station;
  }

  void add(Activity activity, double amount) {
    if (station.agenda.nowMicros() <= 0) return;
    (station.isScreenOn() ? screenOn : screenOff)[activity.ordinal()] += amount;
  }

  void sent(Link.Medium medium, int bytes) {
    Activity activity =
        switch (medium) {
          case BLUETOOTH -> Activity.BLUETOOTH_BYTES_SENT;
          case WIFI -> Activity.WIFI_BYTES_SENT;
          case INTERNET -> Activity.INTERNET_BYTES_SENT;
        };
    add(activity, bytes);
    handled(medium);
  }

  void heard(Link.Medium medium) {
    handled(medium);
    stayAwake(WAKE_LOCK_MICROS);
  }

  void heardAdvertisement() {
    add(Activity.ADVERTISEMENTS_HEARD, 1);
    stayAwake(SCAN_RESULT_MICROS);
  }

  /** Activities that never happened are left out. */
  Map<Activity, Double> read(boolean withScreenOn) {
    Map<Activity, Double> counts = new EnumMap<>(Activity.class);
    for (Activity activity : Activity.values()) {
      double count = (withScreenOn ? screenOn : screenOff)[activity.ordinal()];
      if (count > 0) counts.put(activity, Math.round(count * 100) / 100.0);
    }
    return counts;
  }

  private void handled(Link.Medium medium) {
    add(Activity.FRAMES, 1);
    if (medium != Link.Medium.WIFI) return;
    wifiAwakeUntilMicros =
        extend(Activity.WIFI_AWAKE_SECONDS, wifiAwakeUntilMicros, WIFI_AWAKE_MICROS);
  }

  private void stayAwake(long micros) {
    if (station.isScreenOn()) return;
    if (station.agenda.nowMicros() > awakeUntilMicros) add(Activity.WAKE_UPS, 1);
    awakeUntilMicros = extend(Activity.AWAKE_SECONDS, awakeUntilMicros, micros);
  }

  /** Counts the part of the next {@code micros} that has not been counted, and returns its end. */
  private long extend(Activity activity, long untilMicros, long micros) {
    long now = station.agenda.nowMicros();
    if (now + micros <= untilMicros) return untilMicros;
    add(activity, Micros.toSeconds(now + micros - Math.max(now, untilMicros)));
    return now + micros;
  }
}
