package harbor.sync.pull;

import harbor.sync.frame.Range;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.route.ServerRoute;
import harbor.sync.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * A gateway with no line compares its whole store with a better server's, on a timer and along its
 * {@link ServerRoute}. Partial phones hold too little for their own stores to show what either
 * server lacks.
 */
final class RelayedSweeps implements StoreSweep.Owner {
  private static final long GAP_MILLIS = 15_000;

  /** A new route may be the first for a while, and one that has failed is soon tried again. */
  private static final long NEW_ROUTE_GAP_MILLIS = 5_000;

  /** While nothing is said, the gaps double, since a phone pays for each. */
  private static final long GAP_MAX_MILLIS = 60_000;

  private final Round.Means means;
  private final SyncContext context;
  private final ServerRoute route;
  private final Timers.Alarm due;
  private @Nullable StoreSweep sweep;

  private @Nullable Neighbour sweptThrough;

  private long begunAt = Timers.LONG_AGO;
  private int heldAtBeginning;
  private long quietGapMillis = GAP_MILLIS;
  private long provedAt = Timers.LONG_AGO;
  private int provedCount;

  /**
   * @param wake has {@link #advance} called
   */
  RelayedSweeps(Round.Means means, Runnable wake) {
    this.means = means;
    this.context = means.local();
    this.route = means.routes().toServer();
    this.due = context.timers.alarm(wake);
  }

  /** For every turn of the node. */
  void look() {
    long dueAt = dueAt();
    if (sweep == null && dueAt != Timers.NEVER)
      due.within(Math.max(0, dueAt - context.timers.now()));
  }

  boolean isRunning() {
    return sweep != null;
  }

  private long dueAt() {
    Neighbour next = route.next();
    if (next == null || !route.isNeededHere() || !context.canStore()) return Timers.NEVER;
    if (next.lane.channel.wasLatelyFull()) return begunAt + GAP_MAX_MILLIS;
    if (next != sweptThrough) return begunAt + NEW_ROUTE_GAP_MILLIS;
    return begunAt + (context.held.size() == heldAtBeginning ? quietGapMillis : GAP_MILLIS);
  }

  void advance() {
    if (sweep != null && !sweep.advance()) return;
    sweep = null;
    Neighbour next = route.next();
    if (next == null || dueAt() > context.timers.now()) return;
    boolean isQuiet = context.held.size() == heldAtBeginning;
    quietGapMillis = isQuiet ? Math.min(2 * quietGapMillis, GAP_MAX_MILLIS) : GAP_MILLIS;
    heldAtBeginning = context.held.size();
    begunAt = context.timers.now();
    sweptThrough = next;
    sweep = StoreSweep.through(means, next, this);
  }

  @Override
  public boolean counted(Range range, int count) {
    return true;
  }

  @Override
  public boolean admits(int lacking, int surplus) {
    return true;
  }

  @Override
  public boolean named(int hint) {
    if (sweep != null) means.host().noteGap(hint, sweep.source);
    return false;
  }

  @Override
  public void ended(StoreSweep last) {
    route.judge(last.source, last.sourceCount() > 0);
    if (last.sourceCount() == 0) {
      sweptThrough = null;
      return;
    }
    boolean hasProved = last.hasProved() && last.isVouchedFor();
    if (!hasProved || last.surplusCount() > 0) quietGapMillis = GAP_MILLIS;
    if (!hasProved) return;
    provedAt = last.beganAt();
    provedCount = last.sourceCount();
  }

  /** Whether one that began since then has brought all of a store of so many events, or more. */
  boolean hasProvedSince(long millis, long count) {
    return provedAt >= millis && provedCount >= count;
  }
}
