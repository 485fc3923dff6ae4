package harbor.sync.reconcile;

import harbor.room.identity.DeviceId;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.pull.Pull;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * When a server sweeps another on the local network without waiting for its digest, which under
 * steady talk may not come for minutes. It does so once its orders have drained, if it has had so
 * many that it may have dropped names, or if anyone has counted more than it holds. A few may be on
 * their way, and are first waited for. See journal/one-core.md.
 */
final class ServerSweeps {
  private static final long GAP_MILLIS = 10_000;
  private static final int DRAINED_ORDERS = 512;

  private final SyncContext context;
  private final Pull pull;
  private final KnownGaps knownGaps;
  private final Map<DeviceId, Long> lookedAt = new BoundedMap<>(256);
  private long overrunAt = Timers.LONG_AGO;
  private long lackingSince = Timers.NEVER;

  ServerSweeps(SyncContext context, Pull pull, KnownGaps knownGaps) {
    this.context = context;
    this.pull = pull;
    this.knownGaps = knownGaps;
  }

  /** For every frame. A sweep that is due counts as begun. */
  boolean isDue(Neighbour source, boolean isFree) {
    if (!context.isServer) return false;
    if (pull.orderCount() >= Pull.FAR_BEHIND_FROM) overrunAt = context.timers.now();
    if (!isFree
        || pull.orderCount() > DRAINED_ORDERS
        || !source.saysServer()
        || source.lane.isStream()
        || source.lane.isBroadcast()) return false;
    long lastAt = lookedAt.getOrDefault(source.device, Timers.LONG_AGO);
    if (context.timers.since(lastAt) < GAP_MILLIS || (overrunAt <= lastAt && !isShort()))
      return false;
    lookedAt.put(source.device, context.timers.now());
    return true;
  }

  private boolean isShort() {
    int lacking = knownGaps.size();
    long now = context.timers.now();
    lackingSince = lacking == 0 ? Timers.NEVER : Math.min(lackingSince, now);
    return lacking >= Pull.BEHIND_FROM || lackingSince <= now - GAP_MILLIS;
  }
}
