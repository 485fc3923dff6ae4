package harbor.room.graph;

import harbor.room.event.EventId;

/** An event's place in the one order. It is the same on every node, and never changes. */
public record OrderKey(long time, EventId id) implements Comparable<OrderKey> {
  /** Beyond every clock. Up to here an event may advance as far as it likes. */
  private static final long FREE_TIME_MAX = 1L << 50;

  /** How far it may advance beyond that, so that no chain of events can overflow the time. */
  private static final long STEP_MAX = 1L << 31;

  /** The latest time that an event can have, if its clock and its needs give it this one. */
  public static long reachFrom(long earliest) {
    return Math.max(earliest, FREE_TIME_MAX) + STEP_MAX;
  }

  @Override
  public int compareTo(OrderKey other) {
    return time != other.time ? Long.compare(time, other.time) : id.compareTo(other.id);
  }
}
