package harbor.node;

import harbor.room.event.Enrolment;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The gateways that a home server knows of, and with which it has been level since a break. They
 * are counted by badge, since a badge also has devices that never ran or were replaced. If the
 * store knows which device last served, only that one counts: any other may be an empty stand-in.
 */
final class AwaitedGateways {
  private static final String NOTE = "gateway/";

  /** By then a gateway that has dialled has said how much it holds. */
  private static final long GREETING_MILLIS = 5_000;

  /** A device that is silent for so long gives way to another of its badge. */
  private static final long SUCCESSION_MILLIS = 30_000;

  private final StoredHistory storage;
  private final Set<UserId> known = new HashSet<>();
  private final Set<UserId> met = new TreeSet<>();
  private final Map<DeviceId, Long> inReachSince = new HashMap<>();
  private long awaitedSince = Timers.NEVER;

  AwaitedGateways(StoredHistory storage) {
    this.storage = storage;
  }

  /** While no loss is open, notes which device serves each badge. */
  static void noteServing(StoredHistory storage, List<Neighbour> neighbours) {
    Map<UserId, Set<String>> tags = new HashMap<>();
    for (Neighbour each : neighbours)
      if (each.saysServer()
          && each.silentMillis() < SUCCESSION_MILLIS
          && storage.history().enrolments(each.device).stream()
              .anyMatch(AwaitedGateways::isGateways))
        tags.computeIfAbsent(each.device.user(), same -> new HashSet<>())
            .add(Integer.toString(each.device.tag()));
    tags.forEach(
        (badge, serving) -> {
          if (!serving.contains(storage.store.note(NOTE + badge)))
            storage.store.putNote(NOTE + badge, serving.iterator().next());
        });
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
        met.add(each.user());
    }
  }

  /** This server holds all that another did, which had been level with these. */
  void addMet(Collection<UserId> badges) {
    met.addAll(badges);
  }

  private void note(UserId user) {
    if (storage.store.events().enrolmentsOf(user).stream().anyMatch(AwaitedGateways::isGateways))
      known.add(user);
  }

  private static boolean isGateways(Enrolment enrolment) {
    return enrolment.badge().role() == Role.GATEWAY;
  }

  private boolean isAwaited(DeviceId device) {
    if (!isAwaited(device.user()) || storage.history().isRevoked(device)) return false;
    String tag = storage.store.note(NOTE + device.user());
    if (tag == null) return true;
    DeviceId served = new DeviceId(device.user(), Integer.parseInt(tag));
    return served.equals(device) || storage.history().isRevoked(served);
  }

  private boolean isAwaited(UserId badge) {
    return known.contains(badge) && !met.contains(badge) && isValid(badge);
  }

  private boolean isValid(UserId badge) {
    return storage.store.events().enrolmentsOf(badge).stream()
        .anyMatch(each -> isGateways(each) && !storage.history().isRevoked(each.device()));
  }

  boolean areAnyValid() {
    return known.stream().anyMatch(this::isValid);
  }

  Set<UserId> met() {
    return met;
  }

  boolean hasMetAll() {
    return known.stream().noneMatch(this::isAwaited);
  }

  /** When the wait began, or one that is awaited last showed that it holds more. */
  long awaitedSince() {
    return awaitedSince;
  }
}
