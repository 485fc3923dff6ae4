package harbor.room.seal;

import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** What is kept in memory of a key share, so that a flood of them need not be read again. */
final class ShareSummary {
  final EventId id;
  final DeviceId author;
  final EventId epoch;
  final EventId audience;
  final OrderKey key;
  private final int[] invited;

  /** Ascending. */
  private final long[] devices;

  ShareSummary(Placed placed, KeyShare share) {
    id = placed.id();
    author = placed.roomEvent().device();
    epoch = share.header().epoch();
    audience = share.header().audience();
    key = placed.key();
    invited = share.header().invited().stream().mapToInt(UserId::number).toArray();
    devices = share.wraps().stream().mapToLong(wrap -> packed(wrap.device())).sorted().toArray();
  }

  boolean isGrant() {
    return audience.equals(EventId.VENUE);
  }

  boolean lists(DeviceId device) {
    return Arrays.binarySearch(devices, packed(device)) >= 0;
  }

  boolean listsAnotherThan(DeviceId device) {
    return Arrays.stream(devices).anyMatch(each -> each != packed(device));
  }

  Set<UserId> invited() {
    return Arrays.stream(invited)
        .mapToObj(UserId::new)
        .collect(Collectors.toCollection(HashSet::new));
  }

  void addListedUsersTo(Set<UserId> users) {
    for (long each : devices) users.add(new UserId((int) (each >> Integer.SIZE)));
  }

  private static long packed(DeviceId device) {
    return (long) device.user().number() << Integer.SIZE | device.tag();
  }
}
