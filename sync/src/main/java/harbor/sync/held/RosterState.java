package harbor.sync.held;

import harbor.sync.time.Timers;

/** What the rest of sync needs to know of a crowd's roster. */
public final class RosterState {
  /** A roster stays in use for so long after the last stranger or request. */
  public static final long DEMAND_MILLIS = 120_000;

  private final Timers timers;
  private long demandedAt = Timers.LONG_AGO;
  private boolean awaited;

  RosterState(Timers timers) {
    this.timers = timers;
  }

  /** If so, the crowd's stores differ by its enrolments, and no sweep is to mend that. */
  public boolean isInDemand() {
    return millisSinceDemand() < DEMAND_MILLIS;
  }

  public long millisSinceDemand() {
    return timers.since(demandedAt);
  }

  public void noteDemand() {
    demandedAt = timers.now();
  }

  /** Whether a hub has listed a block that has yet to come. */
  public boolean isAwaited() {
    return awaited;
  }

  public void setAwaited(boolean awaited) {
    this.awaited = awaited;
  }
}
