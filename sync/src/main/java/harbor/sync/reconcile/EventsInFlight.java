package harbor.sync.reconcile;

import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * What a server has named while its log shows this node to be level with it. Under steady talk some
 * such events are always on their way, so one is a gap only once it is overdue. {@code
 * LevelUnderTalkTest} needs it.
 */
final class EventsInFlight {
  private static final int EVENTS_MAX = 4_096;
  private static final long ROUND_TRIPS = 2;
  private static final long REVIEW_MILLIS = 100;

  private record Naming(Neighbour by, long atMillis) {}

  private final SyncContext context;
  private final BiConsumer<Integer, Neighbour> onOverdue;
  private final Map<Integer, Naming> namings = new BoundedMap<>(EVENTS_MAX);
  private final Timers.Alarm review;

  EventsInFlight(SyncContext context, BiConsumer<Integer, Neighbour> onOverdue) {
    this.context = context;
    this.onOverdue = onOverdue;
    this.review = context.timers.alarm(this::review);
  }

  /** Returns false if the event is a gap at once. */
  boolean takes(int hint, Neighbour speaker) {
    if (!speaker.isLevelByLog()) return false;
    namings.putIfAbsent(hint, new Naming(speaker, context.timers.now()));
    review.within(REVIEW_MILLIS);
    return true;
  }

  private void review() {
    namings.keySet().removeIf(context.held::hasHint);
    namings.forEach(
        (hint, naming) -> {
          if (isOverdue(naming)) onOverdue.accept(hint, naming.by());
        });
    namings.values().removeIf(this::isOverdue);
    if (!namings.isEmpty()) review.after(REVIEW_MILLIS);
  }

  private boolean isOverdue(Naming naming) {
    Neighbour by = naming.by();
    return !by.lane.isOpen()
        || !by.isLevelByLog()
        || context.timers.since(naming.atMillis()) > ROUND_TRIPS * by.lane.bulkRoundTripMillis();
  }
}
