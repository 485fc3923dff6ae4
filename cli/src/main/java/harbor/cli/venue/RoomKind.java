package harbor.cli.venue;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body.Setting;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.identity.UserId;
import java.util.Collection;

/** The rooms that an organiser can make. */
enum RoomKind {
  PUBLIC,
  /** End-to-end encrypted. */
  INVITE,
  /** Every badge follows it, and organisers post. */
  ANNOUNCEMENTS;

  static final int ORGANISER_LEVEL = 100;
  static final int MODERATOR_LEVEL = 50;

  EventId create(VenueFolder venue, String name, Collection<UserId> moderators) throws Refused {
    PowerLevels levels = raise(PowerLevels.USUAL, moderators, MODERATOR_LEVEL);
    // In a public room an organiser's badge is enough.
    if (this == INVITE) levels = raise(levels, venue.organisers(), ORGANISER_LEVEL);
    if (this == ANNOUNCEMENTS) levels = levels.requiring(Right.POST, ORGANISER_LEVEL);
    JoinRule rule = this == INVITE ? JoinRule.INVITE : JoinRule.PUBLIC;
    EventId room = venue.act(EventId.VENUE, new Action.Create(rule, levels, this == INVITE));
    venue.act(room, new Action.Configure(Setting.NAME, name));
    if (this == ANNOUNCEMENTS) venue.act(room, new Action.Configure(Setting.ANNOUNCEMENTS, "true"));
    return room;
  }

  /** Lowers nobody: this folder has not seen what they did, so a demotion would undo all of it. */
  static PowerLevels raise(PowerLevels levels, Collection<UserId> users, int level) {
    for (UserId each : users) levels = levels.with(each, Math.max(levels.of(each), level));
    return levels;
  }
}
