package harbor.sync.pull;

import harbor.sync.frame.Range;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.route.TrunkMonitor;
import harbor.sync.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * A gateway with no line compares its whole store with a better server's, along its trunk. Partial
 * phones hold too little for their own stores to show what either server lacks.
 */
final class RelayedSweeps implements StoreSweep.Owner {
  /** For a new way, and while beats show a difference. */
  private static final long SOON_MILLIS = 4_000;

  /** Beats leave out the events whose clocks are ahead. */
  private static final long GAP_MILLIS = 30_000;

  private final Round.Means means;
  private final SyncContext context;
  private final TrunkMonitor trunk;
  private final Timers.Alarm due;
  private @Nullable StoreSweep sweep;

  private @Nullable Neighbour sweptThrough;

  private long begunAt = Timers.LONG_AGO;
  private long provedAt = Timers.LONG_AGO;
  private int provedCount;

  /**
   * @param wake has {@link #advance} called
   */
  RelayedSweeps(Round.Means means, Runnable wake) {
    this.means = means;
    this.context = means.local();
    this.trunk = means.routes().ownTrunk();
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
    Neighbour next = trunk.way();
    if (next == null) return Timers.NEVER;
    boolean hasCause = next != sweptThrough || trunk.isApart();
    return begunAt + (hasCause && !next.lane.channel.wasLatelyFull() ? SOON_MILLIS : GAP_MILLIS);
  }

  void advance() {
    // An answer by a way that has failed would be waited for in vain.
    if (sweep != null && sweep.source != trunk.way() && !sweep.hasOrdered()) sweep = null;
    if (sweep != null && !sweep.advance()) return;
    sweep = null;
    Neighbour next = trunk.way();
    if (next == null || dueAt() > context.timers.now()) return;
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
    if (last.sourceCount() == 0) sweptThrough = null;
    if (last.sourceCount() == 0 || !last.hasProved() || !last.isVouchedFor()) return;
    provedAt = last.beganAt();
    provedCount = last.sourceCount();
  }

  /** Whether one that began since then has brought all of a store of so many events, or more. */
  boolean hasProvedSince(long millis, long count) {
    return provedAt >= millis && provedCount >= count;
  }
}
