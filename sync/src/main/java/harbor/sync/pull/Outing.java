package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a phone that it has walked out of a group that is cut off: for minutes nobody took its
 * cargo, and now a server has, among other peers. The rooms of that cargo are those in which the
 * group awaits answers. Unlike a root's list, that costs no air, and needs no root.
 */
final class Outing {
  private static final long STUCK_MILLIS = 120_000;
  private static final long NOTE_GAP_MILLIS = 20_000;

  /** The first delivery comes within so long of an arrival. */
  private static final long ARRIVAL_MILLIS = 60_000;

  private static final int EVENTS_READ_MAX = 2_000;

  /** The group lacks what has been said in these rooms since about this clock. */
  record Errand(Set<Integer> rooms, long sinceClock) {}

  private final SyncContext context;
  private final Routes routes;
  private final Map<DeviceId, Long> metAt = new BoundedMap<>(64);
  private List<Integer> cargo = List.of();
  private long oldestClock;
  private long notedAt = Timers.LONG_AGO;
  private long unstuckAt;

  Outing(SyncContext context, Routes routes) {
    this.context = context;
    this.routes = routes;
    this.unstuckAt = context.timers.now();
  }

  /** Call it every few seconds. */
  @Nullable Errand look(boolean isPartial) {
    if (context.held.millisSinceDelivery() > ARRIVAL_MILLIS
        && context.held.oldestCargoClock() != Long.MAX_VALUE) {
      if (context.timers.since(notedAt) >= NOTE_GAP_MILLIS) note();
      return null;
    }
    Errand errand = !cargo.isEmpty() && isPartial && hasLeftItsGroup() ? errand() : null;
    // Its first peer there may be the one who has walked with it.
    if (errand == null && !cargo.isEmpty() && context.timers.since(notedAt) < ARRIVAL_MILLIS)
      return null;
    unstuckAt = context.timers.now();
    cargo = List.of();
    metAt.clear();
    return errand;
  }

  private void note() {
    notedAt = context.timers.now();
    for (Neighbour peer : routes.peers()) metAt.putIfAbsent(peer.device, notedAt);
    if (context.timers.since(unstuckAt) < STUCK_MILLIS) return;
    cargo = newestCargo(context);
    oldestClock = context.held.oldestCargoClock();
  }

  private boolean hasLeftItsGroup() {
    long now = context.timers.now();
    List<Neighbour> peers = routes.peers();
    long companions =
        peers.stream()
            .filter(peer -> now - metAt.getOrDefault(peer.device, now) >= ARRIVAL_MILLIS)
            .count();
    return 2 * companions <= peers.size();
  }

  /** Null if all the cargo is its own user's, whose rooms it fetches anyway. */
  private @Nullable Errand errand() {
    Set<Integer> rooms = roomsOf(cargo, context);
    return rooms.isEmpty() ? null : new Errand(rooms, oldestClock);
  }

  static List<Integer> newestCargo(SyncContext context) {
    List<Integer> all = context.held.cargo(Range.ALL);
    return List.copyOf(all.subList(Math.max(0, all.size() - EVENTS_READ_MAX), all.size()));
  }

  /** Those in which others have said some of it. */
  static Set<Integer> roomsOf(List<Integer> cargo, SyncContext context) {
    Set<Integer> rooms = new LinkedHashSet<>();
    for (int hint : cargo)
      for (Event event : context.withHint(hint))
        if (event.isTalk() && !context.self().user().equals(event.author()))
          rooms.add(HeldRooms.roomOf(event));
    return rooms;
  }
}
