package harbor.room.graph;

import harbor.room.event.EventId;

/** An event's place in the one order. It is the same on every node, and never changes. */
public record OrderKey(long time, EventId id) implements Comparable<OrderKey> {
  /** Beyond every clock. */
  private static final long STAGE = 1L << 50;

  /** With this many, every time that an event can declare is free. */
  private static final int OVERDRAFTS_MAX = 64;

  /** How far an event may go beyond its needs, where it may not choose its time freely. */
  static final long STEP_MAX = 1L << 31;

  /** The most that one badge's {@link TimeCredits time credit} may be for. */
  static final long CREDIT_MAX = STAGE;

  /**
   * The latest time that an event may declare, if its needs give it this one.
   *
   * <p>Any time in the first stage is free. The second is climbed only in steps, so that an author
   * can always go past the last event. An overdraft may void the need that a step rested on, so
   * each one makes the stage that was being climbed free, and opens the next.
   */
  public static long reachFrom(long earliest, int overdrafts) {
    long free = freeTime(overdrafts);
    return Math.min(Math.max(earliest, free) + STEP_MAX, free + STAGE);
  }

  static long freeTime(int overdrafts) {
    return STAGE * (1 + Math.min(overdrafts, OVERDRAFTS_MAX));
  }

  @Override
  public int compareTo(OrderKey other) {
    return time != other.time ? Long.compare(time, other.time) : id.compareTo(other.id);
  }
}
