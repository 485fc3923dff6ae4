package harbor.room;

import harbor.room.event.Body.Setting;
import harbor.room.event.Kind;
import harbor.room.event.Right;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;

/**
 * A room's slow mode and its archiving. An honest device observes them, but they change no verdict:
 * clocks prove nothing, and what was said in good faith across a split must not be withdrawn.
 */
final class PostingLimits {
  /** How far back a device's last message is looked for, among its user's other events. */
  private static final int EVENTS_READ_MAX = 256;

  private PostingLimits() {}

  static void check(EventStore store, Room room, DeviceId author, Action action, long nowMillis)
      throws Refused {
    if (action instanceof Action.Sealed sealed && !sealed.isKeyShareIn(room.id()))
      check(store, room, author, sealed.post(), nowMillis);
    boolean posts = action instanceof Action.Post;
    if (!action.isPost()) return;
    if ("true".equals(room.setting(Setting.ARCHIVED))) {
      throw new Refused(Refused.Reason.RESTRICTED, "This room is archived.");
    }
    String seconds = room.setting(Setting.SLOW_MODE);
    if (!posts || seconds == null || !seconds.matches("[0-9]{1,4}")) return;
    if (moderates(room, author.user())) return;
    long gapMillis = 1_000 * Long.parseLong(seconds);
    for (Placed last : store.lastOfSender(room.id(), author.user(), EVENTS_READ_MAX)) {
      if (last.kind() != Kind.MESSAGE || !last.roomEvent().device().equals(author)) continue;
      long ageMillis = nowMillis - last.event().clock();
      // A clock that was set back must not silence its owner.
      if (ageMillis < 0 || ageMillis >= gapMillis) return;
      throw Refused.tooSoon(gapMillis - ageMillis);
    }
  }

  static boolean moderates(Room room, UserId user) {
    return user.equals(room.creation().roomEvent().sender())
        || room.isOfficial(user)
        || room.levels().of(user) >= room.levels().neededFor(Right.SETTINGS);
  }
}
