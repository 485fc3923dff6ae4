package harbor.node;

import harbor.room.History;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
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
  private final Set<UserId> known = new HashSet<>();
  private final Set<UserId> met = new HashSet<>();
  private final Map<UserId, Long> inReachSince = new HashMap<>();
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

    Set<UserId> ahead = new HashSet<>();
    for (DeviceId each : state.serversAhead()) ahead.add(each.user());
    if (ahead.stream().anyMatch(this::isAwaited)) awaitedSince = now;
    Set<UserId> inReach = new HashSet<>();
    // Only a summary says so, and that also says how much its sender holds.
    for (Neighbour each : neighbours)
      if (each.saysServer() && isAwaited(each.device.user())) inReach.add(each.device.user());
    inReachSince.keySet().retainAll(inReach);
    for (UserId each : inReach) {
      long since = inReachSince.computeIfAbsent(each, same -> now);
      if (now - since >= GREETING_MILLIS && !ahead.contains(each) && !state.knowsOfLoss())
        met.add(each);
    }
  }

  private void note(UserId user) {
    Badge badge = storage.history().badgeOf(user);
    if (badge != null && badge.role() == Role.GATEWAY) known.add(user);
  }

  private boolean isAwaited(UserId user) {
    return known.contains(user) && !met.contains(user) && !storage.history().isBadgeRevoked(user);
  }

  boolean areAnyValid() {
    History history = storage.history();
    return !known.stream().allMatch(history::isBadgeRevoked);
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
