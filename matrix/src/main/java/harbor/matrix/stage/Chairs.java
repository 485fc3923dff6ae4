package harbor.matrix.stage;

import harbor.matrix.view.Ids;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.JoinRule;
import harbor.room.event.Right;
import harbor.room.identity.UserId;
import java.util.function.Predicate;

/**
 * Those who run a talk: the present moderators of its room, and its speakers. The room's own state
 * says who they are, so a node needs no programme to agree. The app has this in {@code chairs.ts}.
 *
 * @param talk empty for the room as a whole
 */
public record Chairs(History history, Room room, String talk) implements Predicate<UserId> {
  @Override
  public boolean test(UserId user) {
    return user.equals(room.id().author())
        || room.levels().of(user) >= room.levels().neededFor(Right.REDACT)
        || (room.joinRule() == JoinRule.PUBLIC && history.isStaff(user))
        || "true".equals(room.setting("speaker." + talk + "." + Ids.user(user)));
  }

  /** Those who may close a poll by that author. */
  public Predicate<UserId> orAuthor(UserId author) {
    return user -> user.equals(author) || test(user);
  }
}
