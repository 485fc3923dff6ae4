package harbor.sync.relay;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * Calls the hub when nothing at all has been heard for several of its beacons. Losses come in runs,
 * and one that swallows the end of the talk is followed by few frames that could show what was
 * missed. Every answer can, since it says where the hub's stream ends.
 */
final class LivenessProbe {
  private static final int BEACONS_MISSED = 3;
  private static final long GAP_MILLIS = 200;

  /** Then this node has walked away, or the hub has. */
  private static final int CALLS_MAX = 96;

  private final Election election;
  private final HubTable hubs;
  private final Lane lane;
  private final Timers timers;
  private final Timers.Alarm next;
  private @Nullable HubRecord hub;
  private long beganAt = Timers.LONG_AGO;
  private int calls;

  LivenessProbe(Election election, HubTable hubs, Lane lane, SyncContext context) {
    this.election = election;
    this.hubs = hubs;
    this.lane = lane;
    this.timers = context.timers;
    this.next = timers.alarm(this::call);
  }

  void review() {
    // The table may give the hub up first, if others were heard for longer.
    if (election.isHub() || hubs.isAsleep()) hub = null;
    else if (hubs.parent() != null) hub = hubs.parent();
    if (hub == null
        || isUnanswered()
        || lane.silentMillis() <= BEACONS_MISSED * Beacon.paceMillis(hub.presence.brisk())) return;
    beganAt = timers.now();
    calls = 0;
    // If the hub has died, the first few calls end the silence for all.
    next.after(lane.turnMillis() / 2);
  }

  private boolean isUnanswered() {
    return lane.silentMillis() > timers.since(beganAt);
  }

  /** Not through the pacer, which would take calls that go unanswered for a full channel. */
  private void call() {
    if (hub == null || !isUnanswered()) return;
    lane.send(Priority.CONTROL, new Item.Ping(hub.neighbour.address(), 0));
    election.candidacy.putOff();
    if (++calls < CALLS_MAX) next.after(GAP_MILLIS);
  }
}
