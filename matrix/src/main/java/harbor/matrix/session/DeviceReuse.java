package harbor.matrix.session;

import harbor.node.Replica;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Kind;
import harbor.room.identity.Badge;
import harbor.room.identity.UserId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Each device costs allowance, so someone who keeps signing in and has had no private talk takes
 * over a device that she has. Its earlier sessions end, so no two sign-ins share one.
 */
final class DeviceReuse {
  private static final int DEVICES_WITHOUT_NEED_MAX = 32;

  private DeviceReuse() {}

  static boolean appliesTo(Replica replica, UserId user) {
    return Devices.idsOf(replica, user).size() >= DEVICES_WITHOUT_NEED_MAX
        && !hasHadPrivateTalk(user, replica.history());
  }

  /** Null if the sign-in is to make a new device, so that a copy of a badge reads no past talk. */
  static @Nullable Device deviceFor(Replica replica, Badge badge) {
    if (!appliesTo(replica, badge.user())) return null;
    List<HostedDevice> usable = Devices.hosted(replica, badge.user());
    usable.removeIf(
        each ->
            !each.enrolment().badge().equals(badge)
                || !Devices.maySign(replica, each.id())
                || Devices.hasEnded(replica, each.id()));
    for (HostedDevice each : usable)
      if (Devices.isLoggedOut(replica, each.id())) return each.at(replica.device());
    // The first keeps its place, and the rest are in the order of their last logins.
    return usable.size() < DEVICES_WITHOUT_NEED_MAX ? null : usable.get(1).at(replica.device());
  }

  /** An invitation is none. Anyone can send one, and any device that accepts it gets its keys. */
  private static boolean hasHadPrivateTalk(UserId user, History history) {
    return history.roomsConcerning(user).stream()
        .filter(room -> history.sealedRoom(room) != null)
        .flatMap(room -> history.stateEvents(room).stream())
        .anyMatch(
            act ->
                user.equals(act.subject())
                    && (act.kind() == Kind.JOIN || act.kind() == Kind.CREATE));
  }
}
