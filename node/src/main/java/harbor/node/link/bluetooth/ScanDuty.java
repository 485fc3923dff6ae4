package harbor.node.link.bluetooth;

import harbor.node.link.bluetooth.Radio.Duty;
import harbor.sync.link.Power;
import org.jspecify.annotations.Nullable;

/** How much to listen. Scanning is what costs a battery most. */
final class ScanDuty {
  /** After that there is probably nobody, as in a hotel room. */
  private static final long SEARCH_MILLIS = 60_000;

  /** Android silently ignores an app that starts more than five scans in 30 s. */
  private static final long CHANGE_EVERY_MILLIS = 10_000;

  /** A phone that has kept its neighbours for so long is probably not walking. */
  private static final long STILL_AFTER_MILLIS = 60_000;

  /** A phone that does not scan still looks about now and then, as its crowd may have left. */
  private static final long LOOK_EVERY_MILLIS = 120_000;

  private static final long LOOK_MILLIS = 15_000;

  /** With so many in sight, others will notice a foreign mesh. */
  private static final int CROWD = 8;

  private final Radio radio;
  private @Nullable Duty duty;
  private long changedAtMillis;
  private long inCompanyAtMillis;

  ScanDuty(Radio radio, long nowMillis) {
    this.radio = radio;
    this.inCompanyAtMillis = nowMillis;
  }

  void tick(Neighbourhood around, boolean listens, Power power, long nowMillis) {
    if (!around.isAlone()) inCompanyAtMillis = nowMillis;
    Duty wanted = wanted(around, listens, power, nowMillis);
    if (wanted == duty) return;
    boolean scans = duty != null && duty != Duty.OFF;
    if (scans && nowMillis - changedAtMillis < CHANGE_EVERY_MILLIS) return;
    duty = wanted;
    changedAtMillis = nowMillis;
    radio.scan(wanted);
  }

  private Duty wanted(Neighbourhood around, boolean listens, Power power, long nowMillis) {
    if (power == Power.MAINS) return Duty.FULL;
    if (around.isAlone()) {
      if (nowMillis - inCompanyAtMillis >= SEARCH_MILLIS) return Duty.LOW;
      return power.listens() ? Duty.FULL : Duty.MEDIUM;
    }
    if (listens) return Duty.FULL;
    if (power.listens() || around.millisUnchanged(nowMillis) < STILL_AFTER_MILLIS) return Duty.LOW;
    long lastedMillis = nowMillis - changedAtMillis;
    if (duty == Duty.OFF) return lastedMillis < LOOK_EVERY_MILLIS ? Duty.OFF : Duty.LOW;
    return lastedMillis >= LOOK_MILLIS && around.inSight() >= CROWD ? Duty.OFF : Duty.LOW;
  }
}
