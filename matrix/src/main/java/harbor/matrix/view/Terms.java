package harbor.matrix.view;

import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Moderators;
import harbor.room.state.Moderators.Office;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where in a room's order the offices began and ended that a state event gives, so that a client
 * can tell what was done in office.
 *
 * @param byUser for the levels: the moderators
 * @param byDefault for the levels: whoever is not listed. For a speaker's setting: that speaker
 */
public record Terms(
    Map<UserId, NavigableMap<OrderKey, Office>> byUser, NavigableMap<OrderKey, Office> byDefault) {
  public static final String SPEAKER_PREFIX = "speaker.";

  /** Null if the levels have never given anyone an office. */
  static @Nullable Terms ofModerators(Moderators moderators) {
    boolean wasEveryones = moderators.changesOfDefault().containsValue(Office.HELD);
    Map<UserId, NavigableMap<OrderKey, Office>> byUser = new HashMap<>();
    for (UserId user : moderators.users()) {
      NavigableMap<OrderKey, Office> changes = moderators.changesOf(user);
      if (wasEveryones || changes.containsValue(Office.HELD)) byUser.put(user, changes);
    }
    return byUser.isEmpty() && !wasEveryones
        ? null
        : new Terms(byUser, moderators.changesOfDefault());
  }

  /** A window can have a withdrawal without the appointment, which then lies somewhere before. */
  public static NavigableMap<OrderKey, Office> ofSpeaker(Room room, String key, History history) {
    boolean hasGap = history.windows().containsKey(room.id());
    NavigableMap<OrderKey, Office> changes = new TreeMap<>();
    for (Placed write : room.writesUnder(key)) {
      Body.Setting setting = (Body.Setting) write.roomEvent().body();
      if (!setting.key().equals(key)) continue;
      boolean appoints = setting.value().equals("true");
      if (hasGap && changes.isEmpty() && !appoints) changes.put(room.creation().key(), Office.HELD);
      changes.put(write.key(), appoints ? Office.HELD : Office.NOT_HELD);
    }
    return changes;
  }
}
