package harbor.sync;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.graph.Placed;
import harbor.sync.custody.AwaitedReceipts;
import harbor.sync.custody.Claimant;
import harbor.sync.custody.Custodian;
import harbor.sync.custody.Porter;
import harbor.sync.custody.Recall;
import harbor.sync.custody.ReceiptRouter;
import harbor.sync.custody.Receipted;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.Holdings;
import harbor.sync.held.Local;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import harbor.sync.pull.Pull;
import harbor.sync.reconcile.Appetites;
import harbor.sync.relay.Cell;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * One node's half of sync. Single-threaded; equal inputs and seed give equal frames.
 *
 * <p>It never writes. Its owner {@linkplain #takeArrivals takes} what has come, makes it durable,
 * and reports back with {@link #stored} and {@link #placed}. Only then is an event relayed, counted
 * in a digest or acknowledged. Frames leave only during {@link #advance}.
 */
public final class Sync {
  private final Local local;
  private final Ports ports;
  private final Gatherer gatherer;
  private final Custodian custodian;
  private final Appetites appetites;
  private final Porter porter;
  private final AwaitedReceipts awaited;
  private final ReceiptRouter receipts;
  private final Claimant claimant;
  private final Recall recall;
  private final Pull pull;
  private final Census census;
  private final Outlook outlook;
  private final Progress progress;
  private final QueueLimit queueLimit = new QueueLimit();
  private final Exchanges exchanges;
  private final Reception reception;

  public Sync(Device device, Holdings holdings, Notary notary, Random random, long nowMillis) {
    local = new Local(device, holdings, new Timers(nowMillis), random);
    ports = new Ports(() -> progress().isLevel());
    exchanges = new Exchanges(new SideChannel(ports, local.timers));
    SpareAir air = new SpareAir(ports);
    appetites = new Appetites(local, air);
    Bearings bearings = new Bearings(local, ports);
    gatherer = new Gatherer(local, notary, this::stationOf, appetites, air, bearings);
    pull = gatherer.pull;

    awaited =
        new AwaitedReceipts(
            local,
            ports::ways,
            () ->
                local.held.hasHeardOfDelivery() || (appetites.isPartial() && air.reachesNetwork()));
    receipts = new ReceiptRouter(local, gatherer.fetcher, awaited, ports::hasStream);
    porter =
        new Porter(local, gatherer.fetcher, appetites, air, receipts, ports::ways, pull::isBehind);
    custodian = new Custodian(local, gatherer.fetcher, appetites, air, awaited);
    claimant = new Claimant(local, new CustodianChoice(local, ports)::choose);
    recall = new Recall(local, this::lanes, ports.links());

    gatherer.isLeftToNetwork = this::isLeftToNetwork;
    census = new Census(local.timers, this::lanes);
    outlook = new Outlook(local, this::lanes);
    progress = new Progress(local.held, gatherer, appetites, census);
    var custody = new Reception.Custody(claimant, custodian, porter, receipts, awaited, recall);
    reception =
        new Reception(
            local, gatherer, appetites, air, bearings, custody, exchanges, census, outlook);
  }

  /** From now on it compares this time with its neighbours'. */
  public void share(TimeExchange.Source time) {
    local.ages.keepTimeBy(millis -> time.isConfirmed() && time.nowMillis() > millis);
    exchanges.timeExchange = new TimeExchange(local, outlook, time);
    exchanges.badgeCheck = new BadgeCheck(local, ports, claimant, exchanges.timeExchange.poll);
  }

  /** A host then keeps its rooms' order clocks level with those of other hosts. */
  public void shareRoomTimes(RoomTimeExchange.Source times) {
    if (RoomTimeExchange.isHost(local.device.enrolment()))
      exchanges.roomTimeExchange = new RoomTimeExchange(local, times);
  }

  /** From now on it answers questions about its rooms' order clocks. Returns how to ask them. */
  public RoomTimePoll pollRoomTimes(RoomTimePoll.Source times) {
    exchanges.roomTimePoll = new RoomTimePoll(local, this::lanes, times);
    return exchanges.roomTimePoll;
  }

  public SideChannel sideChannel() {
    return exchanges.side;
  }

  /** Sets the time for the calls that follow. */
  public Sync at(long nowMillis) {
    local.timers.moveTo(nowMillis);
    return this;
  }

  /** Does what is due, and returns when it must next be called. */
  public long advance() {
    if (exchanges.badgeCheck != null) exchanges.badgeCheck.reviewIfDue();
    pull.look();
    long next = local.timers.ring();
    return gatherer.intake.isEmpty() ? next : local.timers.now();
  }

  public void attach(Link link) {
    ports.add(
        new Port(
            link, local, gatherer.fetcher, custodian, gatherer.antiEntropy, ports, queueLimit));
    recall.laneOpened();
  }

  public void peerCame(Link link, long peer) {
    port(link).peerCame(peer);
    census.lanesChanged();
    recall.laneOpened();
  }

  public void sightedOtherPartition(Link link) {
    Cell cell = port(link).cell();
    if (cell != null) cell.sightedOtherPartition();
  }

  public void peerLeft(Link link, long peer) {
    port(link).peerLeft(peer);
    census.lanesChanged();
  }

  /** The owner has had no time for some of a link's broadcasts, and has dropped them unread. */
  public void missedFrames(Link link) {
    Station station = port(link).stations.get(Link.EVERYONE);
    if (station != null) station.lane.overrun.noteDrop();
  }

  public void heard(Link link, long peer, byte[] delivered) {
    Station station =
        port(link).stations.get(link.mode() == Link.Mode.BROADCAST ? Link.EVERYONE : peer);
    if (station == null) return;
    reception.heard(station, delivered);
    queueLimit.enforce(station);
  }

  /**
   * In a flood, a leaf on a faster network asks for nothing on the broadcasts. What they name is on
   * its way over that network, or is a hub's to bring there.
   */
  private boolean isLeftToNetwork(Lane lane) {
    if (!lane.isBroadcast() || !lane.isSlow() || lane.isSpeaker()) return false;
    Port connections = ports.connectionsOn(lane.link.medium());
    return connections != null && connections.mesh.isWellInAFlood();
  }

  /** To follow such an event's references would fetch its whole room, a step at a time. */
  private boolean lacksPastOnPurpose(Event event) {
    return appetites.isPartial() && !pull.keepsUpWith(HeldRooms.roomOf(event));
  }

  private boolean wants(Event event) {
    int room = HeldRooms.roomOf(event);
    return local.isServer
        || room == HeldRooms.VENUE
        || ports.all().stream().anyMatch(port -> port.mesh.wantedRooms().contains(room));
  }

  /** The events that have come since the last call. Their signatures are unchecked. */
  public List<Arrival> takeArrivals() {
    return gatherer.intake.take();
  }

  /** How many events {@link #takeArrivals} would give now. */
  public int arrivalCount() {
    return gatherer.intake.size();
  }

  /** What neighbours have said that they hold. */
  public List<Receipted> takeReceipts() {
    List<Receipted> sealed = claimant.takeReceipts();
    if (exchanges.badgeCheck != null && !sealed.isEmpty()) exchanges.badgeCheck.noteContact();
    for (Receipted each : sealed) if (each.byHome()) awaited.confirm(each.id(), true);
    return sealed;
  }

  /** What servers are proved to hold, of the events that awaited that. */
  public List<Receipted> takeServerReceipts() {
    return awaited.takeReceipts();
  }

  /** These events are new, and durable. */
  public void stored(List<Arrival> asTheyCame) {
    List<Arrival> arrivals = new ArrayList<>();
    for (Arrival each : asTheyCame) {
      local.ages.note(each.event());
      if (each.bulk() && each.from() != null) progress.homeLag().fedBy(each.from());
      boolean isNoNews =
          !each.bulk()
              && (each.event().isStub() || isStale(each) || local.rates.exceededBy(each.event()));
      arrivals.add(isNoNews ? each.asBulk() : each);
    }
    for (Arrival arrival : arrivals) {
      if (local.holdings.isVoid(arrival.event().id())) local.proofs.add(arrival.event().id());
      else local.held.add(arrival.event(), !arrival.bulk());
      local.rooms.add(arrival.event());
      gatherer.fetcher.got(arrival.event().id().hint());
      if (arrival.event() instanceof Enrolment enrolment)
        gatherer.intake.enrolled(enrolment.device());
    }
    for (Arrival arrival : arrivals) {
      pull.stored(arrival);
      if (!arrival.bulk()) appetites.noteTalk();
      boolean wasPulled = pull.wasPulled(arrival.event());
      if (!wasPulled) porter.stored(arrival);
      receipts.stored(arrival, wasPulled);
      if (!wasPulled && arrival.bulk() && !wants(arrival.event())) appetites.noteTaken();
      // The mesh learns this node's rooms from its user's own acts.
      boolean isOwnAct =
          arrival.event().kind().isState() && local.self().user().equals(arrival.event().author());
      if (!wasPulled || isOwnAct) for (Port port : ports.all()) port.spread(arrival);
      Neighbour from = arrival.from();
      Station station = from == null ? null : stationOf(from.lane);
      if (station != null) {
        station.lane.gained(arrival);
        if (exchanges.badgeCheck != null) exchanges.badgeCheck.gained(station.lane);
        if (arrival.bulk()) gatherer.fetcher.gainedCatchUp(arrival);
        station.noteClaim(arrival);
        custodian.stored(arrival.event());
        // The pull names all needs, and parents would lead away from its order.
        if (!wasPulled && !lacksPastOnPurpose(arrival.event()))
          gatherer.followReferences(arrival, station);
      }
    }
  }

  /**
   * Old events often come as talk: in a repair, or because talk cites them. Passed on as talk, they
   * would keep to no pace, count as a rush, and set others asking for more. A dense crowd has no
   * air for that.
   */
  private boolean isStale(Arrival arrival) {
    Neighbour from = arrival.from();
    // On a broadcast link it stays talk, since the hub's repairs of it serve all at once.
    return from != null
        && !from.lane.isBroadcast()
        && from.lane.link.isInDenseCrowd()
        && local.ages.isOld(arrival.event());
  }

  /** The node's user follows other rooms than before. */
  public void ownRoomsChanged() {
    local.noteOwnRoomsChanged();
    pull.noteRoomsChanged();
  }

  /** All that this event needs is now durable too. */
  public void placed(Placed placed) {
    custodian.placed(placed.id());
    receipts.placed(placed);
    pull.placed(placed);
  }

  /** The event could not be checked, for want of its device's enrolment. */
  public void orphaned(Arrival arrival) {
    gatherer.intake.orphans.add(arrival);
  }

  /** The event was not stored, since its badge is overdrawn. */
  public void refused(Event event) {
    local.spurned.add(event.id());
  }

  /** A leaf turns to its hub for everything, and this stub's sender may be a hub that censors. */
  public void askAnotherFor(Arrival stub) {
    Neighbour sender = stub.from();
    Neighbour other = sender == null ? null : sender.lane.crowd.anyoneBut(sender, local.random);
    if (other == null) return;

    List<Integer> hints = List.of(stub.event().id().hint());
    other.lane.send(
        Priority.RECONCILIATION,
        new Item.Want(other.address(), hints, List.of(), true, Item.Manner.INSISTENT));
  }

  /** Asks a neighbour on each link, once, for events of which only the stubs are held. */
  public void askFor(List<Integer> hints) {
    for (Lane lane : lanes()) {
      Neighbour anyone = lane.crowd.someone(local.random);
      if (anyone != null)
        lane.send(
            Priority.CONTROL,
            new Item.Want(anyone.address(), hints, List.of(), false, Item.Manner.PLAIN));
    }
  }

  /** A held event has stopped being void, so comparisons must list it. */
  public void retained(EventId id) {
    for (Event event : local.holdings.withHint(id.hint())) {
      if (!event.id().equals(id)) continue;
      local.held.list(event);
      local.rooms.add(event);
    }
  }

  /** A badge has gone over its allowance, or over its budget for retention. */
  public void overdrawn() {
    local.proofs.reload();
    local.rooms.clear();
    local.proofs.markers().forEach(gatherer.fetcher::got);
    local.proofs.markers().forEach(pull::proved);
  }

  /** The clock of the oldest event that this node has yet to see to a server. */
  public long oldestCargoClock() {
    return local.held.oldestCargoClock();
  }

  /** Whether it will be, once it is stored. */
  public boolean isCargo(Arrival arrival) {
    return !pull.wasPulled(arrival.event()) && porter.isCargo(arrival);
  }

  public boolean isCargo(Event held) {
    return local.held.isCargo(held);
  }

  /** For a start: all that is held from this clock on may be at no server. */
  public void carryFrom(long clock) {
    if (!local.isServer) local.held.carryFrom(clock);
  }

  /** Presses for a receipt for an own event, until {@link #hasLeft}. */
  public void seekCustody(EventId id) {
    claimant.add(id);
  }

  /**
   * Seeks a home server's receipt for an event, until {@link #takeServerReceipts} has given it.
   *
   * @param isOverdue none is on its way
   */
  public void awaitHomeReceipt(EventId id, boolean isOverdue) {
    awaited.add(id, true, isOverdue);
  }

  /** As {@link #awaitHomeReceipt}, for a carrier, whom a gateway's receipt relieves too. */
  public void awaitServersReceipt(EventId id) {
    awaited.add(id, false, false);
  }

  /** For the node, which decides what it pledges to keep. */
  public Custodian custodian() {
    return custodian;
  }

  /** The hints of the events that no server is known to have. */
  public List<Integer> cargo() {
    return local.held.cargo(Range.ALL);
  }

  /** Tell of these before the events that the same commit has {@link #stored}. */
  public void evicted(List<Event> events) {
    if (events.isEmpty()) return;
    local.held.remove(events, local.holdings);
    for (Event event : events) {
      local.rooms.remove(event);
      awaited.remove(event.id());
    }
  }

  /** For a start on a store from which events have been evicted. */
  public void noteEviction(long events, boolean ofCargo) {
    local.held.noteEviction(events, ofCargo);
  }

  /** Whether it has gone without events of other rooms, such as their deletions. */
  public boolean hasMissedOtherRooms() {
    return appetites.hasMissed();
  }

  public void hasLeft(EventId id) {
    claimant.remove(id);
  }

  public void setPower(Power power) {
    local.setPower(power);
  }

  /** What all peers together may have waiting for them: see {@link QueueLimit}. */
  public void limitQueuesTo(long bytes) {
    queueLimit.bytesMax = bytes;
  }

  public void setCanStore(boolean canStore) {
    if (canStore == local.canStore()) return;
    local.setCanStore(canStore);
    ports.all().forEach(Port::ownStorageChanged);
  }

  /** Until when own sends must wait after the start. It may move nearer. */
  public long holdsSendsUntil() {
    long forTime =
        exchanges.timeExchange == null ? Timers.LONG_AGO : exchanges.timeExchange.holdsUntil();
    return Math.max(recall.holdsUntil(), forTime);
  }

  /** When any neighbour's frame last came, on a lane that is still open. */
  public OptionalLong lastHeardAt() {
    return lanes().stream()
        .filter(lane -> lane.crowd.lastHeard() != null)
        .mapToLong(lane -> local.timers.now() - lane.silentMillis())
        .max();
  }

  /** Cheap enough to be asked after every frame. */
  public boolean hasNeighbours() {
    return census.hasAnyone();
  }

  public int neighbourCount() {
    return census.count();
  }

  /** It goes through the link's crowds, so it is not for every frame. */
  public int neighbourCount(Link link) {
    return Census.countOn(port(link).stations.values());
  }

  public Progress progress() {
    return progress;
  }

  public Recall recall() {
    return recall;
  }

  public Outlook outlook() {
    return outlook;
  }

  /** Whether it has company, and room for what that could give it. */
  public boolean canFetch() {
    return local.canStore() && lanes().stream().anyMatch(Lane::hasCompany);
  }

  public boolean hasStream() {
    return ports.hasStream();
  }

  public int heldCount() {
    return local.held.size();
  }

  /** With those that were evicted. */
  public long everHeldCount() {
    return local.held.size() + local.held.evictedCount();
  }

  private List<Lane> lanes() {
    List<Lane> lanes = new ArrayList<>();
    for (Port port : ports.all())
      for (Station station : port.stations.values()) lanes.add(station.lane);
    return lanes;
  }

  private @Nullable Station stationOf(Lane lane) {
    return port(lane.link).stations.get(lane.peer);
  }

  private Port port(Link link) {
    return ports.of(link);
  }
}
