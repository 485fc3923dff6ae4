package harbor.room.seal;

import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import java.util.Arrays;

/** What is kept in memory of a key share, so that a flood of them need not be read again. */
final class ShareSummary {
  final EventId id;
  final DeviceId author;
  final EventId epoch;
  final EventId audience;

  /** Ascending. */
  private final long[] devices;

  ShareSummary(Placed placed, KeyShare share) {
    id = placed.id();
    author = placed.roomEvent().device();
    epoch = share.header().epoch();
    audience = share.header().audience();
    devices = share.wraps().stream().mapToLong(wrap -> packed(wrap.device())).sorted().toArray();
  }

  boolean isGrant() {
    return audience.equals(EventId.VENUE);
  }

  boolean lists(DeviceId device) {
    return Arrays.binarySearch(devices, packed(device)) >= 0;
  }

  private static long packed(DeviceId device) {
    return (long) device.user().number() << Integer.SIZE | device.tag();
  }
}
