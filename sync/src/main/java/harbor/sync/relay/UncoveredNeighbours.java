package harbor.sync.relay;

import harbor.room.identity.DeviceId;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * The neighbours that this node's backbone does not reach: those that hear no hub, and those whose
 * hubs belong to another partition. This node could serve them by becoming a hub.
 */
final class UncoveredNeighbours {
  private static final int COUNT_MAX = 32;
  private static final long MEMORY_MILLIS = 30_000;

  /** One or two may only have lost a few frames. */
  private static final int SURE_FROM = 3;

  private record Heard(long firstAt, long lastAt, boolean foreign, boolean hasListened) {}

  private final Lane lane;
  private final Timers timers;
  private final Map<DeviceId, Heard> heard = new BoundedMap<>(COUNT_MAX);
  private final Map<DeviceId, Long> removedAt = new BoundedMap<>(COUNT_MAX);

  UncoveredNeighbours(Lane lane, Timers timers) {
    this.lane = lane;
    this.timers = timers;
  }

  void add(Neighbour neighbour, boolean foreign) {
    Heard before = heard.get(neighbour.device);
    // Every phone that starts says that it has no hub, and in a crowd some always have just done.
    boolean hasListened = foreign || neighbour.knownMillis() >= lane.roundTripMillis();
    if (!hasListened && lane.hasMoreThanAFew()) return;
    long firstAt = before == null ? timers.now() : before.firstAt();
    heard.put(neighbour.device, new Heard(firstAt, timers.now(), foreign, hasListened));
  }

  /**
   * Anyone can speak in a leaf's name. So one of another partition is believed to have joined this
   * one only once in a while. An orphan that is not served takes office itself.
   */
  void remove(Neighbour neighbour) {
    Heard last = heard.get(neighbour.device);
    if (last == null) return;
    Long before = removedAt.get(neighbour.device);
    boolean again = before != null && timers.since(before) < MEMORY_MILLIS;
    // On a crowded floor, true names change that often.
    if (again && last.foreign() && Election.isSmall(lane.neighbourTable)) return;
    removedAt.put(neighbour.device, timers.now());
    heard.remove(neighbour.device);
  }

  /** A new hub may have seen to them. Those that it has not will say so again. */
  void clear() {
    heard.clear();
  }

  /** How many have just said so. */
  int count() {
    return (int) heard.values().stream().filter(this::isRecent).count();
  }

  private boolean isRecent(Heard each) {
    return timers.since(each.lastAt()) < 3L * lane.roundTripMillis() + 2_000;
  }

  /** Whether the need is sure: several have said so, or one has after a hub had time to answer. */
  boolean needHub() {
    heard.values().removeIf(each -> timers.since(each.lastAt()) > MEMORY_MILLIS);
    long sure = heard.values().stream().filter(this::isRecent).filter(Heard::hasListened).count();
    // Of more than are remembered, none is heard twice.
    if (sure >= (lane.isQuietCrowd() ? COUNT_MAX / 2 : SURE_FROM)) return true;
    for (Heard each : heard.values())
      if (each.lastAt() - each.firstAt() > lane.roundTripMillis()) return count() > 0;
    return false;
  }
}
