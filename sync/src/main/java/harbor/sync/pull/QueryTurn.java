package harbor.sync.pull;

import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.RoomHints;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.CrowdQueries;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Rush;

/** One query's wait before each time that a leaf of a crowd sends it: see {@link CrowdQueries}. */
final class QueryTurn {
  /** It is looked at more often than this, and a shorter cycle is not worth a wait. */
  private static final long STEP_MILLIS = 200;

  private static final long YIELD_MAX_MILLIS = 45_000;
  private static final int SUMS_MIN = 4;

  private final SyncContext context;

  /** Below 0 while it is not waiting. */
  private double cyclesLeft = -1;

  private long lookedAt;
  private long waitedMillis;

  QueryTurn(SyncContext context) {
    this.context = context;
  }

  /** In all its waits. */
  long waitedMillis() {
    return waitedMillis;
  }

  boolean hasCome(Lane lane, Question question) {
    if (context.isServer || lane.isSpeaker() || !lane.isAmongStrangers()) return true;
    boolean isPage = question instanceof Question.PageOf;
    boolean allMayAsk =
        !isPage
            && (HeldRooms.isOfTheVenue(question.topic())
                || lane.rush.wasHeavyWithin(3 * Rush.WAKE_MILLIS));
    long cycle = lane.crowdQueries.cycleMillis(allMayAsk);
    boolean holdsUpAJoin = isPage && !context.held.hasHint(question.topic());
    boolean isFull =
        lane.rush.fillsTheHubs() || (lane.rush.mayFillTheChannel() && context.roster.isAwaited());
    boolean yields = isFull && !holdsUpAJoin && waitedMillis < YIELD_MAX_MILLIS;
    if (!yields && cycle < STEP_MILLIS) {
      cyclesLeft = -1;
      return true;
    }
    long step = cyclesLeft < 0 ? 0 : Math.min(STEP_MILLIS, context.timers.since(lookedAt));
    if (cyclesLeft < 0) cyclesLeft = context.random.nextDouble();
    if (!yields) cyclesLeft -= (double) step / cycle;
    waitedMillis += step;
    lookedAt = context.timers.now();
    return cyclesLeft < 0;
  }

  /** An own comparison of a room that has waited would have all that came meanwhile named to it. */
  Item.Query upToDate(Item.Query query) {
    if (waitedMillis == 0
        || query.hops() > 0
        || !(query.question() instanceof Question.Compare old)
        || old.topic() == Question.STORE) return query;
    // One for a single event is for its needs, which are named only to one who lacks it.
    if (old.range().from() == old.range().to()) return query;
    RoomHints mine = context.rooms.of(old.topic());
    if (mine == null || mine.count(old.range()) == old.count()) return query;
    int sums = Math.max(old.sums().size(), SUMS_MIN);
    Question now =
        new Question.Compare(
            old.topic(),
            old.range(),
            mine.count(old.range()),
            mine.sums(old.range(), sums).first(sums),
            old.listed(),
            old.withNeeds());
    return new Item.Query(
        query.to(), query.tag(), query.hops(), query.urgent(), query.reach(), now);
  }
}
