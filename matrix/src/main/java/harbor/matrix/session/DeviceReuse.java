package harbor.matrix.session;

import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each device costs allowance, so someone who keeps signing in takes over a device that she has.
 * Its earlier sessions end, so no two sign-ins share one, and the host opens none of its earlier
 * private talk. Such a sign-in is not announced, so with private talk it is a last resort.
 */
final class DeviceReuse {
  private static final int DEVICES_MAX = 32;

  /** Once a quarter of the badge is left, since it may go on to many hosts. */
  private static final int LAST_DEVICES_MAX = 4;

  private static final long SHARE = Allowance.USUAL.honestShare();

  private final BiPredicate<Replica, DeviceId> hasPassword;
  private final Map<DeviceId, Long> lastCalls = new ConcurrentHashMap<>();
  private final AtomicLong calls = new AtomicLong();

  DeviceReuse(BiPredicate<Replica, DeviceId> hasPassword) {
    this.hasPassword = hasPassword;
  }

  /** For any thread. */
  void noteCall(DeviceId device) {
    lastCalls.put(device, calls.incrementAndGet());
  }

  /** Whether a logout leaves its device for the next sign-in. It then goes on getting keys. */
  static boolean keepsSpares(Replica replica, UserId user) {
    History history = replica.history();
    return appliesTo(replica, user)
        && !(history.affords(user, SHARE / 4) && hasHadPrivateTalk(user, history));
  }

  private static boolean appliesTo(Replica replica, UserId user) {
    History history = replica.history();
    return Devices.idsOf(replica, user).size() >= devicesMax(history, user)
        && !(history.affords(user, SHARE / 2) && hasHadPrivateTalk(user, history));
  }

  private static int devicesMax(History history, UserId user) {
    return history.affords(user, SHARE / 4) ? DEVICES_MAX : LAST_DEVICES_MAX;
  }

  /** Null if the sign-in is to make a new device. */
  @Nullable Device deviceFor(Replica replica, Badge badge, Devices devices) {
    UserId user = badge.user();
    if (!appliesTo(replica, user)) return null;
    History history = replica.history();
    // Only a new device inherits, and a takeover would close what it has inherited.
    boolean sparesHeirs = history.affords(user, SHARE / 16) && hasHadPrivateTalk(user, history);
    if (sparesHeirs && !devices.abandonedBy(replica, badge).isEmpty()) return null;
    List<HostedDevice> usable = Devices.hosted(replica, user);
    Set<String> heirs = usable.stream().map(HostedDevice::heir).collect(Collectors.toSet());
    usable.removeIf(
        each ->
            !each.enrolment().badge().equals(badge)
                || !Devices.maySign(replica, each.id())
                || Devices.hasEnded(replica, each.id()));
    for (HostedDevice each : usable)
      if (Devices.isLoggedOut(replica, each.id()) && (!sparesHeirs || each.heir().isEmpty()))
        return each.at(replica.device());
    if (usable.size() < devicesMax(history, user)) return null;
    // The first keeps its place, and the rest are in the order of their last logins.
    usable.remove(0);
    usable.removeIf(each -> hasPassword.test(replica, each.id()));
    if (sparesHeirs)
      usable.removeIf(each -> !each.heir().isEmpty() || heirs.contains(each.id().toString()));
    return usable.stream()
        .min(Comparator.comparing(each -> lastCalls.getOrDefault(each.id(), 0L)))
        .map(each -> each.at(replica.device()))
        .orElse(null);
  }

  /** Comes before each session that a badge opens. A new device has nothing to close. */
  CompletableFuture<@Nullable Void> takeOver(Node node, Devices devices, DeviceId device) {
    noteCall(device);
    return Durably.write(
        node,
        (replica, done) -> {
          if (!Devices.maySign(replica, device)) {
            done.accept(null);
            return;
          }
          replica.reviseNote(
              Devices.noteOf(device.user()),
              note -> devices.noteWithTakeover(replica, device),
              done);
          ClosedTalk.noteTakeover(replica, device);
        });
  }

  private static boolean hasHadPrivateTalk(UserId user, History history) {
    return history.roomsConcerning(user).stream()
        .filter(room -> history.sealedRoom(room) != null)
        .anyMatch(room -> entriesOf(user, room, history).findAny().isPresent());
  }

  /** An invitation is none. Anyone can send one, and any device that accepts it gets its keys. */
  static Stream<Placed> entriesOf(UserId user, EventId room, History history) {
    return history.stateEvents(room).stream()
        .filter(act -> user.equals(act.subject()))
        .filter(act -> act.kind() == Kind.JOIN || act.kind() == Kind.CREATE);
  }
}
