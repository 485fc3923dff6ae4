package harbor.matrix.view;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import org.jspecify.annotations.Nullable;

/** Where a state event goes in Matrix's map of a room's state. */
public record StateKey(String type, String key) {
  public static final String CREATE = "m.room.create";
  public static final String MEMBER = "m.room.member";
  public static final String LEVELS = "m.room.power_levels";
  public static final String JOIN_RULE = "m.room.join_rules";
  public static final String NAME = "m.room.name";
  public static final String TOPIC = "m.room.topic";

  public static final String HISTORY = "m.room.history_visibility";

  /** A setting that Matrix has no type for. */
  public static final String SETTING = "chat.harbor.setting";

  public static StateKey sole(String type) {
    return new StateKey(type, "");
  }

  public static StateKey member(UserId user) {
    return new StateKey(MEMBER, Ids.user(user));
  }

  public static StateKey setting(String key) {
    return switch (key) {
      case Body.Setting.NAME -> sole(NAME);
      case Body.Setting.TOPIC -> sole(TOPIC);
      default -> new StateKey(SETTING, key);
    };
  }

  /** Null for what is not state. A creation fills four more slots, until others replace it. */
  public static @Nullable StateKey of(Placed placed) {
    return switch (placed.kind()) {
      case CREATE -> sole(CREATE);
      case SET_POWER -> sole(LEVELS);
      case SET_JOIN_RULE -> sole(JOIN_RULE);
      case SETTING -> setting(((Body.Setting) placed.roomEvent().body()).key());
      case JOIN, LEAVE, INVITE, KICK, BAN, UNBAN -> member(requireNonNull(placed.subject()));
      default -> null;
    };
  }

  /** The inverse of {@link #setting}. */
  public @Nullable String settingKey() {
    if (equals(sole(NAME))) return Body.Setting.NAME;
    if (equals(sole(TOPIC))) return Body.Setting.TOPIC;
    return equals(setting(key)) ? key : null;
  }
}
