package harbor.sync;

import harbor.room.identity.DeviceId;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Counts the devices that are near, on all lanes. It goes through the crowds only when a lane has
 * come or gone, and at most once a second for those who have fallen silent.
 */
final class NeighbourCounter {
  private static final long NEIGHBOURLY_MILLIS = 120_000;
  private static final long FRESH_MILLIS = 1_000;

  private final Timers timers;
  private final Supplier<List<Lane>> lanes;
  private final Set<DeviceId> near = new HashSet<>();
  private long takenAt = Timers.LONG_AGO;
  private long heardAt = Timers.LONG_AGO;

  NeighbourCounter(Timers timers, Supplier<List<Lane>> lanes) {
    this.timers = timers;
    this.lanes = lanes;
  }

  void heard(DeviceId device) {
    // Otherwise the next count is made anew.
    if (timers.since(takenAt) < FRESH_MILLIS) near.add(device);
    heardAt = timers.now();
  }

  void lanesChanged() {
    takenAt = Timers.LONG_AGO;
    heardAt = Timers.LONG_AGO;
  }

  /** As {@code count() > 0}, which a recent frame settles without a count. */
  boolean hasAnyone() {
    return timers.since(heardAt) < NEIGHBOURLY_MILLIS || count() > 0;
  }

  int count() {
    if (timers.since(takenAt) < FRESH_MILLIS) return near.size();
    takenAt = timers.now();
    near.clear();
    for (Lane lane : lanes.get()) for (Neighbour each : nearOn(lane)) near.add(each.device);
    return near.size();
  }

  static int countOn(Collection<LaneHandler> stations) {
    Set<DeviceId> devices = new HashSet<>();
    for (LaneHandler handler : stations)
      for (Neighbour each : nearOn(handler.lane)) devices.add(each.device);
    return devices.size();
  }

  static List<Neighbour> nearOn(Lane lane) {
    Predicate<Neighbour> isNear =
        each -> !lane.isBroadcast() || each.silentMillis() < NEIGHBOURLY_MILLIS;
    return lane.neighbourTable.latest(Integer.MAX_VALUE, isNear);
  }
}
