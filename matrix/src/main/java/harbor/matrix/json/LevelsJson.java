package harbor.matrix.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.StateKey;
import harbor.matrix.view.Terms;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.graph.OrderKey;
import harbor.room.identity.UserId;
import harbor.room.state.Moderators.Office;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;

/** Power levels to and from the content of {@code m.room.power_levels}. */
public final class LevelsJson {
  /** Stock clients do not know that a creator is above every level, so they are told a number. */
  private static final int CREATOR_LEVEL = PowerLevels.LEVEL_MAX + 1;

  private static final int ORGANISER_LEVEL = CREATOR_LEVEL + 1;

  private static final Map<String, Right> RIGHTS =
      Map.of(
          StateKey.LEVELS,
          Right.GOVERN,
          StateKey.JOIN_RULE,
          Right.GOVERN,
          StateKey.NAME,
          Right.SETTINGS,
          StateKey.TOPIC,
          Right.SETTINGS,
          StateKey.SETTING,
          Right.SETTINGS,
          "m.room.message",
          Right.POST,
          "m.reaction",
          Right.POST);

  /** What a mention of the whole room needs. It is Matrix's default. */
  public static final int ROOM_MENTION_LEVEL = 50;

  private LevelsJson() {}

  static ObjectNode write(ClientEvent.Levels shown, UserId creator) {
    PowerLevels levels = shown.table();
    ObjectNode json = Json.object();
    for (Right right : Right.values()) {
      if (right != Right.GOVERN) json.put(fieldOf(right), levels.neededFor(right));
    }
    json.putObject("events")
        .put(StateKey.LEVELS, levels.neededFor(Right.GOVERN))
        .put(StateKey.JOIN_RULE, levels.neededFor(Right.GOVERN));
    json.put("users_default", levels.usersDefault());
    ObjectNode users = json.putObject("users");
    for (UserId user : shown.organisers()) users.put(Ids.user(user), ORGANISER_LEVEL);
    users.put(Ids.user(creator), CREATOR_LEVEL);
    levels.users().forEach((user, level) -> users.put(Ids.user(user), level));
    shown
        .former()
        .forEach(
            (user, until) ->
                json.withObjectProperty("chat.harbor.moderated_until")
                    .put(Ids.user(user), PageTokens.orderKey(until)));
    return json;
  }

  static ObjectNode write(Terms terms) {
    ObjectNode json = Json.object();
    json.set("default", write(terms.byDefault()));
    new TreeMap<>(terms.byUser()).forEach((user, own) -> json.set(Ids.user(user), write(own)));
    return json;
  }

  private static ObjectNode write(Map<OrderKey, Office> changes) {
    ObjectNode json = Json.object();
    changes.forEach((key, office) -> json.put(PageTokens.orderKey(key), Ids.word(office)));
    return json;
  }

  /**
   * What is left out takes its usual value. An entry for the creator changes nothing, nor one at an
   * organiser's level.
   */
  public static PowerLevels read(Fields content, UserId creator) {
    Fields events = content.object("events");
    Map<Right, Integer> needed = new EnumMap<>(Right.class);
    for (Right right : Right.values()) {
      Fields holder = right == Right.GOVERN ? events : content;
      needed.put(right, holder.number(fieldOf(right), PowerLevels.USUAL.neededFor(right)));
    }
    int usersDefault = content.number("users_default", 0);
    Map<UserId, Integer> users = new TreeMap<>();
    Fields listed = content.object("users");
    for (String user : listed.names()) {
      users.put(Ids.parseUser(user), listed.number(user, usersDefault));
    }
    users.remove(creator);
    users.values().removeIf(level -> level == ORGANISER_LEVEL);
    PowerLevels levels = new PowerLevels(needed, usersDefault, users);
    Fields notifications = content.object("notifications");
    for (String kind : notifications.names()) {
      if (notifications.number(kind, ROOM_MENTION_LEVEL) != ROOM_MENTION_LEVEL) {
        throw MatrixError.unsupported("The level for notifying a whole room cannot be changed.");
      }
    }
    for (String type : events.names()) checkKept(type, events, levels);
    return levels;
  }

  /**
   * As {@link #read}, for a new room. Clients list levels for many types of event by habit. Those
   * that nobody can send here have nothing to govern, and are left out.
   */
  public static PowerLevels readOverride(Fields override, UserId creator) {
    ObjectNode content = override.copy();
    ObjectNode events = override.object("events").copy();
    content.set("events", events);
    for (String type : override.object("events").names()) {
      if (!RIGHTS.containsKey(type) && !type.equals("m.room.redaction")) events.remove(type);
    }
    return read(Json.parse(Json.bytes(content)), creator);
  }

  /** A level that Harbor would not enforce is refused, and not dropped in silence. */
  private static void checkKept(String type, Fields events, PowerLevels levels) {
    Right right = RIGHTS.get(type);
    if (right == null) throw MatrixError.unsupported("A level is given for an unknown event type.");
    int level = levels.neededFor(right);
    if (events.number(type, level) != level) {
      throw MatrixError.unsupported(type + " cannot have a level of its own.");
    }
  }

  private static String fieldOf(Right right) {
    return switch (right) {
      case POST -> "events_default";
      case SETTINGS -> "state_default";
      case GOVERN -> StateKey.LEVELS;
      case INVITE, REDACT, KICK, BAN -> Ids.word(right);
    };
  }
}
