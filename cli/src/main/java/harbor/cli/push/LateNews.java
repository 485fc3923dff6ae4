package harbor.cli.push;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds what reached the server late until the server has caught up, since its end, correction or
 * deletion may be among what is still to come. Times are steady milliseconds.
 */
final class LateNews {
  /** What comes sooner than this is live talk, and waits for nothing. */
  static final long LATE_MILLIS = 5_000;

  /** The first events of a backlog can come before the server hears how many there are. */
  private static final long HOLD_MIN_MILLIS = 2_000;

  /** A liar can keep a server catching up, and must not keep an alarm from anyone. */
  private static final long HOLD_MAX_MILLIS = 600_000;

  /** A short outage leaves only a short backlog. */
  private static final int HOLD_PER_LATENESS = 5;

  private record Hold(long earliest, long latest) {
    boolean isOver(long now, boolean isCatchingUp) {
      return now >= (isCatchingUp ? latest : earliest);
    }
  }

  private final Map<News, Hold> held = new LinkedHashMap<>();

  void hold(News news, long lateMillis, long now) {
    long longest = Math.min(HOLD_MAX_MILLIS, HOLD_PER_LATENESS * lateMillis);
    held.putIfAbsent(news, new Hold(now + HOLD_MIN_MILLIS, now + longest));
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  /** In the order of their arrival. */
  List<News> takeDue(long now, boolean isCatchingUp) {
    List<News> due = new ArrayList<>();
    held.forEach(
        (news, hold) -> {
          if (hold.isOver(now, isCatchingUp)) due.add(news);
        });
    due.forEach(held::remove);
    return due;
  }
}
