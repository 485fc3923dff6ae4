package harbor.node;

import harbor.room.event.Enrolment;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The gateways that a home server knows of, and with which it has been level since a loss. */
final class AwaitedGateways {
  /** By then a gateway that has dialled has said how much it holds. */
  private static final long GREETING_MILLIS = 5_000;

  private final StoredHistory storage;
  private final Set<DeviceId> known = new HashSet<>();
  private final Set<DeviceId> met = new HashSet<>();
  private final Map<DeviceId, Long> inReachSince = new HashMap<>();
  private long awaitedSince = Timers.NEVER;

  AwaitedGateways(StoredHistory storage) {
    this.storage = storage;
  }

  /** Must be called for every group from the first call on. */
  void review(Iterable<Neighbour> neighbours, CatchUpState state, long now) {
    if (awaitedSince == Timers.NEVER) {
      awaitedSince = now;
      storage.history().users().forEach(this::note);
    }
    for (Placed each : storage.group().placed)
      if (each.kind() == Kind.ENROLMENT) note(each.id().author());

    Set<DeviceId> ahead = state.serversAhead();
    if (ahead.stream().anyMatch(this::isAwaited)) awaitedSince = now;
    Set<DeviceId> inReach = new HashSet<>();
    // Only a summary says so, and that also says how much its sender holds.
    for (Neighbour each : neighbours)
      if (each.saysServer() && isAwaited(each.device)) inReach.add(each.device);
    inReachSince.keySet().retainAll(inReach);
    for (DeviceId each : inReach) {
      long since = inReachSince.computeIfAbsent(each, same -> now);
      if (now - since >= GREETING_MILLIS && !ahead.contains(each) && !state.knowsOfLoss())
        met.add(each);
    }
  }

  private void note(UserId user) {
    for (Enrolment each : storage.store.events().enrolmentsOf(user))
      if (each.badge().role() == Role.GATEWAY) known.add(each.device());
  }

  private boolean isAwaited(DeviceId device) {
    return known.contains(device) && !met.contains(device) && !storage.history().isRevoked(device);
  }

  boolean areAnyValid() {
    return known.stream().anyMatch(each -> !storage.history().isRevoked(each));
  }

  boolean hasMetAny() {
    return !met.isEmpty();
  }

  boolean hasMetAll() {
    return known.stream().noneMatch(this::isAwaited);
  }

  /** When the wait began, or one that is awaited last showed that it holds more. */
  long awaitedSince() {
    return awaitedSince;
  }
}
