package harbor.matrix.feed;

import harbor.room.graph.ArrivalOrder;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How far a stock client has come in the store's {@link ArrivalOrder}. It rides in the sync token,
 * and unlike a position in the {@link Feed} it outlasts a restart.
 *
 * @param number the latest arrival when the token was made
 * @param followedOtherDisk the client has synced with a disk that was since lost, so it may hold
 *     rooms that this disk has yet to hear of
 * @param behind by {@linkplain RoomTag#nameOf name}, the rooms in which the client has been given
 *     only the events up to an earlier number
 */
record ArrivalCursor(long number, boolean followedOtherDisk, Map<String, Long> behind) {
  private static final Pattern NUMBER = Pattern.compile("\\.([no])([0-9]{1,18})");
  private static final Pattern BEHIND = Pattern.compile("\\.r([0-9]{1,18})x([0-9a-f]*)");

  /** Null if the token has none. */
  static @Nullable ArrivalCursor in(@Nullable String token) {
    Matcher number = NUMBER.matcher(token == null ? "" : token);
    if (!number.find()) return null;
    Map<String, Long> behind = new TreeMap<>();
    for (Matcher group = BEHIND.matcher(token); group.find(); ) {
      String names = group.group(2);
      for (int end = RoomTag.ROOM_DIGITS; end <= names.length(); end += RoomTag.ROOM_DIGITS)
        behind.put(names.substring(end - RoomTag.ROOM_DIGITS, end), Long.parseLong(group.group(1)));
    }
    return new ArrivalCursor(Long.parseLong(number.group(2)), number.group(1).equals("o"), behind);
  }

  /** Rooms share their number where they can, since after a restart all of them are behind. */
  String onto(String token) {
    Map<Long, String> names = new TreeMap<>();
    behind.forEach((name, from) -> names.merge(from, name, String::concat));
    StringBuilder text = new StringBuilder(token);
    text.append(followedOtherDisk ? ".o" : ".n").append(number);
    names.forEach((from, rooms) -> text.append(".r").append(from).append('x').append(rooms));
    return text.toString();
  }
}
