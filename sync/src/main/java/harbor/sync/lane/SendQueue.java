package harbor.sync.lane;

import harbor.sync.time.Timers;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The one queue of a radio's connections. It spends the radio's rate on the most urgent frame,
 * whichever peer that is for, and otherwise on each peer in turn.
 */
final class SendQueue {
  interface Flow {
    /**
     * Sends one frame at most, with nothing below this priority. For more it must {@link #await}
     * another turn.
     */
    void takeTurn(Priority least);
  }

  private final RateController rate;
  private final RateController backfillRate;
  private final Timers.Alarm serve;

  /** Only the priorities at which some are waiting. */
  private final Map<Priority, Set<Flow>> lines = new EnumMap<>(Priority.class);

  private final Map<Priority, Integer> passedOver = new EnumMap<>(Priority.class);
  private final Map<Flow, Priority> places = new HashMap<>();

  SendQueue(RateController rate, RateController backfillRate, Timers timers) {
    this.backfillRate = backfillRate;
    this.rate = rate;
    this.serve = timers.alarm(this::serve);
  }

  /**
   * @param priority of its most urgent frame
   */
  void await(Flow flow, Priority priority) {
    if (places.get(flow) == priority) return;
    remove(flow);
    places.put(flow, priority);
    lines.computeIfAbsent(priority, each -> new LinkedHashSet<>()).add(flow);
    serve.within(0);
  }

  private void serve() {
    int backfilling = lines.getOrDefault(Priority.BULK, Set.of()).size();
    int others = places.size() - backfilling;
    long wait = others == 0 ? Timers.NEVER : rate.waitMillis(others);
    if (wait == 0) takeNext(nextAwaited()).takeTurn(Priority.RECONCILIATION);
    else if (backfilling > 0) {
      wait = Math.min(wait, backfillRate.waitMillis(backfilling));
      if (wait == 0) takeNext(Priority.BULK).takeTurn(Priority.BULK);
    }
    if (wait != Timers.NEVER) serve.after(wait);
  }

  private Flow takeNext(Priority priority) {
    Flow next = Objects.requireNonNull(lines.get(priority)).iterator().next();
    remove(next);
    return next;
  }

  private Priority nextAwaited() {
    Priority next = lines.keySet().iterator().next();
    for (Priority each : lines.keySet())
      if (each != Priority.BULK
          && passedOver.merge(each, 1, Integer::sum) > ItemQueue.framesToWait(each)) next = each;
    passedOver.remove(next);
    return next;
  }

  private void remove(Flow flow) {
    Priority place = places.remove(flow);
    if (place == null) return;
    Set<Flow> line = Objects.requireNonNull(lines.get(place));
    line.remove(flow);
    if (line.isEmpty()) lines.remove(place);
  }
}
