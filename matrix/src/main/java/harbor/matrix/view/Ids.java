package harbor.matrix.view;

import harbor.matrix.http.MatrixError;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Harbor's names in Matrix's spelling. */
public final class Ids {
  public static final String SERVER = "harbor";

  /** The sender of synthetic events. No badge can be this user. */
  public static final String SYSTEM_USER = "@harbor:" + SERVER;

  private static final Pattern USER = Pattern.compile("@u(0|[1-9][0-9]{0,9}):" + SERVER);
  private static final Pattern ROOM = Pattern.compile("!([0-9a-f]{40}):" + SERVER);
  private static final Pattern EVENT = Pattern.compile("\\$([0-9a-f]{40})");

  private Ids() {}

  public static String user(UserId user) {
    return "@" + user + ":" + SERVER;
  }

  public static String room(EventId room) {
    return "!" + room + ":" + SERVER;
  }

  public static String event(EventId event) {
    return "$" + event;
  }

  /** The name of a constant, as the API gives it. */
  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static boolean isUser(String text) {
    return USER.matcher(text).matches();
  }

  /**
   * The event that an id is or starts with: the ids of implied and synthetic events have a suffix.
   */
  public static @Nullable EventId eventBehind(String text) {
    Matcher matcher = EVENT.matcher(text);
    return matcher.lookingAt()
            && (matcher.end() == text.length() || text.charAt(matcher.end()) == '.')
        ? EventId.parse(matcher.group(1))
        : null;
  }

  public static UserId parseUser(String text) {
    long number = Long.parseLong(middle(USER, text, "A user id looks like @u17:harbor."));
    if (number > Integer.MAX_VALUE) throw MatrixError.invalid("No badge has so high a number.");
    return new UserId((int) number);
  }

  public static EventId parseRoom(String text) {
    if (text.startsWith("#")) throw MatrixError.notFound("Rooms have no aliases.");
    if (text.matches("!.+") && !ROOM.matcher(text).matches())
      throw MatrixError.notFound("There is no such room.");
    EventId room = EventId.parse(middle(ROOM, text, "That is not a Harbor room id."));
    if (room.equals(EventId.VENUE)) throw MatrixError.notFound("There is no such room.");
    return room;
  }

  public static EventId parseEvent(String text) {
    return EventId.parse(middle(EVENT, text, "That is not a Harbor event id."));
  }

  private static String middle(Pattern pattern, String text, String complaint) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.matches()) throw MatrixError.invalid(complaint);
    return matcher.group(1);
  }
}
