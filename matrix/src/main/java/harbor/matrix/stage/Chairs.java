package harbor.matrix.stage;

import harbor.matrix.view.FormerModerators;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Terms;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.JoinRule;
import harbor.room.event.Right;
import harbor.room.graph.OrderKey;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Moderators.Office;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Those who run a talk: the moderators of its room, and its speakers. The room's own state says who
 * they are, so a node needs no programme to agree. The app has this in {@code chairs.ts}.
 *
 * @param talk empty for the room as a whole
 */
public record Chairs(History history, Room room, String talk) {
  /** Whether she is one now. */
  public boolean include(UserId user) {
    return user.equals(room.id().author())
        || room.isOfficial(user)
        || room.levels().of(user) >= room.levels().neededFor(Right.REDACT)
        || (room.joinRule() == JoinRule.PUBLIC && history.isStaff(user))
        || "true".equals(room.setting(speakerKeyOf(user)));
  }

  /**
   * Whether an event counts as a chair's: it is ordered within one of its author's terms. So taking
   * office adds nothing to her past, and leaving it undoes nothing. Only a ban does.
   */
  boolean made(OrderKey event, UserId author) {
    if (room.membership(author) == Membership.BANNED) return false;
    return author.equals(room.id().author())
        || room.isOfficial(author)
        || FormerModerators.wasOrganiser(author, room, history)
        || room.moderators().included(author, event)
        || wasSpeaker(author, event);
  }

  /** The closings that count, of a poll by that author. */
  Predicate<Reaction> closingsFor(UserId author) {
    return each -> each.sender().equals(author) || made(each.order(), each.sender());
  }

  private boolean wasSpeaker(UserId user, OrderKey event) {
    Map.Entry<OrderKey, Office> last =
        Terms.ofSpeaker(room, speakerKeyOf(user), history).floorEntry(event);
    return last != null && last.getValue() == Office.HELD;
  }

  private String speakerKeyOf(UserId user) {
    return Terms.SPEAKER_PREFIX + talk + "." + Ids.user(user);
  }
}
