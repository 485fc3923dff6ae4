package harbor.matrix.view;

import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.graph.OrderKey;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.SortedMap;
import java.util.TreeMap;

/** Up to where in a room's order people could moderate it, by their levels or as organisers. */
public final class FormerModerators {
  /** What an organiser signs after her badge's end is withdrawn, so all that is left counts. */
  private static final OrderKey NO_END = new OrderKey(Long.MAX_VALUE, EventId.VENUE);

  private FormerModerators() {}

  /** Whether she has, or had until her badge's end, an organiser's rights in the room. */
  public static boolean wasOrganiser(UserId user, Room room, History history) {
    Badge badge = history.badgeOf(user);
    boolean wasPublic =
        room.joinRule() == JoinRule.PUBLIC || !room.joinRuleEvent().id().equals(room.id());
    return badge != null && badge.role() == Role.ORGANISER && wasPublic;
  }

  /** For a client, which knows the present organisers of a public room by itself. */
  static SortedMap<UserId, OrderKey> allIn(Room room, History history, Names names) {
    SortedMap<UserId, OrderKey> all = new TreeMap<>(room.moderators().former());
    all.replaceAll((user, until) -> wasOrganiser(user, room, history) ? NO_END : until);
    for (UserId each : names.everStaff())
      if (room.membership(each) != Membership.NONE
          && !(room.joinRule() == JoinRule.PUBLIC && history.isStaff(each))
          && wasOrganiser(each, room, history)) all.put(each, NO_END);
    return all;
  }
}
