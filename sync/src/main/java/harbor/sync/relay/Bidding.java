package harbor.sync.relay;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.function.DoubleSupplier;

/**
 * Chooses a crowd's next hub from all who could stand: the one that hears the most orphans, of
 * those who hear a hub well. That is the greedy rule for a connected dominating set (Guha and
 * Khuller, 1998). Each hub repeats all of a rush, and chance would place twice as many.
 *
 * <p>{@code keynote-hall} needs it: see journal/bidding-for-office.md.
 */
final class Bidding {
  /** Anyone can bid, so after so many rounds without a new hub, higher bids count for nothing. */
  private static final int IDLE_ROUNDS_MAX = 3;

  /** What a walker or a newcomer takes off its bid, for each round trip that it would wait. */
  private static final double RELUCTANCE_SHARE = 0.15;

  private static final long CALLS_SPAN_MILLIS = 4_000;

  private final Election election;
  private final HubTable hubs;
  private final Lane lane;
  private final SyncContext context;
  private final DoubleSupplier reluctance;
  private long openedAt = Timers.LONG_AGO;
  private long bidAt = Timers.LONG_AGO;
  private long newHubAt = Timers.LONG_AGO;
  private long impatientAt;
  private DecayingCounter calls;
  private int bid;
  private int idleRounds;
  private boolean outbid;

  Bidding(
      Election election, HubTable hubs, Lane lane, SyncContext context, DoubleSupplier reluctance) {
    this.reluctance = reluctance;
    this.election = election;
    this.hubs = hubs;
    this.lane = lane;
    this.context = context;
    this.calls = new DecayingCounter(context.timers, CALLS_SPAN_MILLIS);
  }

  /**
   * One that is on a faster network must be a hub wherever it stands. Brisk talk cannot wait for a
   * round, unless it follows a rush, whose repairs each further hub would multiply.
   */
  boolean isRequired() {
    return lane.isInACrowd()
        && election.networks().isEmpty()
        && !lane.isCongested()
        && (!lane.rush.isBrisk() || lane.rush.mayFillTheChannel());
  }

  /** Calls are counted, and not callers, so that one who is heard badly counts for little. */
  void heardOrphan() {
    // Until then, callers may not have heard the new hub.
    if (context.timers.since(newHubAt) > lane.roundTripMillis()) calls.add(1);
  }

  void heard(Item.Presence rival, Neighbour from) {
    open();
    int lead = rival.crowd() - bid;
    outbid |= lead == 0 ? Landmarks.outranks(from.device, context.self()) : lead > 0;
  }

  void heardNewHub() {
    // Anyone can make hubs up, and while there is talk to relay they must leave time for a round.
    if (!lane.rush.isSilent() && context.timers.since(newHubAt) < 2 * roundMillis()) return;
    newHubAt = context.timers.now();
    calls = new DecayingCounter(context.timers, CALLS_SPAN_MILLIS);
    openedAt = Timers.LONG_AGO;
  }

  /** Bids if it has not yet, and returns whether nobody has bid more in time. */
  boolean isWon() {
    open();
    // It bids even if it has lost, or those behind it would take themselves for the best.
    if (bidAt < openedAt) {
      bidAt = context.timers.now();
      election.bid(bid, !outbid);
    }
    if (outbid) return !isLost() && context.timers.now() > impatientAt;
    return context.timers.since(bidAt) >= lane.roundTripMillis() * 3L / 2;
  }

  boolean isLost() {
    return outbid && idleRounds < IDLE_ROUNDS_MAX;
  }

  /** Whether a hub is so new that its links are not measured, nor those whom it has left out. */
  boolean awaitsNewHub() {
    long millis = context.timers.since(openedAt);
    // Those who do not hear the winner of a round must not begin the next.
    return context.timers.since(newHubAt) < 2L * lane.roundTripMillis()
        || (millis >= roundMillis() && millis < roundMillis() * 3 / 2);
  }

  long turnMillis() {
    return context.random.nextInt(lane.roundTripMillis() / 2 + 1);
  }

  /** A round begins with its first bid, so all count the calls of the same time. */
  private void open() {
    long millis = context.timers.since(openedAt);
    if (millis < roundMillis()) return;
    idleRounds = millis < 3 * roundMillis() ? idleRounds + 1 : 0;
    openedAt = context.timers.now();
    impatientAt = openedAt + lane.turnMillis();
    outbid = false;
    double served = StrictMath.log1p(calls.count());
    double centrality = StrictMath.log1p(lane.neighbourTable.size());
    // One that hears no hub well would need a further hub to connect it.
    double worth = hubs.isNearParent() ? 32 + 28 * served + 8 * centrality : 16 + 7 * served;
    bid =
        (int) Math.max(0, Math.min(255, worth * (1 - RELUCTANCE_SHARE * reluctance.getAsDouble())));
  }

  private long roundMillis() {
    return 3L * lane.roundTripMillis() + 1_000;
  }
}
