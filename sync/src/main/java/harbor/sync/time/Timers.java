package harbor.sync.time;

import java.util.PriorityQueue;

/** The protocol's only notion of time. Its owner moves it; equal moves give equal behaviour. */
public final class Timers {
  public static final long NEVER = Long.MAX_VALUE;

  /** Long enough ago for any rule, and safe to subtract from. */
  public static final long LONG_AGO = Long.MIN_VALUE / 4;

  private record Entry(long atMillis, long serial, Alarm alarm) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return atMillis != other.atMillis
          ? Long.compare(atMillis, other.atMillis)
          : Long.compare(serial, other.serial);
    }
  }

  /** A queue that has held more than this gives its memory back once it has drained. */
  private static final int ENTRIES_KEPT = 4_096;

  private PriorityQueue<Entry> entries = new PriorityQueue<>();
  private int mostEntries;
  private long nowMillis;
  private long serial;

  /** When the next alarm is, or long ago if one was set or cancelled since that was worked out. */
  private long nextMillis = LONG_AGO;

  public Timers(long nowMillis) {
    this.nowMillis = nowMillis;
  }

  public long now() {
    return nowMillis;
  }

  public long since(long thenMillis) {
    return nowMillis - thenMillis;
  }

  /** Moves the time without ringing anything. */
  public void moveTo(long millis) {
    nowMillis = Math.max(nowMillis, millis);
  }

  /** Rings every alarm that is due, and returns when the next one is. */
  public long ring() {
    if (nextMillis <= nowMillis) nextMillis = ringDue();
    return nextMillis;
  }

  private long ringDue() {
    mostEntries = Math.max(mostEntries, entries.size());
    if (mostEntries > ENTRIES_KEPT && entries.size() < mostEntries / 8) {
      entries = new PriorityQueue<>(entries);
      mostEntries = entries.size();
    }
    for (Entry next = entries.peek(); next != null; next = entries.peek()) {
      boolean current = next.alarm.atMillis == next.atMillis;
      if (current && next.atMillis > nowMillis) return next.atMillis;
      entries.remove();
      if (current) {
        next.alarm.atMillis = NEVER;
        next.alarm.action.run();
      }
    }
    return NEVER;
  }

  public Alarm alarm(Runnable action) {
    return new Alarm(action);
  }

  /** An action that is set for one moment at a time. */
  public final class Alarm {
    private final Runnable action;
    private long atMillis = NEVER;

    private Alarm(Runnable action) {
      this.action = action;
    }

    public void after(long delayMillis) {
      atMillis = nowMillis + delayMillis;
      entries.add(new Entry(atMillis, serial++, this));
      nextMillis = LONG_AGO;
    }

    /** Like {@link #after}, but never postpones. */
    public void within(long delayMillis) {
      if (nowMillis + delayMillis < atMillis) after(delayMillis);
    }

    public boolean isSet() {
      return atMillis != NEVER;
    }

    public void cancel() {
      if (isSet()) nextMillis = LONG_AGO;
      atMillis = NEVER;
    }
  }
}
