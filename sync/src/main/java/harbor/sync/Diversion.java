package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import harbor.sync.reconcile.Reconciler;
import harbor.sync.time.Timers;

/**
 * Moves a long catch-up from a slow broadcast link to the connections of the same radio. A phone
 * broadcasts about ten events a second, which the live talk needs, and each connection carries
 * sixty. If the connections bring nothing, the broadcasts are used after all.
 */
final class Diversion {
  private static final int LONG_FROM = 30;
  private static final long HOLD_MILLIS = 12_000;
  private static final long ASK_GAP_MILLIS = 5_000;
  private static final long PATIENCE_MILLIS = 45_000;

  private final Local local;
  private final Ports ports;
  private final Reconciler reconciler;
  private long differedAt = Timers.LONG_AGO;
  private long backlogAt = Timers.LONG_AGO;
  private long backlogBeganAt;
  private long progressAt;
  private long lead;
  private long leadShrankAt;
  private long askedAt = Timers.LONG_AGO;

  Diversion(Local local, Ports ports, Reconciler reconciler) {
    this.local = local;
    this.ports = ports;
    this.reconciler = reconciler;
  }

  /**
   * A digest has come over a link that leaves long catch-ups to connections.
   *
   * @param fromParent it is of this node's hub, which seldom hears a leaf's digest in return
   */
  void heard(Item.Summary summary, Lane lane, boolean fromParent) {
    long lacking = 0;
    for (Item.Digest digest : summary.digests())
      lacking += digest.count() - (long) local.held.count(digest.range());
    boolean stuck = fromParent && staysBehind(-lacking);
    if (lacking >= LONG_FROM) suspect(lane);
    // The other is behind, and will see that for itself.
    else if (-lacking >= LONG_FROM && !stuck && !lane.floor.isLeftToTour())
      lane.floor.leaveToTour(1);
  }

  /** Others on that link seem to be far ahead. */
  void suspect(Lane lane) {
    if (local.timers.since(differedAt) > PATIENCE_MILLIS) progressAt = local.timers.now();
    differedAt = local.timers.now();
    boolean flooded = ports.all().stream().anyMatch(port -> port.mesh.isFlooded());
    if (flooded) progressAt = local.timers.now();
    else noteBacklog();
    if (local.timers.since(progressAt) > PATIENCE_MILLIS) return;
    lane.floor.leaveToTour(HOLD_MILLIS);
    if (!flooded && local.timers.since(askedAt) > ASK_GAP_MILLIS) askPeers();
  }

  /** Catch-up has come over a connection. */
  void noteProgress(Arrival arrival) {
    progressAt = local.timers.now();
    if (arrival.cameQuickly()
        && local.power() == Power.MAINS
        && local.held.hasJustCaughtUp()
        && ports.broadcastsSlowly()) noteBacklog();
  }

  /**
   * A listener keeps one connection and a gateway none, which seldom joins those who lack a backlog
   * to those who hold it. So when one lasts, both look for more.
   */
  private void noteBacklog() {
    if (local.timers.since(backlogAt) > PATIENCE_MILLIS) backlogBeganAt = local.timers.now();
    backlogAt = local.timers.now();
    Port connections = ports.connectionsOn(Link.Medium.BLUETOOTH);
    if (connections != null && local.timers.since(backlogBeganAt) > PATIENCE_MILLIS)
      connections.mesh.seekPeers();
  }

  /** Whether the parent has long failed to gain on this node, which holds so many more events. */
  private boolean staysBehind(long events) {
    boolean flooded = ports.all().stream().anyMatch(port -> port.mesh.isFlooded());
    if (flooded || lead < LONG_FROM || events <= lead - LONG_FROM || events < LONG_FROM) {
      lead = events;
      leadShrankAt = local.timers.now();
    }
    return local.timers.since(leadShrankAt) > 2 * PATIENCE_MILLIS;
  }

  private void askPeers() {
    askedAt = local.timers.now();
    for (Port port : ports.all()) {
      if (port.link.medium() != Link.Medium.BLUETOOTH || port.cell() != null) continue;
      for (Station station : port.stations.values()) {
        Neighbour peer = station.lane.crowd.lastHeard();
        if (peer != null) reconciler.suspectLongBacklog(peer);
      }
    }
  }
}
