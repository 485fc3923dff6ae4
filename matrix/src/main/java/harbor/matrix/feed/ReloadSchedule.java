package harbor.matrix.feed;

import harbor.room.event.EventId;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rooms that a stock client has been shown out of order, and when it is to read them again. It
 * rides at the end of the sync token, so the node remembers nothing and a lost response loses
 * nothing.
 *
 * @param rooms the first digits of their ids; a clash costs only a needless reading
 * @param deadlineMillis the latest time for the reading, however long late events keep coming
 * @param notBeforeMillis the earliest time, so that readings stay apart
 */
public record ReloadSchedule(
    Set<String> rooms, long dueMillis, long deadlineMillis, long notBeforeMillis) {
  /** A catch-up comes in bursts, and one reading at its end is enough. */
  public static final long QUIET_MILLIS = 3_000;

  public static final long PERIOD_MILLIS = 30_000;
  public static final ReloadSchedule NONE = new ReloadSchedule(Set.of(), 0, 0, 0);

  private static final int ROOM_DIGITS = 4;
  private static final Pattern SUFFIX =
      Pattern.compile("-([0-9]{1,15})-([0-9]{1,15})-([0-9]{1,15})-(z|[0-9a-f]*)");

  /** The token must fit in a request, so beyond this many all rooms are read again. */
  private static final int ROOMS_MAX = 128;

  private static final String ALL = "z";

  static ReloadSchedule in(@Nullable String token) {
    Matcher parts = SUFFIX.matcher(token == null ? "" : token);
    if (!parts.find()) return NONE;
    Set<String> rooms = new TreeSet<>();
    String digits = parts.group(4);
    if (digits.equals(ALL)) rooms.add(ALL);
    for (int end = ROOM_DIGITS; end <= digits.length(); end += ROOM_DIGITS) {
      rooms.add(digits.substring(end - ROOM_DIGITS, end));
    }
    return new ReloadSchedule(
        rooms,
        Long.parseLong(parts.group(1)),
        Long.parseLong(parts.group(2)),
        Long.parseLong(parts.group(3)));
  }

  /** The token, with this in place of any other schedule. */
  String onto(String token) {
    String bare = SUFFIX.matcher(token).replaceFirst("");
    if (equals(NONE)) return bare;
    String times = dueMillis + "-" + deadlineMillis + "-" + notBeforeMillis;
    boolean all = rooms.size() > ROOMS_MAX || rooms.contains(ALL);
    return bare + "-" + times + "-" + (all ? ALL : String.join("", rooms));
  }

  public boolean covers(EventId room) {
    return rooms.contains(ALL) || rooms.contains(nameOf(room));
  }

  /** {@link Long#MAX_VALUE} if no reading is owed. */
  public long waitMillis(long nowMillis) {
    return rooms.isEmpty() ? Long.MAX_VALUE : Math.max(0, dueMillis - nowMillis);
  }

  public ReloadSchedule with(EventId room, long nowMillis) {
    long deadline = rooms.isEmpty() ? nowMillis + PERIOD_MILLIS : deadlineMillis;
    long due = Math.max(notBeforeMillis, Math.min(nowMillis + QUIET_MILLIS, deadline));
    Set<String> more = new TreeSet<>(rooms);
    more.add(nameOf(room));
    return new ReloadSchedule(more, due, deadline, notBeforeMillis);
  }

  /** The client may show what was withdrawn until then, so the reading waits for no quiet. */
  public ReloadSchedule withGapIn(EventId room, long nowMillis) {
    return new ReloadSchedule(with(room, nowMillis).rooms, nowMillis, nowMillis + PERIOD_MILLIS, 0);
  }

  public boolean isOverdue(long nowMillis) {
    return nowMillis >= deadlineMillis;
  }

  public ReloadSchedule postponed(long nowMillis) {
    return new ReloadSchedule(rooms, nowMillis + QUIET_MILLIS, deadlineMillis, notBeforeMillis);
  }

  public static ReloadSchedule mendedAt(long nowMillis) {
    return new ReloadSchedule(Set.of(), 0, 0, nowMillis + PERIOD_MILLIS);
  }

  private static String nameOf(EventId room) {
    return room.toString().substring(0, ROOM_DIGITS);
  }
}
