package harbor.room;

import harbor.room.event.Body.Setting;
import harbor.room.event.JoinRule;
import org.jspecify.annotations.Nullable;

/** All that a search of the directory needs to know of a room. */
record Heading(boolean isPublic, @Nullable String name, @Nullable String topic) {
  static Heading of(Room room) {
    return new Heading(
        room.joinRule() == JoinRule.PUBLIC,
        room.shownSetting(Setting.NAME),
        room.shownSetting(Setting.TOPIC));
  }
}
