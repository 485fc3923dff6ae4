package harbor.room.graph;

import harbor.room.event.Body;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Knows which devices are gateways or home servers, and which talk their {@code KEEP}s have
 * released from waiting for its link: section 4 of the protocol.
 *
 * <p>Placing is never undone, so a release does not depend on a verdict. Nodes hold different
 * events of an overdrawn badge, so once a server's is overdrawn, all talk is released.
 */
public final class Servers {
  private final EventStore store;
  private final Set<UserId> overdrawn;
  private final Map<DeviceId, Boolean> known = new HashMap<>();

  /** The time of the last to list each id, in the rooms where some talk has lacked its link. */
  private final Map<EventId, Map<EventId, Long>> releasedByRoom = new HashMap<>();

  private int overdraftsRead;
  private boolean isAnyOverdrawn;

  /**
   * @param overdrawn a live view of the overdrawn badges
   */
  public Servers(EventStore store, Set<UserId> overdrawn) {
    this.store = store;
    this.overdrawn = overdrawn;
  }

  public boolean includes(DeviceId device) {
    return known.computeIfAbsent(
        device,
        same ->
            store.enrolmentsOf(device.user()).stream()
                .anyMatch(each -> each.device().equals(device) && isServers(each)));
  }

  /** Takes in an enrolment that was just stored. Returns whether an earlier answer has changed. */
  public boolean enrolled(Enrolment enrolment) {
    if (!isServers(enrolment) || known.getOrDefault(enrolment.device(), true)) return false;
    known.put(enrolment.device(), true);
    releasedByRoom.clear();
    return true;
  }

  boolean haveReleased(Placed talk) {
    if (overdraftsRead != overdrawn.size()) {
      overdraftsRead = overdrawn.size();
      for (UserId user : overdrawn)
        isAnyOverdrawn |= store.enrolmentsOf(user).stream().anyMatch(Servers::isServers);
    }
    return isAnyOverdrawn
        || releasedByRoom.computeIfAbsent(talk.room(), this::read).getOrDefault(talk.id(), 0L)
            > talk.time();
  }

  /** The same, by a {@code KEEP} that counts. */
  boolean haveReleased(Placed talk, Predicate<EventId> counts) {
    if (!haveReleased(talk)) return false;
    for (Placed keep : Pages.related(store, Relation.KEEP, talk.room())) {
      if (keep.time() > talk.time()
          && counts.test(keep.id())
          && releasedBy(keep).contains(talk.id())) return true;
    }
    return isAnyOverdrawn;
  }

  /** Takes in an event that was just placed, and returns the talk that it releases. */
  List<EventId> placed(Placed placed) {
    List<EventId> talk = releasedBy(placed);
    Map<EventId, Long> released = talk.isEmpty() ? null : releasedByRoom.get(placed.room());
    if (released != null) for (EventId id : talk) released.merge(id, placed.time(), Math::max);
    return talk;
  }

  private Map<EventId, Long> read(EventId room) {
    Map<EventId, Long> released = new HashMap<>();
    for (Placed keep : Pages.related(store, Relation.KEEP, room))
      for (EventId id : releasedBy(keep)) released.merge(id, keep.time(), Math::max);
    return released;
  }

  private List<EventId> releasedBy(Placed placed) {
    return placed.isServersKeep() && includes(placed.roomEvent().device())
        ? ((Body.Keep) placed.roomEvent().body()).talk()
        : List.of();
  }

  private static boolean isServers(Enrolment enrolment) {
    return enrolment.badge().role() == Role.GATEWAY || enrolment.badge().role() == Role.HOME;
  }
}
