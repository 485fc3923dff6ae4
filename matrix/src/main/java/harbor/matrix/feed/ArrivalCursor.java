package harbor.matrix.feed;

import harbor.room.graph.ArrivalOrder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How far a stock client has come in the store's {@link ArrivalOrder}. It rides in the sync token,
 * and unlike a position in the {@link Feed} it outlasts a restart.
 *
 * @param number the latest arrival when the token was made
 * @param followedOtherDisk the client has synced with a disk that was since lost, so it may hold
 *     rooms and events that this disk has yet to hear of
 */
record ArrivalCursor(long number, boolean followedOtherDisk) {
  private static final Pattern NUMBER = Pattern.compile("\\.([no])([0-9]{1,18})");

  /** Null if the token has none. */
  static @Nullable ArrivalCursor in(@Nullable String token) {
    Matcher number = NUMBER.matcher(token == null ? "" : token);
    if (!number.find()) return null;
    return new ArrivalCursor(Long.parseLong(number.group(2)), number.group(1).equals("o"));
  }

  String onto(String token) {
    return token + (followedOtherDisk ? ".o" : ".n") + number;
  }
}
