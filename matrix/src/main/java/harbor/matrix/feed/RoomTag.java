package harbor.matrix.feed;

import harbor.room.event.EventId;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a stock client's token remembers of a room, and so what outlasts a restart of the node. */
enum RoomTag {
  /** The client holds the mark of an unsent message there. */
  MARKED('a', 64),

  /** The last sync may have set the client's state there back. */
  SET_BACK('b', 4);

  static final int ROOM_DIGITS = 8;

  /**
   * The token must fit in a request, so this name stands in for too many: any room may be meant.
   */
  static final String ANY = "z";

  private final int listedMax;
  private final String prefix;
  private final Pattern pattern;

  RoomTag(char digit, int listedMax) {
    this.listedMax = listedMax;
    this.prefix = "." + digit;
    this.pattern =
        Pattern.compile(Pattern.quote(prefix) + "(z|[0-9a-f]{" + ROOM_DIGITS + "})(?![0-9a-f])");
  }

  static String nameOf(EventId room) {
    return room.toString().substring(0, ROOM_DIGITS);
  }

  /** The {@linkplain #nameOf names} of the rooms with this tag. */
  Set<String> in(@Nullable String token) {
    Set<String> names = new TreeSet<>();
    Matcher tags = pattern.matcher(token == null ? "" : token);
    while (tags.find()) names.add(tags.group(1));
    return names;
  }

  String onto(String token, Set<String> names) {
    if (names.size() > listedMax || names.contains(ANY)) return token + prefix + ANY;
    StringBuilder text = new StringBuilder(token);
    for (String name : names) text.append(prefix).append(name);
    return text.toString();
  }
}
