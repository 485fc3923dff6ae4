package harbor.room;

import harbor.room.event.Body.Setting;
import harbor.room.event.JoinRule;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What someone who came by the poster may not do while a room or the venue is closed to such
 * visitors. Like the {@link PostingLimits}, this binds an honest device and changes no verdict.
 */
final class VisitorLimits {
  private VisitorLimits() {}

  /**
   * @param room null for the venue's own, and for one that is being made
   */
  static void check(History history, @Nullable Room room, UserId visitor, Action action)
      throws Refused {
    boolean moderates = room != null && PostingLimits.moderates(room, visitor);
    if (room != null && isClosed(room, history) && !moderates && writesIn(room, action))
      throw new Refused(Refused.Reason.RESTRICTED, "Guests cannot post in this room.");
    // Private talk goes on, so that a visitor can still report someone.
    boolean writesInPublic =
        room != null
            && room.joinRule() == JoinRule.PUBLIC
            && !(moderates && history.isOfficial(room))
            && writesIn(room, action);
    if ((writesInPublic || reachesStrangers(action, room, history))
        && history.publicRooms().announcements().stream().anyMatch(it -> isClosed(it, history)))
      throw new Refused(Refused.Reason.RESTRICTED, "Guests can only read for now.");
  }

  private static boolean isClosed(Room room, History history) {
    Directory directory = history.publicRooms();
    return "true"
        .equals(
            directory.isAnnouncements(room)
                ? directory.organisersSetting(room, Setting.CLOSED_TO_VISITORS)
                : room.setting(Setting.CLOSED_TO_VISITORS));
  }

  /** All does, but to come, to go, to delete or to hand a key on without a word of one's own. */
  private static boolean writesIn(Room room, Action action) {
    if (action instanceof Action.Join join) return !join.reason().isEmpty();
    if (action instanceof Action.Leave leave) return !leave.reason().isEmpty();
    if (action instanceof Action.Redact redaction) return !redaction.reason().isEmpty();
    if (action instanceof Action.Sealed sealed) return !sealed.isKeyShareIn(room.id());
    return true;
  }

  /** Whether it is shown to someone who is in no private room with its author. */
  private static boolean reachesStrangers(Action action, @Nullable Room room, History history) {
    if (action instanceof Action.Create create) return create.rule() == JoinRule.PUBLIC;
    if (action instanceof Action.SetJoinRule set) return set.rule() == JoinRule.PUBLIC;
    if (action instanceof Action.Invite invite) return !isStaff(invite.user(), history);
    if (action instanceof Action.Ban ban) return isOutsider(ban.user(), room);
    if (action instanceof Action.Kick kick) return isOutsider(kick.user(), room);
    if (action instanceof Action.Unban unban) return !unban.reason().isEmpty();
    return action instanceof Action.Rename;
  }

  private static boolean isOutsider(UserId user, @Nullable Room room) {
    Membership membership = room == null ? Membership.NONE : room.membership(user);
    return membership != Membership.JOINED && membership != Membership.INVITED;
  }

  /** A report goes to every organiser, also one who has not signed in yet. */
  private static boolean isStaff(UserId user, History history) {
    if (history.isStaff(user)) return true;
    Directory directory = history.publicRooms();
    for (Room announcements : directory.announcements()) {
      String staff = directory.organisersSetting(announcements, Setting.STAFF);
      if (staff != null && Arrays.asList(staff.split(",", -1)).contains("u" + user.number()))
        return true;
    }
    return false;
  }
}
