package harbor.sync.held;

import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Tells talk from events that were written long ago. Neither of an event's two times shows that
 * alone: its author's wall clock may be slow, and its room's order clock may be ahead.
 */
public final class EventAges {
  /** Talk is promised sooner than this, even across the internet and Bluetooth. */
  private static final long NEWS_MILLIS = 15_000;

  private static final long HISTORY_MILLIS = 1_800_000;
  private static final int ROOMS_MAX = 1_024;

  private final Timers timers;

  /** For each room that has had an event from the future: its order clock less the timers'. */
  private final Map<Integer, Long> offsets = new BoundedMap<>(ROOMS_MAX);

  private LongSupplier now = () -> 0;
  private LongPredicate isPast = millis -> false;

  EventAges(Timers timers) {
    this.timers = timers;
  }

  /**
   * @param isPast whether a moment of the venue's time is known to have passed
   */
  public void keepTimeBy(LongPredicate isPast) {
    this.isPast = isPast;
  }

  public void readTimeFrom(LongSupplier venueTime) {
    now = venueTime;
  }

  /** The venue's time, as well as this node knows it. */
  public long nowMillis() {
    return now.getAsLong();
  }

  /** For every new event. */
  public void note(Event any) {
    if (any instanceof RoomEvent event && !isPast.test(orderTimeOf(event)))
      offsets.merge(event.roomHint(), orderTimeOf(event) - timers.now(), Math::max);
  }

  /** Whether it is known to have been written too long ago to be talk. */
  public boolean isOld(Event any) {
    if (!(any instanceof RoomEvent event) || !isPast.test(event.clock() + NEWS_MILLIS))
      return false;
    long newsUntil = orderTimeOf(event) + NEWS_MILLIS;
    Long offset = offsets.get(event.roomHint());
    return isPast.test(newsUntil) || (offset != null && timers.now() + offset > newsUntil);
  }

  /** What has an earlier clock is history. Unlike {@link #isOld}, it needs no confirmed time. */
  public long historyEndMillis() {
    return Math.max(0, nowMillis() - HISTORY_MILLIS);
  }

  public boolean isHistory(Event event) {
    return event.clock() < historyEndMillis();
  }

  private static long orderTimeOf(RoomEvent event) {
    return event.clock() + event.advance();
  }
}
