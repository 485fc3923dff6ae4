package harbor.sync.custody;

import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A node cannot tell that it was restored from a backup. So after every start it asks for its own
 * latest events, and holds its sends until it has the answer or has found itself alone.
 */
public final class OwnEventQuery {
  public static final long HOLD_MAX_MILLIS = 9_500;
  private static final long TRUST_MILLIS = 40_000;
  private static final long PERSISTENT_GAP_MILLIS = 8_000;
  private static final int FEW_LANES = 16;
  private static final long MANY_LANES_GAP_MILLIS = 500;

  /** A mere name may be a liar's, and must not keep a device that was only restarted mute. */
  private static final long HEARSAY_MILLIS = 13_000;

  private final SyncContext context;
  private final Supplier<List<Lane>> lanes;
  private final Set<Link> links;
  private final Set<Lane> answered = new HashSet<>();
  private final Set<Integer> recalled = new LinkedHashSet<>();
  private final Timers.Alarm ask;
  private long releaseAt;
  private long completeAt = Timers.NEVER;
  private boolean persistent;
  private boolean repeating;

  /**
   * @param links a live view of those that are attached
   */
  public OwnEventQuery(SyncContext context, Supplier<List<Lane>> lanes, Set<Link> links) {
    this.links = links;
    this.context = context;
    this.lanes = lanes;
    this.releaseAt = context.startedAt + HOLD_MAX_MILLIS;
    this.ask = context.timers.alarm(this::ask);
    ask.after(0);
  }

  public long holdsUntil() {
    return releaseAt;
  }

  /** For a node that knows that its store is no backup. */
  public void waive() {
    releaseAt = context.startedAt;
  }

  public boolean isHolding() {
    return context.timers.now() < releaseAt;
  }

  /**
   * Whether a neighbour has named an event of this device that has not come yet, with all it needs.
   */
  public boolean missesOwnEvents() {
    long upMillis = context.timers.since(context.startedAt);
    if (upMillis > TRUST_MILLIS) return false;
    recalled.removeIf(this::hasCome);
    return recalled.stream()
        .anyMatch(
            hint ->
                context.startedEmpty || upMillis < HEARSAY_MILLIS || context.held.hasHint(hint));
  }

  /** Goes on asking after the hold, until someone answers. */
  public void persist() {
    persistent = true;
    if (!ask.isSet() && answered.isEmpty()) ask.after(0);
  }

  /** Asks once more even those who have answered: the company may have changed since. */
  public void repeat() {
    persistent = true;
    repeating = true;
    if (!ask.isSet()) ask.after(0);
  }

  public void renew() {
    answered.clear();
    completeAt = Timers.NEVER;
    persist();
  }

  /** Unlike {@link #missesOwnEvents}, this waits for ever. */
  public boolean isComplete() {
    recalled.removeIf(this::hasCome);
    return context.timers.now() >= completeAt && recalled.isEmpty();
  }

  /**
   * Each asks all who have not answered, so a gateway must not do it for every phone that calls.
   */
  public void laneOpened() {
    ask.within(lanes.get().size() <= FEW_LANES ? 0 : MANY_LANES_GAP_MILLIS);
  }

  public void heard(Item.Recalled answer, Neighbour from) {
    if (!persistent && context.timers.since(context.startedAt) > TRUST_MILLIS) return;
    if (answered.isEmpty()) completeAt = context.timers.now() + 3L * from.lane.roundTripMillis();
    answered.add(from.lane);
    for (int hint : answer.hints())
      if (recalled.size() < 2 * OwnEventResponder.HINTS_MAX) recalled.add(hint);
    // The first to answer one who has lost everything may have lost it too.
    if (persistent || !haveAllAnswered()) return;
    // Those who hold more than the one who answered need a little longer to say so.
    long slowest = 0;
    for (Lane lane : lanes.get()) slowest = Math.max(slowest, lane.roundTripMillis());
    releaseAt =
        Math.min(
            releaseAt,
            Math.max(context.startedAt + 5 * slowest, context.timers.now() + 3 * slowest));
  }

  /**
   * Any one lane may be the only one that its last events took. A link with no peer yet may be
   * about to get one, and the home server cannot know how many gateways have yet to call again.
   */
  private boolean haveAllAnswered() {
    if (context.isHome) return false;
    Set<Link> silent = new HashSet<>(links);
    for (Lane lane : answered) silent.remove(lane.link);
    return silent.isEmpty() && answered.containsAll(lanes.get());
  }

  private boolean hasCome(int hint) {
    return context.held.hasHint(hint)
        && context.withHint(hint).stream().noneMatch(this::isOwnAndWaiting);
  }

  private boolean isOwnAndWaiting(Event event) {
    return event instanceof RoomEvent signed
        && signed.device().equals(context.self())
        && !context.holdings.isPlaced(event.id());
  }

  private void ask() {
    boolean again = repeating && !isHolding();
    repeating = false;
    if (!again && !isHolding() && !(persistent && answered.isEmpty())) return;
    long clock = 0;
    for (Event event : context.holdings.latestOf(context.self()))
      clock = Math.max(clock, event.clock());
    long wait = HOLD_MAX_MILLIS;
    for (Lane lane : lanes.get()) {
      if ((!again && answered.contains(lane)) || (!isHolding() && !lane.hasCompany())) continue;
      lane.send(Priority.CONTROL, new Item.Recall(clock));
      wait = Math.min(wait, Math.max(500, lane.roundTripMillis() * 5L / 4));
    }
    ask.after(isHolding() ? wait : PERSISTENT_GAP_MILLIS);
  }
}
