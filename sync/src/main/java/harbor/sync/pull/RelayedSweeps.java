package harbor.sync.pull;

import harbor.room.identity.Role;
import harbor.sync.frame.Range;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * A gateway with no line compares its whole store with the home server's, through an online phone.
 * Partial phones hold too little for their own stores to show what either server lacks.
 */
final class RelayedSweeps implements StoreSweep.Owner {
  private static final long DELAY_MILLIS = 5_000;
  private static final long GAP_MIN_MILLIS = 30_000;
  private static final long GAP_MAX_MILLIS = 600_000;

  private final Round.Means means;
  private final SyncContext context;
  private @Nullable StoreSweep sweep;
  private @Nullable Neighbour relay;
  private long dueAt = Timers.NEVER;
  private long begunAt = Timers.LONG_AGO;
  private long gapMillis = GAP_MIN_MILLIS;

  RelayedSweeps(Round.Means means) {
    this.means = means;
    this.context = means.local();
  }

  /** A partial phone is new here, or has given a sign that talk has passed it by. */
  void hasten(Neighbour partial) {
    if (context.device.enrolment().badge().role() != Role.GATEWAY || !isOnlyWayHome(partial))
      return;
    relay = partial;
    repeatSoon();
  }

  private void repeatSoon() {
    gapMillis = GAP_MIN_MILLIS;
    dueAt = Math.min(dueAt, Math.max(context.timers.now() + DELAY_MILLIS, begunAt + gapMillis));
  }

  boolean isBusy() {
    return sweep != null || dueAt <= context.timers.now();
  }

  void advance() {
    if (sweep != null && !sweep.advance()) return;
    sweep = null;
    if (relay == null || dueAt > context.timers.now()) return;
    begunAt = context.timers.now();
    gapMillis = Math.min(2 * gapMillis, GAP_MAX_MILLIS);
    dueAt = begunAt + gapMillis;
    for (Neighbour online : relay.lane.neighbourTable.latest(1, this::isOnlyWayHome))
      if (context.canStore()) sweep = StoreSweep.through(means, online, this);
  }

  /** Only broadcasts tell who is online. */
  private boolean isOnlyWayHome(Neighbour phone) {
    if (!phone.saysOnline() || phone.saysServer()) return false;
    Neighbour up = means.routes().upstream();
    return up == null || !up.lane.isStream();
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
    boolean hasFoundServer = last.sourceCount() > 0;
    if (hasFoundServer && !(last.hasProved() && last.isVouchedFor())) repeatSoon();
  }
}
