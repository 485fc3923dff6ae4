package harbor.room.graph;

import harbor.room.event.EventId;
import harbor.room.event.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Finds the invitations and levels that an event's authority goes back to.
 *
 * <p>An overdrawn badge retains nothing of another's. So if an inviter and the one who invited him
 * are both overdrawn, the first invitation counts only if someone else names it.
 */
public final class Grants {
  private Grants() {}

  /**
   * The nearest first.
   *
   * @param seen the events that were followed already, to which it adds
   */
  public static List<EventId> behind(Placed event, EventStore store, Set<EventId> seen) {
    List<EventId> grants = new ArrayList<>();
    for (Placed link = event; link != null && seen.add(link.id()); ) {
      boolean needsLevel = link.kind() != Kind.JOIN && link.kind() != Kind.CREATE;
      // Its author may have named anything, and a cut that waited for talk would never be placed.
      Placed power = needsLevel ? store.placed(link.power()) : null;
      if (power != null && power.kind() == Kind.SET_POWER) grants.add(power.id());
      Placed membership = link.membership() == null ? null : store.placed(link.membership());
      if (membership == null || !membership.room().equals(event.room())) break;
      if (membership.kind() == Kind.INVITE) grants.add(membership.id());
      else if (membership.kind() != Kind.JOIN) break;
      link = membership;
    }
    return grants;
  }
}
