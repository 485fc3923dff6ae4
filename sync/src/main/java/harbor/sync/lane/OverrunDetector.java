package harbor.sync.lane;

import harbor.sync.time.Timers;

/** Whether a lane brings more than this node has the time to read. */
public final class OverrunDetector {
  /** Long enough for the hubs that stay in office to be heard again. */
  private static final long OVERRUN_MILLIS = 20_000;

  /** Drops that end sooner are like any other loss. */
  private static final long DROPPING_MIN_MILLIS = 2_000;

  private static final long DROPS_APART_MAX_MILLIS = 3_000;

  private final NeighbourTable neighbourTable;
  private final Timers timers;
  private long droppedAt = Timers.LONG_AGO;
  private long droppingSince;
  private long overrunAt = Timers.LONG_AGO;

  OverrunDetector(NeighbourTable neighbourTable, Timers timers) {
    this.neighbourTable = neighbourTable;
    this.timers = timers;
  }

  /** This node has dropped frames of the lane unread. */
  public void noteDrop() {
    if (timers.since(droppedAt) > DROPS_APART_MAX_MILLIS) droppingSince = timers.now();
    droppedAt = timers.now();
    if (timers.since(droppingSince) >= DROPPING_MIN_MILLIS) overrunAt = droppedAt;
  }

  public boolean keepsDroppingFrames() {
    return timers.since(overrunAt) < OVERRUN_MILLIS;
  }

  /**
   * Whether it keeps dropping frames among so many that their upkeep alone could keep it so. A few
   * catch up even if all become hubs, and may have no other relay.
   */
  public boolean isByACrowd() {
    return keepsDroppingFrames() && neighbourTable.size() > Lane.FEW_NEIGHBOURS;
  }
}
