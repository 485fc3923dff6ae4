package harbor.node.store;

import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Notices an event that a damaged index has left out of a page of a room's history. It counts the
 * page against the times of the room's events, which it reads once, from another index, and then
 * keeps in memory at 8 bytes each. A page in the order of arrival is compared in the same way with
 * the arrival numbers, which are counted against that other index when they are read.
 */
final class PageCheck {
  /** The sender is asked for so that they are read from {@code events_by_sender}. */
  private static final String TIMES = "SELECT time, sender FROM events WHERE room = ?";

  private static final String COUNT_AT = "SELECT COUNT(*) FROM events WHERE room = ? AND time = ?";

  private static final String ARRIVALS =
      "SELECT arrival FROM events WHERE room = ? AND arrival IS NOT NULL";

  private final CommitGroup group;
  private final Map<EventId, Numbers> byRoom = new HashMap<>();
  private final Map<EventId, Numbers> arrivalsByRoom = new HashMap<>();

  PageCheck(CommitGroup group) {
    this.group = group;
  }

  void placed(Placed placed, long arrival) {
    Numbers times = byRoom.get(placed.room());
    if (times != null) times.add(placed.time());
    Numbers arrivals = arrivalsByRoom.get(placed.room());
    if (arrivals != null) arrivals.add(arrival);
  }

  /**
   * @param page must hold every event that is strictly between the two times
   */
  void check(EventId room, long earliest, long latest, List<Placed> page) {
    Numbers known = byRoom.get(room);
    if (known != null && agrees(known, room, earliest, latest, page)) return;
    // Only what the disk says now is proof: a rollback leaves the memory out of date.
    Numbers times = read(TIMES, room);
    if (!agrees(times, room, earliest, latest, page)) {
      throw group.damaged("two indexes disagree on a room's events");
    }
    if (times.size > 0) byRoom.put(room, times);
  }

  /**
   * @param page must be the room's first arrival numbers after that one, up to the limit
   */
  void checkArrivals(EventId room, long after, int limit, long[] page) {
    Numbers known = arrivalsByRoom.get(room);
    if (known != null && Arrays.equals(page, known.after(after, limit))) return;
    Numbers arrivals = read(ARRIVALS, room);
    if (arrivals.size != read(TIMES, room).size
        || !Arrays.equals(page, arrivals.after(after, limit))) {
      throw group.damaged("two indexes disagree on a room's events");
    }
    if (arrivals.size > 0) arrivalsByRoom.put(room, arrivals);
  }

  private Numbers read(String sql, EventId room) {
    LongStream.Builder read = LongStream.builder();
    group.visit(sql, row -> read.add(row.number(0)), (Object) room.toBytes());
    return new Numbers(read.build().sorted().toArray());
  }

  private boolean agrees(
      Numbers times, EventId room, long earliest, long latest, List<Placed> page) {
    int between = 0;
    int atEarliest = 0;
    int atLatest = 0;
    for (Placed each : page) {
      if (each.time() == earliest) atEarliest++;
      else if (each.time() == latest) atLatest++;
      else between++;
    }
    return between == Math.max(0, times.countBefore(latest) - times.countUpTo(earliest))
        && agreesAt(times, room, earliest, atEarliest)
        && agreesAt(times, room, latest, atLatest);
  }

  /** Of the events that share the time of one of its ends, a page may hold only some. */
  private boolean agreesAt(Numbers times, EventId room, long time, int inPage) {
    int expected = times.countUpTo(time) - times.countBefore(time);
    return inPage == expected
        || group
            .list(COUNT_AT, row -> row.number(0), room.toBytes(), time)
            .contains((long) expected);
  }

  /** Times or arrival numbers, in order. */
  private static final class Numbers {
    private long[] ascending;
    private int size;

    Numbers(long[] ascending) {
      this.ascending = ascending;
      this.size = ascending.length;
    }

    void add(long time) {
      if (size == ascending.length) ascending = Arrays.copyOf(ascending, size + size / 4 + 16);
      int at = countUpTo(time);
      System.arraycopy(ascending, at, ascending, at + 1, size++ - at);
      ascending[at] = time;
    }

    long[] after(long time, int limit) {
      int from = countUpTo(time);
      return Arrays.copyOfRange(ascending, from, from + Math.min(limit, size - from));
    }

    int countUpTo(long time) {
      return time == Long.MAX_VALUE ? size : countBefore(time + 1);
    }

    int countBefore(long time) {
      int low = 0;
      int high = size;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (ascending[middle] < time) low = middle + 1;
        else high = middle;
      }
      return low;
    }
  }
}
