package harbor.matrix.api;

import harbor.matrix.account.UrgentAnnouncement;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.Ids;
import harbor.matrix.view.ReportRooms;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Action;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.JoinRule;
import harbor.room.identity.UserId;
import java.util.Collection;
import java.util.List;

/**
 * What a node signs and drafts for nobody in a direct conversation, a report or the announcements.
 * The room's rules do not know these kinds of room, and must go on accepting what is stored. On the
 * node's thread.
 */
final class SpecialRooms {
  private SpecialRooms() {}

  static void requireFitting(Action action, Room room, Exchange exchange, Replica replica) {
    if (action instanceof Action.Configure change) requireSameKind(change, room, replica);
    if (action instanceof Action.SetJoinRule set && set.rule() == JoinRule.PUBLIC && isDirect(room))
      throw MatrixError.forbidden("A direct conversation cannot be made public.");
    if (action instanceof Action.Invite invite) {
      requireParty(invite.user(), room);
      if (ReportRooms.isReport(room, replica.history())
          && !invite.user().equals(room.id().author()))
        requireStaff(List.of(invite.user()), exchange, replica);
    }
    if (!replica.history().isStaff(exchange.session().user())
        && UrgentAnnouncement.isAlteredBy(action, room, replica))
      throw MatrixError.forbidden("Only an organiser can end or change an urgent announcement.");
  }

  /** Of those who are invited into a report. */
  static void requireStaff(Collection<UserId> invitees, Exchange exchange, Replica replica) {
    if (!ReportApi.staffOf(exchange, replica).containsAll(invitees))
      throw Exchange.missing(
          replica, MatrixError.forbidden("A report is only for its reporter and the organisers."));
  }

  private static boolean isDirect(Room room) {
    String parties = room.setting(RoomView.DIRECT);
    return parties != null && !parties.isEmpty() && room.joinRule() == JoinRule.INVITE;
  }

  private static void requireSameKind(Action.Configure change, Room room, Replica replica) {
    if (room.isSealed()
        && change.key().equals(Body.Setting.NAME)
        && ReportApi.ROOM_NAME.equals(change.value())
            != ReportRooms.isReport(room, replica.history()))
      throw MatrixError.forbidden("A report keeps its name, and no other room can take it.");
    if (change.key().equals(RoomView.DIRECT)
        && room.joinRule() == JoinRule.INVITE
        && !change.value().equals(room.setting(RoomView.DIRECT)))
      throw MatrixError.forbidden("Whom a direct conversation is with is settled when it is made.");
  }

  private static void requireParty(UserId invitee, Room room) {
    if (!isDirect(room)) return;
    String parties = String.valueOf(room.setting(RoomView.DIRECT));
    if (!invitee.equals(room.id().author()) && !parties.contains(Ids.user(invitee)))
      throw MatrixError.forbidden(
          "Nobody else can be invited into a direct conversation. Make a new room for the group.");
  }
}
