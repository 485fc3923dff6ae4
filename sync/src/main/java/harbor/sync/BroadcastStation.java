package harbor.sync;

import harbor.room.event.Event;
import harbor.sync.custody.Custodian;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.reconcile.AntiEntropy;
import harbor.sync.relay.Cell;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** This node on a link where everyone in range may hear a frame. */
final class BroadcastStation extends Station implements Cell.Freight {
  final Cell cell;
  private final SleeperDigests sleepers;

  BroadcastStation(
      Lane lane,
      Local local,
      Fetcher fetcher,
      Custodian custodian,
      AntiEntropy antiEntropy,
      Ports ports) {
    super(lane, local, fetcher, custodian, antiEntropy);
    sleepers = new SleeperDigests(lane, local, ports, antiEntropy);
    cell =
        new Cell(
            lane,
            local,
            ports,
            ports::bluetoothPeers,
            listener,
            unsettled -> local.canStore() && mayBeHeard() ? summary(unsettled) : Optional.empty(),
            this);
  }

  @Override
  public void send(Arrival arrival, boolean regardless) {
    server.volunteer(arrival, regardless);
  }

  @Override
  public void passOnRush(Arrival arrival) {
    server.passOnRush(arrival);
  }

  @Override
  public void hurryNeedsOf(Event talk) {
    server.hurryNeedsOf(talk);
  }

  @Override
  public boolean isUnderWay() {
    return server.isVolunteering();
  }

  @Override
  void observe(Item item, Neighbour from) {
    cell.heard(item, from);
    if (item instanceof Item.Summary summary) sleepers.heard(summary, from, cell.isHub());
  }

  @Override
  @Nullable Neighbour anotherHub() {
    return cell.anotherHub();
  }

  @Override
  boolean isResponsible() {
    return cell.isHub();
  }

  @Override
  boolean isIgnored() {
    return cell.isIgnored();
  }

  @Override
  boolean isFaint(Neighbour neighbour) {
    return cell.isFaint(neighbour);
  }

  @Override
  boolean leavesCatchUpToConnections() {
    return cell.leavesCatchUpToConnections();
  }

  @Override
  boolean isOthersHub(Neighbour neighbour) {
    return cell.isOthersHub(neighbour);
  }

  @Override
  boolean isOfAnotherPartition(Item.Presence presence) {
    return cell.isOfAnotherPartition(presence);
  }

  @Override
  long patienceMillis() {
    return cell.patienceMillis();
  }

  @Override
  @Nullable Neighbour hub() {
    return cell.hub();
  }

  /** Where Wi-Fi swallows multicast, every phone is a hub for nobody, and still takes the air. */
  private boolean mayBeHeard() {
    return !lane.isHurried() || lane.crowd.lastHeard() != null;
  }
}
