package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where each user stands in each room, and since which position in the feed. Membership is compared
 * and not inferred from events, since a ban of someone else or a revocation can change it too.
 */
final class MembershipTracker {
  /**
   * @param cause the invitation or departure, unless the user is in. No timeline would tell of a
   *     second
   */
  record Tracked(Membership membership, @Nullable EventId cause, long position) {
    boolean holdsFor(UserId user, Room room, Replica replica) {
      return membership == RoomView.membershipOf(user, room, replica)
          && (membership == Membership.JOINED || Objects.equals(cause, causeOf(user, room)));
    }
  }

  private final Feed feed;
  private final Map<UserId, Map<EventId, Tracked>> byUser = new HashMap<>();

  private final Map<EventId, Set<UserId>> byRoom = new HashMap<>();

  // Whose memberships may have changed since they were last looked at.
  private final Set<UserId> doubtedUsers = new HashSet<>();
  private final Set<EventId> doubtedRooms = new HashSet<>();

  MembershipTracker(Feed feed) {
    this.feed = feed;
  }

  /**
   * Opens the user's rooms, so the feed has all that happens in one after its membership is first
   * seen.
   */
  Map<EventId, Tracked> refresh(Replica replica, UserId user) {
    Map<EventId, Tracked> memberships = byUser.getOrDefault(user, Map.of());
    Map<EventId, Tracked> changes = new TreeMap<>();
    // A room that is no longer followed has been left.
    Set<EventId> rooms = new LinkedHashSet<>(replica.followers().roomsOf(user));
    rooms.addAll(memberships.keySet());
    for (EventId id : rooms) {
      Room room = requireNonNull(replica.room(id));
      Tracked known = memberships.get(id);
      if (known == null) byRoom.computeIfAbsent(id, same -> new HashSet<>()).add(user);
      Membership membership = RoomView.membershipOf(user, room, replica);
      if (known == null ? membership != Membership.NONE : !known.holdsFor(user, room, replica)) {
        changes.put(id, new Tracked(membership, causeOf(user, room), feed.mark()));
      }
    }
    if (!changes.isEmpty()) {

      memberships = new TreeMap<>(memberships);
      memberships.putAll(changes);
    }
    byUser.put(user, memberships);
    return memberships;
  }

  private static @Nullable EventId causeOf(UserId user, Room room) {
    Member member = room.member(user);
    return member != null && member.membership() != Membership.JOINED ? member.since().id() : null;
  }

  /** As of the last {@link #refresh}. */
  List<EventId> joinedBy(UserId user) {
    List<EventId> rooms = new ArrayList<>();
    byUser
        .getOrDefault(user, Map.of())
        .forEach(
            (id, tracked) -> {
              if (tracked.membership() == Membership.JOINED) rooms.add(id);
            });
    return rooms;
  }

  /** Has the next sync list a room again if the user is out of it, and returns whether it will. */
  boolean repeatDeparture(UserId user, EventId room) {
    Map<EventId, Tracked> memberships = byUser.getOrDefault(user, Map.of());
    Tracked known = memberships.get(room);
    if (known == null
        || known.membership() == Membership.JOINED
        || known.membership() == Membership.INVITED) return false;
    memberships = new TreeMap<>(memberships);
    memberships.put(room, new Tracked(known.membership(), known.cause(), feed.mark()));
    byUser.put(user, memberships);
    return true;
  }

  void doubt(UserId user) {
    doubtedUsers.add(user);
  }

  void doubtEveryone() {
    doubtedUsers.addAll(byUser.keySet());
  }

  /** {@link EventId#VENUE} stands for every room. */
  void doubt(EventId room) {
    doubtedRooms.add(room);
  }

  /** Settles the doubts about those who are listening, and returns whose membership has changed. */
  Set<UserId> findChanges(Replica replica, Predicate<UserId> isListening) {
    for (EventId id : doubtedRooms.contains(EventId.VENUE) ? byRoom.keySet() : doubtedRooms) {
      Set<UserId> users = byRoom.get(id);
      if (users != null && !replica.readers().run(() -> compare(replica, id, users)))
        doubtedUsers.addAll(users);
    }
    Set<UserId> changed = new HashSet<>();
    for (UserId user : doubtedUsers) {
      if (!isListening.test(user)) continue;
      long before = feed.end();
      // One whose rooms cannot be read is named too, so that only that sync fails.
      if (!replica.readers().run(() -> refresh(replica, user)) || feed.end() > before)
        changed.add(user);
    }
    doubtedRooms.clear();
    doubtedUsers.clear();
    return changed;
  }

  private void compare(Replica replica, EventId id, Set<UserId> users) {
    Room room = replica.room(id);
    for (UserId user : users) {
      Tracked known = byUser.getOrDefault(user, Map.of()).get(id);
      if (room == null || known == null || !known.holdsFor(user, room, replica))
        doubtedUsers.add(user);
    }
  }
}
