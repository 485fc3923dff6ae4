package harbor.sync.roster;

import harbor.room.identity.DeviceId;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import java.util.Map;

/** The neighbours whose enrolments this node lacks. */
final class Strangers {
  /** Fewer are asked for when they speak. */
  static final int MANY = 24;

  /** Sweeps bring less than a block's worth cheaply, and leave the stores equal. */
  private static final int WORTH_A_ROSTER = RosterBlock.SIZE_MAX;

  private static final int COUNT_MAX = 1_024;
  private static final double NEWCOMERS_PER_SECOND_MAX = 5;

  /** Anyone can make up a crowd, so it is taken on little evidence only so long after a start. */
  private static final long NEW_MILLIS = 60_000;

  private final Lane lane;
  private final SyncContext context;
  private final Map<DeviceId, Boolean> devices = new BoundedMap<>(COUNT_MAX);
  private final DecayingCounter newcomers;
  private int heldAtReview;

  Strangers(Lane lane, SyncContext context) {
    this.lane = lane;
    this.context = context;
    this.newcomers = new DecayingCounter(context.timers, 2_000);
  }

  void meet(Neighbour neighbour) {
    newcomers.add(1);
    if (context.holdings.enrolments(neighbour.device).isEmpty())
      devices.put(neighbour.device, true);
  }

  void review() {
    if (context.held.size() != heldAtReview)
      devices.keySet().removeIf(device -> !context.holdings.enrolments(device).isEmpty());
    heldAtReview = context.held.size();
    devices.keySet().removeIf(device -> !lane.neighbourTable.has(device));
  }

  int count() {
    return devices.size();
  }

  boolean areMany() {
    int least = context.roster.isInDemand() ? MANY : WORTH_A_ROSTER;
    if (count() < least || !context.power().listens()) return false;
    // Where all start together, they have begun to compare before anyone is heard twice.
    return lane.isInACrowd() || (isNodeNew() && count() >= WORTH_A_ROSTER && !lane.isSlow());
  }

  /** A newcomer has heard few of a quiet crowd, and goes by those. */
  boolean mayBeMany() {
    return count() >= MANY || (isNodeNew() && count() >= (lane.neighbourTable.size() - 2) / 3);
  }

  boolean areStillSwitchingOn() {
    return newcomers.perSecond() >= NEWCOMERS_PER_SECOND_MAX;
  }

  boolean isNodeNew() {
    return context.timers.since(context.startedAt) < NEW_MILLIS;
  }
}
