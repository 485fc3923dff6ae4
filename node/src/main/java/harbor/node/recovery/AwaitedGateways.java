package harbor.node.recovery;

import harbor.node.commit.StoredHistory;
import harbor.node.replication.GatewayLogs;
import harbor.node.store.Codec;
import harbor.node.store.Note;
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
import java.util.stream.Collectors;

/**
 * The gateways that a home server knows of, and whose logs it has read to the end since a break.
 * They are counted by badge, since a badge also has devices that never ran or were replaced. After
 * a loss, an empty stand-in does not count for its badge.
 */
final class AwaitedGateways {
  /** The tag of the device that last served for a badge. */
  private static final Note<String> NOTE = new Note<>("gateway/", Codec.TEXT);

  /** A device that is silent for so long gives way to another of its badge. */
  private static final long SUCCESSION_MILLIS = 30_000;

  private final StoredHistory storage;
  private final Set<UserId> known = new HashSet<>();
  private final Set<UserId> met = new TreeSet<>();
  private long beganAt = Timers.NEVER;
  private long awaitedSince = Timers.NEVER;

  AwaitedGateways(StoredHistory storage) {
    this.storage = storage;
  }

  /** While no loss is open, notes which device serves each badge. */
  static void noteServing(StoredHistory storage, List<Neighbour> neighbours, GatewayLogs logs) {
    Map<UserId, Set<String>> tags = new HashMap<>();
    for (Neighbour each : neighbours)
      if ((each.saysServer() || logs.isLevelWith(each.device))
          && each.silentMillis() < SUCCESSION_MILLIS
          && storage.history().enrolments(each.device).stream()
              .anyMatch(AwaitedGateways::isGateways))
        tags.computeIfAbsent(each.device.user(), same -> new HashSet<>())
            .add(Integer.toString(each.device.tag()));
    tags.forEach(
        (badge, serving) -> {
          if (!serving.contains(NOTE.of(badge).read(storage.store)))
            NOTE.of(badge).write(storage.store, serving.iterator().next());
        });
  }

  /**
   * Must be called for every group from the first call on.
   *
   * @param hasLost whether this server is known to have lost events
   */
  void review(GatewayLogs logs, boolean hasLost, long now) {
    if (awaitedSince == Timers.NEVER) {
      beganAt = now;
      awaitedSince = now;
      storage.history().users().forEach(this::note);
    }
    for (Placed each : storage.group().placed)
      if (each.kind() == Kind.ENROLMENT) note(each.id().author());

    for (GatewayLogs.Peer each : logs.peers()) {
      if (!isAwaited(each.device().user()) || (hasLost && !isWitness(each))) continue;
      if (each.reader().isLevel()) met.add(each.device().user());
      else if (logs.isAhead(each, now)) awaitedSince = now;
    }
  }

  /** Whether no other device of its badge can hold more of what was lost. */
  private boolean isWitness(GatewayLogs.Peer gateway) {
    DeviceId device = gateway.device();
    return !gateway.logs().source.isAskerUntried()
        || Integer.toString(device.tag()).equals(NOTE.of(device.user()).read(storage.store))
        || storage.store.events().enrolmentsOf(device.user()).stream()
            .map(Enrolment::device)
            .allMatch(each -> each.equals(device) || storage.history().isRevoked(each));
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

  List<UserId> unheard() {
    return known.stream().filter(this::isAwaited).sorted().collect(Collectors.toList());
  }

  boolean hasMetAll() {
    return known.stream().noneMatch(this::isAwaited);
  }

  long beganAt() {
    return beganAt;
  }

  /** When the wait began, or one that is awaited last showed that it holds more. */
  long awaitedSince() {
    return awaitedSince;
  }
}
