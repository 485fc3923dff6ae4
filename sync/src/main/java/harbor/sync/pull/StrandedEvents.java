package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Events of a partial phone's own rooms that wait for something outside those. A sweep counts them
 * as held, so it never names what they need, and all that rests on them would wait for good.
 */
final class StrandedEvents {
  private static final long REVIEW_MILLIS = 15_000;

  /** Anyone can cite what does not exist. */
  private static final int DOUBLINGS_MAX = 6;

  /** However many do, the phone then makes one round in four minutes. */
  private static final int REST_DOUBLINGS_MAX = 4;

  private record Tries(int count, long dueAt) {}

  private final Round.Means means;
  private final SyncContext context;
  private final Map<EventId, Tries> tries = new HashMap<>();

  /** Since the last review. The store is read only if one of them still waits then. */
  private final List<EventId> storedUnplaced = new ArrayList<>();

  private boolean mayHaveAny = true;
  private @Nullable PastRound round;
  private int roundsInVain;
  private long reviewedAt = Timers.LONG_AGO;

  StrandedEvents(Round.Means means) {
    this.means = means;
    this.context = means.local();
  }

  /** For every event of the phone's rooms that has been stored. */
  void note(Event event) {
    if (!mayHaveAny && !context.holdings.isPlaced(event.id())) storedUnplaced.add(event.id());
  }

  /** The phone may have carried some of a room before it wanted that. */
  void noteNewRoom() {
    mayHaveAny = true;
  }

  /**
   * @param topics the phone's own
   */
  void advance(Map<Integer, Interest> topics) {
    if (round != null && !round.advance()) return;
    if (round != null) roundsInVain = round.fetchJob.gained() > 0 ? 0 : roundsInVain + 1;
    round = null;
    long restMillis = REVIEW_MILLIS << Math.min(roundsInVain, REST_DOUBLINGS_MAX);
    if (context.timers.since(reviewedAt) < restMillis) return;
    reviewedAt = context.timers.now();
    mayHaveAny |= !storedUnplaced.stream().allMatch(context.holdings::isPlaced);
    storedUnplaced.clear();
    List<Event> due = mayHaveAny ? findDue(topics) : List.of();
    Neighbour source = due.isEmpty() ? null : means.sourceForTry(triesFor(due.get(0)).count);
    if (source == null || source.lane.channel.wasLatelyFull() || !context.canStore()) return;
    for (Event each : due) {
      int count = triesFor(each).count + 1;
      long dueAt = reviewedAt + (REVIEW_MILLIS << Math.min(count, DOUBLINGS_MAX));
      tries.put(each.id(), new Tries(count, dueAt));
    }
    round = new PastRound(means, source, 1, due);
  }

  /** Authors who have been tried least come first, so hopeless ones hold up no others. */
  private List<Event> findDue(Map<Integer, Interest> topics) {
    Map<EventId, Event> waiting = new LinkedHashMap<>();
    context.holdings.forEachWaiting(
        event -> {
          int topic = HeldRooms.topicOf(event);
          if (topic != HeldRooms.VENUE && topics.containsKey(topic)) waiting.put(event.id(), event);
        });
    mayHaveAny = !waiting.isEmpty();
    if (!mayHaveAny) roundsInVain = 0;
    tries.keySet().retainAll(waiting.keySet());
    List<Event> due = new ArrayList<>();
    for (Event event : waiting.values()) {
      if (Objects.requireNonNull(topics.get(HeldRooms.topicOf(event))).isBehind()) continue;
      boolean waitsForAnOutsider =
          event.blockingNeeds().stream()
              .anyMatch(need -> !waiting.containsKey(need) && !context.holdings.isPlaced(need));
      if (waitsForAnOutsider
          && !context.holdings.isVoid(event.id())
          && triesFor(event).dueAt <= reviewedAt) due.add(event);
    }
    Map<UserId, Integer> triesByAuthor = new HashMap<>();
    tries.forEach((id, own) -> triesByAuthor.merge(id.author(), own.count, Integer::sum));
    due.sort(
        Comparator.comparingInt((Event each) -> triesByAuthor.getOrDefault(each.id().author(), 0))
            .thenComparingInt(each -> triesFor(each).count));
    return due.subList(0, Math.min(due.size(), PastRound.LISTINGS_MAX));
  }

  private Tries triesFor(Event event) {
    return tries.computeIfAbsent(event.id(), id -> new Tries(0, reviewedAt + REVIEW_MILLIS));
  }
}
