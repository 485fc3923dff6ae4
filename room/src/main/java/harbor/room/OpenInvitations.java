package harbor.room;

import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import harbor.room.state.RoomState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An invitee cannot read a private room without her invitation. So a post there names the open
 * invitations as needs, and whoever gives a receipt for the post holds them too.
 */
final class OpenInvitations {
  /** An invitation is named again after so many posts, which bounds the reading. */
  private static final int STEPS_BACK_MAX = 16;

  private OpenInvitations() {}

  /**
   * The last of each inviting device, since that needs its earlier ones.
   *
   * @param previous the talk that the post links to. What that chain names is left out
   * @param isSafe whether an invitation will reach its invitee whatever becomes of the post
   */
  static List<EventId> toNameAt(
      long time,
      @Nullable Placed previous,
      RoomState state,
      EventStore store,
      Predicate<Placed> isSafe) {
    if (state.joinRule() != JoinRule.INVITE) return List.of();
    Map<DeviceId, Placed> last = new LinkedHashMap<>();
    for (Member each : state.roster().members())
      if (each.membership() == Membership.INVITED && each.since().time() < time)
        last.merge(each.since().roomEvent().device(), each.since(), OpenInvitations::later);
    List<EventId> unnamed = new ArrayList<>();
    for (Placed each : last.values()) if (!isSafe.test(each)) unnamed.add(each.id());
    Placed talk = previous;
    for (int step = 0; talk != null && step < STEPS_BACK_MAX && !unnamed.isEmpty(); step++) {
      unnamed.removeAll(talk.roomEvent().citations().after());
      talk = talk.previous() == null ? null : store.placed(talk.previous());
    }
    return unnamed;
  }

  private static Placed later(Placed one, Placed other) {
    return one.key().compareTo(other.key()) > 0 ? one : other;
  }
}
