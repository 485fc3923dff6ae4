package harbor.matrix.feed;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rooms in which some work for a client is unfinished, each with the arrival number that it has
 * reached. It rides in the sync token, which must fit in a request. So only the first rooms by
 * {@linkplain RoomTag#nameOf name} are listed, and all later ones share their lowest number. Work
 * must therefore be done in the order of the names.
 */
final class RoomPositions {
  static final int LISTED_MAX = 64;

  private static final Pattern GROUP = Pattern.compile("\\.([rw])([0-9]{1,18})([xy])([0-9a-f]*)");

  private final Map<String, Long> listed = new HashMap<>();
  private @Nullable String firstUnlisted;
  private long unlistedNumber;

  /**
   * @param tag tells one kind of work from another
   */
  RoomPositions(@Nullable String token, char tag) {
    for (Matcher group = GROUP.matcher(token == null ? "" : token); group.find(); ) {
      if (group.group(1).charAt(0) != tag) continue;
      long number = Long.parseLong(group.group(2));
      String names = group.group(4);
      if (group.group(3).equals("y")) {
        firstUnlisted = names;
        unlistedNumber = number;
        continue;
      }
      for (int end = RoomTag.ROOM_DIGITS; end <= names.length(); end += RoomTag.ROOM_DIGITS)
        listed.put(names.substring(end - RoomTag.ROOM_DIGITS, end), number);
    }
  }

  boolean isEmpty() {
    return listed.isEmpty() && firstUnlisted == null;
  }

  /** Null if nothing is left to do in that room. */
  @Nullable Long of(String name) {
    if (firstUnlisted != null && name.compareTo(firstUnlisted) >= 0) return unlistedNumber;
    return listed.get(name);
  }

  /** Rooms share their number where they can, since after a restart all of them have the same. */
  static String onto(String token, char tag, SortedMap<String, Long> positions) {
    Map<Long, String> names = new TreeMap<>();
    StringBuilder text = new StringBuilder(token);
    int count = 0;
    for (Map.Entry<String, Long> room : positions.entrySet()) {
      if (count++ == LISTED_MAX) {
        long lowest = positions.tailMap(room.getKey()).values().stream().reduce(Math::min).get();
        text.append('.').append(tag).append(lowest).append('y').append(room.getKey());
        break;
      }
      names.merge(room.getValue(), room.getKey(), String::concat);
    }
    names.forEach(
        (from, rooms) -> text.append('.').append(tag).append(from).append('x').append(rooms));
    return text.toString();
  }
}
