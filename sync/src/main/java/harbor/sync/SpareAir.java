package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.lane.Lane;
import harbor.sync.link.Link;
import harbor.sync.reconcile.ReconciliationPolicy;
import org.jspecify.annotations.Nullable;

/** What this node's links show of the air that is left for rooms which nobody here wants. */
final class SpareAir implements ReconciliationPolicy.Air {
  /** Slow broadcasts are needed for talk. Beside connections they mend no more than in a hall. */
  private static final int COPIES_BESIDE_CONNECTIONS = 200;

  private final Ports ports;

  SpareAir(Ports ports) {
    this.ports = ports;
  }

  @Override
  public int copies(Lane lane) {
    Port connections =
        lane.isBroadcast() ? ports.connectionsOn(lane.link.medium()) : ports.of(lane.link);
    // A hub that has just been elected has yet to learn how slow its radio is.
    boolean hasTree =
        connections != null && !lane.isHurried() && connections.mesh.tree.plan().spansAll();
    if (lane.isBroadcast() && !lane.isSlow() && !hasTree) return 1;
    LaneHandler handler = stationOf(lane);
    if (handler != null && handler.leavesCatchUpToConnections()) return COPIES_BESIDE_CONNECTIONS;
    return Math.max(lane.neighbourTable.size(), connections == null ? 1 : connections.mesh.crowd());
  }

  @Override
  public boolean isSwamped(Lane lane) {
    if (ports.isCapped(lane)) return true;
    if (stationOf(lane) instanceof UnicastHandler peer && peer.meshPeer.isOutrunByOtherRooms())
      return true;
    Port connections = ports.connectionsOn(lane.link.medium());
    if (connections != null && connections.channel.wasLatelyJammed()) return true;
    if (connections != null && connections.mesh.isReforming()) return true;
    if (connections == null || !connections.mesh.treeForwarder.isFlooded()) return false;
    boolean hasOtherWay = connections.hasPeers() || connections.link.isInDenseCrowd();
    return !lane.isBroadcast() || (lane.isSlow() && hasOtherWay);
  }

  @Override
  public boolean servesAllAtOnce(Lane lane) {
    LaneHandler handler = stationOf(lane);
    return lane.isBroadcast() && handler != null && !handler.leavesCatchUpToConnections();
  }

  @Override
  public boolean isFed() {
    for (Port port : ports.all()) if (port.mesh.treeForwarder.isFed()) return true;
    return false;
  }

  @Override
  public boolean reachesNetwork() {
    Port connections = ports.connectionsOn(Link.Medium.BLUETOOTH);
    return (connections != null && connections.mesh.tree.root().leadsToServer())
        || Item.Partition.isOfNetwork(ports.partitionOn(Link.Medium.BLUETOOTH).orElse(0))
        || !ports.networksAbove(Link.Medium.BLUETOOTH).isEmpty();
  }

  private @Nullable LaneHandler stationOf(Lane lane) {
    return ports.of(lane.link).stations.get(lane.peer);
  }
}
