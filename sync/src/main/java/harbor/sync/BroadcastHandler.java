package harbor.sync;

import harbor.room.event.Event;
import harbor.sync.custody.Custodian;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.relay.BroadcastRelay;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** This node on a link where everyone in range may hear a frame. */
final class BroadcastHandler extends LaneHandler implements BroadcastRelay.Freight {
  final BroadcastRelay broadcastRelay;
  private final SleeperDigests sleepers;
  private final RollCall rollCall;

  BroadcastHandler(
      Lane lane,
      SyncContext context,
      EventReceiver eventReceiver,
      Custodian custodian,
      Ports ports) {
    super(lane, context, eventReceiver.fetcher, custodian, eventReceiver.antiEntropy);
    sleepers = new SleeperDigests(lane, context, ports, eventReceiver.antiEntropy);
    broadcastRelay =
        new BroadcastRelay(
            lane,
            context,
            ports,
            ports::bluetoothPeers,
            repairReceiver,
            unsettled -> context.canStore() && mayBeHeard() ? summary(unsettled) : Optional.empty(),
            this);
    rollCall = new RollCall(lane, context, broadcastRelay::hub);
  }

  void spread(Arrival arrival) {
    broadcastRelay.spread(arrival);
  }

  @Override
  public void send(Arrival arrival, boolean regardless) {
    fetchServer.volunteer(arrival, regardless);
  }

  @Override
  public void passOnRush(Arrival arrival) {
    fetchServer.passOnRush(arrival);
  }

  @Override
  public void hurryNeedsOf(Event talk) {
    fetchServer.hurryNeedsOf(talk);
  }

  @Override
  public boolean isUnderWay() {
    return fetchServer.isVolunteering();
  }

  @Override
  void observe(Item item, Neighbour from) {
    broadcastRelay.heard(item, from);
    rollCall.heard(item, from);
    if (item instanceof Item.Summary summary) sleepers.heard(summary, from, broadcastRelay.isHub());
  }

  @Override
  @Nullable Neighbour anotherHub() {
    return broadcastRelay.anotherHub();
  }

  @Override
  boolean isResponsible() {
    return broadcastRelay.isHub();
  }

  @Override
  boolean isIgnored() {
    return broadcastRelay.isIgnored();
  }

  @Override
  boolean isFaint(Neighbour neighbour) {
    return broadcastRelay.isFaint(neighbour);
  }

  @Override
  boolean leavesCatchUpToConnections() {
    return broadcastRelay.leavesCatchUpToConnections();
  }

  @Override
  boolean isOthersHub(Neighbour neighbour) {
    return broadcastRelay.isOthersHub(neighbour);
  }

  @Override
  boolean isOfAnotherPartition(Item.Presence presence) {
    return broadcastRelay.isOfAnotherPartition(presence);
  }

  @Override
  long patienceMillis() {
    return broadcastRelay.patienceMillis();
  }

  @Override
  @Nullable Neighbour hub() {
    return broadcastRelay.hub();
  }

  /** Where Wi-Fi swallows multicast, every phone is a hub for nobody, and still takes the air. */
  private boolean mayBeHeard() {
    return !lane.isHurried() || lane.neighbourTable.lastHeard() != null;
  }
}
