package harbor.matrix.stage;

import harbor.matrix.view.FormerModerators;
import harbor.matrix.view.Ids;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.JoinRule;
import harbor.room.event.Right;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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
   * Whether an event counts as a chair's: it is ordered before the end of its author's last term.
   * So leaving office undoes nothing, and only a ban does.
   */
  boolean made(OrderKey event, UserId author) {
    if (room.membership(author) == Membership.BANNED) return false;
    return include(author)
        || isBefore(event, FormerModerators.until(author, room, history))
        || isBefore(event, withdrawalOf(author));
  }

  /** The closings that count, of a poll by that author. */
  Predicate<Reaction> closingsFor(UserId author) {
    return each -> each.sender().equals(author) || made(each.order(), each.sender());
  }

  private @Nullable OrderKey withdrawalOf(UserId speaker) {
    List<Placed> writes = room.writesUnder(speakerKeyOf(speaker));
    return writes.isEmpty() ? null : writes.get(writes.size() - 1).key();
  }

  private String speakerKeyOf(UserId user) {
    return "speaker." + talk + "." + Ids.user(user);
  }

  private static boolean isBefore(OrderKey event, @Nullable OrderKey end) {
    return end != null && event.compareTo(end) < 0;
  }
}
