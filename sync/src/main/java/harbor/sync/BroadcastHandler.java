package harbor.sync;

import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.sync.custody.Custodian;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.relay.BroadcastRelay;
import harbor.sync.roster.Roster;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** This node on a link where everyone in range may hear a frame. */
final class BroadcastHandler extends LaneHandler implements BroadcastRelay.Freight, Roster.Host {
  final BroadcastRelay broadcastRelay;
  private final SleeperDigests sleepers;
  private final Roster roster;
  private final EventReceiver eventReceiver;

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
            repairReceiver,
            unsettled -> context.canStore() && mayBeHeard() ? summary(unsettled) : Optional.empty(),
            this);
    this.eventReceiver = eventReceiver;
    roster = new Roster(lane, context, this);
    fetchServer.shareWith(roster.backlog());
  }

  void spread(Arrival arrival) {
    if (arrival.from() == null && !arrival.bulk() && !isIgnored()) roster.beforeOwnTalk();
    broadcastRelay.spread(arrival);
  }

  @Override
  public void send(Arrival arrival, boolean regardless) {
    fetchServer.volunteer(arrival, regardless);
  }

  @Override
  public void passOnRush(Arrival arrival) {
    if (arrival.event() instanceof RoomEvent event)
      for (Event enrolment : roster.introduce(event.device())) fetchServer.passOnRush(enrolment);
    fetchServer.passOnRush(arrival.event());
  }

  @Override
  public @Nullable Event take(byte[] bytes, Neighbour from) {
    return eventReceiver.takeFromRoster(bytes, from);
  }

  @Override
  public void drain() {
    lane.drain(fetchServer);
  }

  @Override
  public boolean isUnderWay() {
    return fetchServer.isVolunteering();
  }

  @Override
  void observe(Item item, Neighbour from) {
    broadcastRelay.heard(item, from);
    roster.heard(item, from);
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
  public boolean isFaint(Neighbour neighbour) {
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
  long patienceMillis() {
    return broadcastRelay.patienceMillis();
  }

  @Override
  public @Nullable Neighbour hub() {
    return broadcastRelay.hub();
  }

  /** Where Wi-Fi swallows multicast, every phone is a hub for nobody, and still takes the air. */
  private boolean mayBeHeard() {
    return !lane.isHurried() || lane.neighbourTable.lastHeard() != null;
  }
}
