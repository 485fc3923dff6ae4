package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.sync.frame.IdChecksum;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Proves that the events which a neighbour has named by their hints are held. A held hint proves
 * nothing, since another event may share it. So once all the hints are held, their events are
 * checked against the list's {@link IdChecksum}, and those in doubt are ordered once, held or not.
 */
final class IdCheck {
  /** A source sends all its events with a hint, and the first of them ends the order. */
  private static final long SECOND_EVENT_MILLIS = 1_000;

  private static final int REMAINDERS_MAX = 256;

  private final SyncContext context;
  private final Neighbour source;
  private final IntConsumer order;

  /** Those that were not ordered, since they passed for held. */
  private final Set<Integer> skipped = new LinkedHashSet<>();

  private List<Integer> hints;
  private IdChecksum checksum;
  private int arrivedCount;
  private boolean hasReordered;
  private long givesUpAt = Timers.NEVER;
  private boolean hasFailed;

  IdCheck(
      SyncContext context,
      List<Integer> hints,
      IdChecksum checksum,
      Neighbour source,
      IntConsumer order) {
    this.context = context;
    this.hints = new ArrayList<>(new LinkedHashSet<>(hints));
    this.checksum = checksum;
    this.source = source;
    this.order = order;
    for (int hint : hints) if (context.held.hasHint(hint)) skipped.add(hint);
  }

  /** Whether an event that was meant is still lacking, though its hint is held. */
  boolean hasFailed() {
    return hasFailed;
  }

  /**
   * Returns whether it is over. It also is if a hint has not come at all, which its order reports.
   */
  boolean advance(IntPredicate isComing) {
    for (; arrivedCount < hints.size(); arrivedCount++)
      if (isComing.test(hints.get(arrivedCount))) return false;
    if (!hints.stream().allMatch(context.held::hasHint)) return true;
    Map<Integer, List<Event>> held = new LinkedHashMap<>();
    for (int hint : hints) held.put(hint, context.withHint(hint));
    List<IdChecksum> remainders = remaindersAfter(held);
    if (remainders.contains(IdChecksum.ZERO)) return true;
    if (!hasReordered) {
      reorder(suspects(remainders), held);
      return false;
    }
    long patience = SECOND_EVENT_MILLIS + source.lane.roundTripMillis();
    givesUpAt = Math.min(givesUpAt, context.timers.now() + patience);
    hasFailed = context.timers.now() >= givesUpAt;
    return hasFailed;
  }

  /** One for each choice of what was meant: under a hint, any of its events or several. */
  private List<IdChecksum> remaindersAfter(Map<Integer, List<Event>> held) {
    List<IdChecksum> remainders = List.of(checksum);
    for (List<Event> alike : held.values()) {
      List<IdChecksum> choices = new ArrayList<>(remainders);
      for (Event event : alike)
        for (int at = 0, size = choices.size(); at < size && at < REMAINDERS_MAX; at++)
          choices.add(choices.get(at).without(event.id()));
      // A proof's marker is held as a hint alone, and adds nothing.
      if (!alike.isEmpty()) remainders = choices.subList(remainders.size(), choices.size());
    }
    return remainders;
  }

  /** The checksum locates one mistake. If there are several, any skipped hint may be one. */
  private Set<Integer> suspects(List<IdChecksum> remainders) {
    Set<Integer> located =
        hints.stream()
            .filter(hint -> remainders.stream().anyMatch(each -> each.pointsTo(hint)))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    return located.isEmpty() ? skipped : located;
  }

  /** Whatever is beyond doubt leaves the list, so that it is not read again. */
  private void reorder(Set<Integer> suspects, Map<Integer, List<Event>> held) {
    hints = new ArrayList<>();
    held.forEach(
        (hint, alike) -> {
          if (suspects.contains(hint) || alike.size() != 1) hints.add(hint);
          else checksum = checksum.without(alike.get(0).id());
        });
    arrivedCount = 0;
    hasReordered = true;
    suspects.forEach(order::accept);
  }
}
