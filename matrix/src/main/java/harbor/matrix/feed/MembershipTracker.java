package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where each user stands in each room, and since which position in the feed. Membership is compared
 * and not inferred from events, since a ban of someone else or a revocation can change it too.
 */
final class MembershipTracker {
  record Tracked(Membership membership, long position) {}

  private final Feed feed;
  private final Map<UserId, Map<EventId, Tracked>> byUser = new HashMap<>();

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
    for (EventId id : replica.history().roomsConcerning(user)) {
      Room room = requireNonNull(replica.room(id));
      Tracked known = memberships.get(id);
      Membership membership = RoomView.membershipOf(user, room, replica);
      if (membership != (known == null ? Membership.NONE : known.membership())) {
        changes.put(id, new Tracked(membership, feed.mark()));
      }
    }
    if (!changes.isEmpty()) {
      // A copy, since those who wait compare with what they were given.
      memberships = new TreeMap<>(memberships);
      memberships.putAll(changes);
    }
    byUser.put(user, memberships);
    return memberships;
  }
}
