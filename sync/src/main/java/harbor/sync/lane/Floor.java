package harbor.sync.lane;

import harbor.sync.time.Timers;

/**
 * Whether this node is the one to ask for catch-up on a lane. Forty who have come back together
 * lack the same, and one answer serves them all. So speakers ask, and whoever a listing names. The
 * rest only listen while catch-up flows, and ask afterwards for what they still lack.
 */
public final class Floor {
  private final Lane lane;
  private final Timers timers;
  private long takenAt = Timers.LONG_AGO;

  Floor(Lane lane, Timers timers) {
    this.lane = lane;
    this.timers = timers;
  }

  public void take() {
    takenAt = timers.now();
  }

  public boolean isHeld() {
    return !lane.isBroadcast() || lane.isSpeaker() || wasTaken();
  }

  public boolean wasTaken() {
    return timers.since(takenAt) < 2L * lane.bulkRoundTripMillis();
  }

  /** How long whoever holds it needs to be heard. */
  public long patienceMillis() {
    return isHeld() ? 0 : lane.bulkRoundTripMillis() * 3L / 2;
  }
}
