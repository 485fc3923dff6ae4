package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.lane.Neighbour;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One try at fetching all that some waiting events need, in whatever rooms that is. */
final class PastRound extends Round {
  private static final int READS_AT_ONCE = 128;
  static final int LISTINGS_MAX = 4;

  private final ArrayDeque<Integer> unread = new ArrayDeque<>();
  private final Set<Integer> seen = new HashSet<>();
  private final Set<Integer> ordered = new LinkedHashSet<>();

  PastRound(Means means, Neighbour source, int reach, Collection<Event> waiting) {
    super(means, source, reach);
    for (Event event : waiting) {
      if (unread.size() < LISTINGS_MAX) askForNeedsOf(event);
      unread.add(event.id().hint());
    }
  }

  /** A listing names a long past at once, where the walk takes a round trip for each step. */
  private void askForNeedsOf(Event event) {
    long position = Range.positionOf(event.clock(), event.id().hint());
    ask(
        new Question.Compare(
            HeldRooms.topicOf(event), new Range(position, position), 0, List.of(0), 1),
        false,
        answer -> fetchJob.addLacking(answer, source, false));
  }

  @Override
  boolean advance() {
    if (isAsking() || fetchJob.review() > 0) return false;
    unread.addAll(ordered);
    ordered.clear();
    for (int reads = 0; reads < READS_AT_ONCE && !unread.isEmpty(); reads++)
      for (Event event : context.withHint(unread.remove()))
        if (!context.holdings.isPlaced(event.id())) follow(event);
    return unread.isEmpty() && ordered.isEmpty();
  }

  private void follow(Event waiting) {
    Set<Integer> missing = context.holdings.missingNeeds(waiting);
    for (int hint : blockersOf(waiting)) {
      if (!seen.add(hint)) continue;
      if (missing.contains(hint)) {
        ordered.add(hint);
        fetchJob.add(hint, source, false, false);
      } else {
        unread.add(hint);
      }
    }
  }

  private static Set<Integer> blockersOf(Event event) {
    Set<Integer> hints = new LinkedHashSet<>();
    for (EventId need : event.blockingNeeds()) hints.add(need.hint());
    if (event instanceof RoomEvent signed) {
      hints.add(signed.roomHint());
      signed.previousHint().ifPresent(hints::add);
    }
    return hints;
  }
}
