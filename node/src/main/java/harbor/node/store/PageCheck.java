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
 * keeps in memory at 8 bytes each.
 */
final class PageCheck {
  /** The sender is asked for so that they are read from {@code events_by_sender}. */
  private static final String TIMES = "SELECT time, sender FROM events WHERE room = ?";

  private static final String COUNT_AT = "SELECT COUNT(*) FROM events WHERE room = ? AND time = ?";

  private final CommitGroup group;
  private final Map<EventId, Times> byRoom = new HashMap<>();

  PageCheck(CommitGroup group) {
    this.group = group;
  }

  void placed(Placed placed) {
    Times times = byRoom.get(placed.room());
    if (times != null) times.add(placed.time());
  }

  /**
   * @param page must hold every event that is strictly between the two times
   */
  void check(EventId room, long earliest, long latest, List<Placed> page) {
    Times known = byRoom.get(room);
    if (known != null && agrees(known, room, earliest, latest, page)) return;
    // Only what the disk says now is proof: a rollback leaves the memory out of date.
    LongStream.Builder read = LongStream.builder();
    group.visit(TIMES, row -> read.add(row.number(0)), (Object) room.toBytes());
    Times times = new Times(read.build().sorted().toArray());
    if (!agrees(times, room, earliest, latest, page)) {
      throw group.damaged("two indexes disagree on a room's events");
    }
    if (times.size > 0) byRoom.put(room, times);
  }

  private boolean agrees(Times times, EventId room, long earliest, long latest, List<Placed> page) {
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
  private boolean agreesAt(Times times, EventId room, long time, int inPage) {
    int expected = times.countUpTo(time) - times.countBefore(time);
    return inPage == expected
        || group
            .list(COUNT_AT, row -> row.number(0), room.toBytes(), time)
            .contains((long) expected);
  }

  private static final class Times {
    private long[] ascending;
    private int size;

    Times(long[] ascending) {
      this.ascending = ascending;
      this.size = ascending.length;
    }

    void add(long time) {
      if (size == ascending.length) ascending = Arrays.copyOf(ascending, size + size / 4 + 16);
      int at = countUpTo(time);
      System.arraycopy(ascending, at, ascending, at + 1, size++ - at);
      ascending[at] = time;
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
