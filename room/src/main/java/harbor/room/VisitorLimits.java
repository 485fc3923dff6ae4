package harbor.room;

import harbor.room.event.Body.Setting;
import harbor.room.event.JoinRule;
import harbor.room.identity.UserId;
import org.jspecify.annotations.Nullable;

/**
 * What someone who came by the poster may not do while a room or the venue is closed to such
 * visitors. Like the {@link PostingLimits}, this binds an honest device and changes no verdict.
 */
final class VisitorLimits {
  private VisitorLimits() {}

  static void check(History history, @Nullable Room room, UserId visitor, Action action)
      throws Refused {
    boolean posts =
        action instanceof Action.Sealed sealed
            ? room != null && !sealed.isKeyShareIn(room.id())
            : action.isPost();
    boolean moderates = room != null && PostingLimits.moderates(room, visitor);
    if (room != null && posts && isClosed(room) && !moderates)
      throw new Refused(Refused.Reason.RESTRICTED, "Guests cannot post in this room.");
    // Private talk goes on, so that a visitor can still report someone.
    boolean reachesStrangers =
        room != null && posts
            ? room.joinRule() == JoinRule.PUBLIC && !(moderates && history.isOfficial(room))
            : opensARoom(action)
                || (action instanceof Action.Invite invite && !mayBeStaff(invite.user(), history));
    if (reachesStrangers
        && history.publicRooms().announcements().stream().anyMatch(VisitorLimits::isClosed))
      throw new Refused(Refused.Reason.RESTRICTED, "Guests can only read for now.");
  }

  private static boolean isClosed(Room room) {
    return "true".equals(room.setting(Setting.CLOSED_TO_VISITORS));
  }

  private static boolean opensARoom(Action action) {
    return (action instanceof Action.Create create && create.rule() == JoinRule.PUBLIC)
        || (action instanceof Action.SetJoinRule set && set.rule() == JoinRule.PUBLIC);
  }

  /** A report goes to every organiser, also one who has not signed in yet. */
  private static boolean mayBeStaff(UserId user, History history) {
    return history.isStaff(user) || history.badgeOf(user) == null;
  }
}
