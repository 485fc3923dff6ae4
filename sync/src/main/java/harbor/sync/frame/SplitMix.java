package harbor.sync.frame;

import harbor.room.identity.DeviceId;

/** A fast mix of 64 bits (SplitMix64's finaliser). It spreads values; it keeps no secret. */
public final class SplitMix {
  private SplitMix() {}

  public static long of(long value) {
    value = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    value = (value ^ value >>> 27) * 0x94d049bb133111ebL;
    return value ^ value >>> 31;
  }

  public static long of(DeviceId device) {
    return of((long) device.user().number() << 24 | device.tag());
  }
}
