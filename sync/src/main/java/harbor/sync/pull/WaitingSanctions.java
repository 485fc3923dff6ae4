package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The venue's sanctions that a partial phone holds and cannot place. A revocation needs its
 * subject's acts in every room, and a sweep counts it as held while it waits for them. So its past
 * is asked for here until it binds. Every node does so, and thus has it for the next.
 */
final class WaitingSanctions {
  private static final long RETRY_MILLIS = 1_000;
  private static final long RETRY_MAX_MILLIS = 60_000;

  /** By then what a sanction needs is taken to be lost, if a server is in reach. */
  private static final int TRIES_IN_VAIN_MAX = 20;

  private final Round.Means means;
  private final SyncContext context;
  private final Map<EventId, Event> waiting = new LinkedHashMap<>();
  private boolean hasReadStore;
  private @Nullable PastRound round;
  private long dueAt = Timers.LONG_AGO;
  private int triesInVain;
  private boolean isHopeless;

  WaitingSanctions(Round.Means means) {
    this.means = means;
    this.context = means.local();
  }

  /** For every event that has been stored. */
  void note(Event event) {
    if (HeldRooms.topicOf(event) != HeldRooms.VENUE || isSettled(event.id()) || !mayBind(event))
      return;
    waiting.put(event.id(), event);
    startOver();
  }

  void placed(EventId id) {
    waiting.remove(id);
  }

  /** Earlier failures say nothing any more. */
  void startOver() {
    triesInVain = 0;
    isHopeless = false;
    dueAt = Math.min(dueAt, context.timers.now() + RETRY_MILLIS);
  }

  /** Whether one may bind on other nodes, and does not here. */
  boolean exist() {
    return !waiting.isEmpty() && !isHopeless;
  }

  boolean isRunning() {
    return round != null;
  }

  void advance() {
    if (!hasReadStore) context.holdings.forEachWaiting(this::note);
    hasReadStore = true;
    if (round == null && !waiting.isEmpty() && dueAt <= context.timers.now()) start();
    if (round != null && round.advance()) end(round);
  }

  private void start() {
    Neighbour source = means.sourceForTry(triesInVain);
    if (source == null || !context.canStore()) return;
    waiting.keySet().removeIf(this::isSettled);
    round = new PastRound(means, source, 0, List.copyOf(waiting.values()));
  }

  private void end(PastRound last) {
    round = null;
    triesInVain = last.fetchJob.gained() > 0 && last.fetchJob.missed() == 0 ? 0 : triesInVain + 1;
    isHopeless |=
        triesInVain >= TRIES_IN_VAIN_MAX
            && (last.source.lane.isStream() || means.routes().leadsToServer());
    double gap = Math.min(RETRY_MAX_MILLIS, Math.scalb((double) RETRY_MILLIS, triesInVain / 2));
    dueAt = context.timers.now() + context.about(gap);
  }

  private boolean isSettled(EventId id) {
    return context.holdings.isPlaced(id)
        || context.holdings.isVoid(id)
        || !context.holdings.holds(id);
  }

  /** Anyone can sign one, and must not thereby have every phone fetch a past of their choice. */
  private boolean mayBind(Event sanction) {
    return !(sanction instanceof RoomEvent signed)
        || context.holdings.enrolments(signed.device()).stream()
            .anyMatch(each -> each.badge().role() != Role.ATTENDEE);
  }
}
