package harbor.matrix.feed;

import harbor.room.event.EventId;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rooms in which some work for a client is unfinished, each with the arrival number that it has
 * reached. It rides in the sync token, which must fit in a request. So only the first rooms by
 * {@linkplain SyncToken#nameOf name} are listed, and all later ones share their lowest number. Work
 * must therefore be done in the order of the names.
 */
public record RoomPositions(
    SortedMap<String, Long> listed, @Nullable String firstUnlisted, long unlistedNumber) {
  public static final int LISTED_MAX = 64;

  private static final Pattern GROUP = Pattern.compile("\\.([rw])([0-9]{1,18})([xy])([0-9a-f]*)");

  public static RoomPositions from(SortedMap<String, Long> positions) {
    String firstUnlisted = positions.keySet().stream().skip(LISTED_MAX).findFirst().orElse(null);
    if (firstUnlisted == null) return new RoomPositions(positions, null, 0);
    long lowest = positions.tailMap(firstUnlisted).values().stream().reduce(Math::min).get();
    return new RoomPositions(positions.headMap(firstUnlisted), firstUnlisted, lowest);
  }

  /**
   * @param tag tells one kind of work from another
   */
  static RoomPositions in(String token, char tag) {
    SortedMap<String, Long> listed = new TreeMap<>();
    String firstUnlisted = null;
    long unlistedNumber = 0;
    for (Matcher group = GROUP.matcher(token); group.find(); ) {
      if (group.group(1).charAt(0) != tag) continue;
      long number = Long.parseLong(group.group(2));
      String names = group.group(4);
      if (group.group(3).equals("y")) {
        firstUnlisted = names;
        unlistedNumber = number;
        continue;
      }
      for (int end = SyncToken.ROOM_DIGITS; end <= names.length(); end += SyncToken.ROOM_DIGITS)
        listed.put(names.substring(end - SyncToken.ROOM_DIGITS, end), number);
    }
    return new RoomPositions(listed, firstUnlisted, unlistedNumber);
  }

  public boolean isEmpty() {
    return listed.isEmpty() && firstUnlisted == null;
  }

  /** Null if nothing is left to do in that room. */
  public @Nullable Long of(EventId room) {
    String name = SyncToken.nameOf(room);
    if (firstUnlisted != null && name.compareTo(firstUnlisted) >= 0) return unlistedNumber;
    return listed.get(name);
  }

  /** Rooms share their number where they can, since after a restart all of them have the same. */
  String text(char tag) {
    StringBuilder text = new StringBuilder();
    if (firstUnlisted != null)
      text.append('.').append(tag).append(unlistedNumber).append('y').append(firstUnlisted);
    Map<Long, String> names = new TreeMap<>();
    listed.forEach((name, number) -> names.merge(number, name, String::concat));
    names.forEach(
        (from, rooms) -> text.append('.').append(tag).append(from).append('x').append(rooms));
    return text.toString();
  }
}
