package harbor.sync;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.frame.Root;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Demand;
import harbor.sync.link.Link;
import harbor.sync.pull.Routes;
import harbor.sync.route.ServerRoute;
import harbor.sync.route.Trunk;
import harbor.sync.route.TrunkMonitor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The way towards a gateway, over whichever of this node's links is the fastest. */
final class GatewayRoute implements Routes {
  private static final List<Link.Medium> FASTEST_FIRST =
      List.of(Link.Medium.INTERNET, Link.Medium.WIFI, Link.Medium.BLUETOOTH);

  /** Slow broadcasts are needed for talk, so a radio that can dial is given so long to. */
  private static final long DIALLING_MILLIS = 20_000;

  private static final int FEW = 4;
  private static final int FLOODED_MAX = 7;
  private static final long HUB_MEMORY_MILLIS = 25_000;
  private static final long EARSHOT_MEMORY_MILLIS = 180_000;

  private final SyncContext context;
  private final Ports ports;
  private final SpareAir spareAir;
  private final ServerRoute serverRoute;
  private final Trunk trunk;

  /** For each broadcast lane, the hub in earshot that is nearest to where its partition begins. */
  private final Map<Lane, Beacon> nearest = new HashMap<>();

  private record Beacon(Neighbour hub, Item.Partition partition, long atMillis) {}

  private long connectedAt;

  GatewayRoute(SyncContext context, Ports ports, SpareAir spareAir) {
    this.serverRoute = new ServerRoute(context, this::lanesForAdverts);
    this.trunk = new Trunk(context, serverRoute, this::towardsBestServer, ports::reviewFeeds);
    ports.follow(serverRoute, trunk);
    this.spareAir = spareAir;
    this.context = context;
    this.ports = ports;
    this.connectedAt = context.timers.now();
  }

  /** For every turn of the node. */
  void look() {
    serverRoute.setOnline(ports.sharesStream());
    trunk.look();
  }

  void lanesChanged() {
    serverRoute.lanesChanged();
  }

  /** Returns whether the item is about routes. */
  boolean take(Item.Extension item, Neighbour from) {
    if (item.kind() != ServerRoute.KIND) return trunk.take(item, from);
    serverRoute.heard(item, from);
    return true;
  }

  /** A dense crowd has connections enough, and no air to spare on its slow broadcasts. */
  private List<Lane> lanesForAdverts() {
    return ports.lanes(
        each -> {
          Port connections = ports.connectionsOn(each.lane.link.medium());
          boolean isDense = connections != null && connections.link.isInDenseCrowd();
          return !each.lane.isStream()
              && !each.isIgnored()
              && !(each.lane.isBroadcast() && isDense);
        });
  }

  void heard(Item.Presence presence, Neighbour from) {
    if (presence.reachesInternet()) serverRoute.heardOnline(from);
    if (!presence.office().isHub() || !from.lane.isBroadcast()) return;
    Beacon best = nearest.get(from.lane);
    Item.Partition partition = presence.partition();
    if (best == null
        || best.hub == from
        || context.timers.since(best.atMillis) > HUB_MEMORY_MILLIS
        || partition.name() > best.partition.name()
        || (partition.name() == best.partition.name() && partition.hops() < best.partition.hops()))
      nearest.put(from.lane, new Beacon(from, partition, context.timers.now()));
  }

  @Override
  public @Nullable Neighbour upstream() {
    for (Link.Medium medium : FASTEST_FIRST) {
      for (Port port : ports.all()) {
        if (port.link.medium() != medium || port.cell() != null) continue;
        Lane parent = port.mesh.upstream();
        if (parent != null && parent.neighbourTable.lastHeard() != null)
          return parent.neighbourTable.lastHeard();
        List<Neighbour> streams = medium == Link.Medium.INTERNET ? port.peers() : List.of();
        if (!streams.isEmpty()) return streams.get(0);
      }
      Neighbour hub = hubOn(medium);
      if (hub != null) return hub;
    }
    return slowWayToServer();
  }

  @Override
  public ServerRoute toServer() {
    return serverRoute;
  }

  @Override
  public @Nullable Neighbour towardsBestServer() {
    Neighbour next = serverRoute.next();
    if (next != null || context.mobileData.isUsedUp()) return next;
    Neighbour up = upstream();
    return up != null && up.lane.isStream() ? up : null;
  }

  @Override
  public TrunkMonitor ownTrunk() {
    return trunk.monitor();
  }

  @Override
  public boolean reliesOnStream() {
    return context.hasInbox() && ports.hasStream();
  }

  @Override
  public void noteEvent(Event event, Neighbour from, boolean isOfOwnRoom) {
    if (context.isServer) return;
    if (from.lane.isStream()) {
      if (!isOfOwnRoom) context.mobileData.spend(event.bytes().length);
    } else if (ports.sharesStream() && (from.lane.isToChild() || trunk.includes(from.lane))) {
      context.mobileData.noteOffered(event);
    }
  }

  /** Among a few, connections make several trees, and only slow broadcasts may join them. */
  private @Nullable Neighbour slowWayToServer() {
    LaneHandler air = ports.broadcastOn(Link.Medium.BLUETOOTH);
    Port connections = ports.connectionsOn(Link.Medium.BLUETOOTH);
    if (air == null
        || air.isIgnored()
        || connections == null
        || connections.link.isInDenseCrowd()
        || context.timers.since(context.startedAt) < DIALLING_MILLIS) return null;
    Neighbour hub = hubOf(air);
    boolean isServed =
        Item.Partition.isOfNetwork(ports.partitionOn(Link.Medium.BLUETOOTH).orElse(0));
    return hub != null && (isServed || hub.saysServer()) ? hub : null;
  }

  @Override
  public List<Root> roots() {
    List<Root> roots = new ArrayList<>();
    for (Port port :
        ports.all()) // The names of wells change with every election, and stand for the same rooms.
    if (port.mesh.upstream() != null && !port.mesh.tree.root().isWell())
        roots.add(port.mesh.tree.root());
    return roots;
  }

  @Override
  public List<Neighbour> subscribers(int room) {
    List<Neighbour> children = new ArrayList<>();
    for (Port port : ports.all())
      for (Lane lane : port.mesh.subscribersOf(room))
        if (lane.neighbourTable.lastHeard() != null) children.add(lane.neighbourTable.lastHeard());
    return children;
  }

  @Override
  public List<Lane> downstream() {
    List<Lane> lanes = new ArrayList<>();
    // Every child subscribes to the sanctions.
    for (Port port : ports.all()) lanes.addAll(port.mesh.subscribersOf(HeldRooms.VENUE));
    Neighbour up = upstream();
    for (Neighbour peer : fewPeers())
      if (!peer.lane.isBroadcast() && !peer.lane.isStream() && !lanes.contains(peer.lane))
        lanes.add(peer.lane);
    for (Link.Medium medium : FASTEST_FIRST) {
      LaneHandler air = ports.broadcastOn(medium);
      if (air == null || air.isIgnored()) continue;
      if (air.lane.isSpeaker() || (up != null && up.lane.isStream())) lanes.add(air.lane);
    }
    return lanes;
  }

  @Override
  public Demand wanted() {
    Demand all = new Demand();
    for (Port port : ports.all()) all.add(port.mesh.tree.wanted());
    return all;
  }

  @Override
  public boolean reachesNetwork() {
    return spareAir.reachesNetwork();
  }

  @Override
  public boolean knowsOfServer() {
    Port connections = ports.connectionsOn(Link.Medium.BLUETOOTH);
    Root root = connections == null ? Root.NONE : connections.mesh.tree.root();
    return context.isServer
        || ports.hasStream()
        || root.rank() == Root.Rank.GATEWAY
        || root.isGatewaysWifi()
        || root.isInternet()
        || Item.Partition.isOfNetwork(ports.partitionOn(Link.Medium.WIFI).orElse(0))
        || peers().stream().anyMatch(Neighbour::saysServer);
  }

  @Override
  public boolean isOwedHere(Event event, Neighbour from) {
    return trunk.includes(from.lane) && wanted().readersOf(HeldRooms.roomOf(event)) > 0;
  }

  @Override
  public boolean isOnNetwork() {
    return !ports.networksAbove(Link.Medium.BLUETOOTH).isEmpty();
  }

  @Override
  public boolean isLevel() {
    return ports.isLevel();
  }

  @Override
  public @Nullable Link radio() {
    Port connections = ports.connectionsOn(Link.Medium.BLUETOOTH);
    return connections != null && connections.link.isLossless() ? connections.link : null;
  }

  @Override
  public List<Neighbour> peers() {
    List<Neighbour> peers = new ArrayList<>();
    for (Port port : ports.all()) if (port.cell() == null) peers.addAll(port.peers());
    for (Link.Medium medium : FASTEST_FIRST) {
      LaneHandler air = ports.broadcastOn(medium);
      if (air == null || !isUsable(air) || !air.lane.hasListeners()) continue;
      Neighbour other = air.hub() != null ? air.hub() : air.anotherHub();
      if (air.lane.neighbourTable.size() <= FEW)
        peers.addAll(
            air.lane.neighbourTable.latest(
                FEW, each -> each.silentMillis() - air.lane.silentMillis() < HUB_MEMORY_MILLIS));
      else if (other != null) peers.add(other);
      else peers.addAll(air.lane.neighbourTable.latest(1, each -> true));
    }
    return peers;
  }

  @Override
  public List<Neighbour> fewPeers() {
    List<Neighbour> peers = peers();
    Neighbour hub = lastResort();
    if (hub != null && isNotAmong(peers, hub)) peers.add(hub);
    if (peers.size() > FLOODED_MAX || ports.all().stream().anyMatch(GatewayRoute::isBusy))
      peers.clear();
    else if (hub != null) peers.addAll(onlyInEarshot(hub.lane, peers));
    return peers;
  }

  /** A server that has no connection, and for a speaker the others that join the cells. */
  private static List<Neighbour> onlyInEarshot(Lane air, List<Neighbour> peers) {
    return air.neighbourTable.latest(
        FLOODED_MAX - peers.size(),
        each ->
            (each.saysServer() || (air.isSpeaker() && each.isSpeaker()))
                && each.silentMillis() < EARSHOT_MEMORY_MILLIS
                && isNotAmong(peers, each));
  }

  private static boolean isNotAmong(List<Neighbour> peers, Neighbour other) {
    return peers.stream().noneMatch(peer -> peer.device.equals(other.device));
  }

  private static boolean isBusy(Port port) {
    LaneHandler air = port.cell() == null ? null : port.stations.get(Link.EVERYONE);
    return port.link.isInDenseCrowd()
        || port.mesh.treeForwarder.isHeavy()
        || port.mesh.isReforming()
        || port.mesh.isAfterHeavyTalk()
        || port.channel.wasLatelyFull()
        || (air != null && (air.lane.isBusy() || air.lane.isCongested()));
  }

  /** A dense crowd always has others to dial, and its broadcasts have no air to spare. */
  @Override
  public @Nullable Neighbour lastResort() {
    LaneHandler air = ports.broadcastOn(Link.Medium.BLUETOOTH);
    Port connections = ports.connectionsOn(Link.Medium.BLUETOOTH);
    if (air == null || air.isIgnored() || connections == null || connections.link.isInDenseCrowd())
      return null;
    if (connections.peers().stream().anyMatch(peer -> peer.gaveCatchUpWithin(DIALLING_MILLIS)))
      return null;
    return air.hub() != null ? air.hub() : air.lane.neighbourTable.someone(context.random);
  }

  @Override
  public boolean isInServersTree() {
    Port connections = ports.connectionsOn(Link.Medium.BLUETOOTH);
    return connections != null
        && connections.mesh.tree.plan().spansAll()
        && connections.mesh.tree.root().leadsToServer();
  }

  @Override
  public boolean isOutsideServersTree(Neighbour other) {
    Port connections = ports.connectionsOn(Link.Medium.BLUETOOTH);
    return connections != null && connections.mesh.tree.isAwayFromServers(other.lane);
  }

  @Override
  public void seekPeers() {
    Port connections = ports.connectionsOn(Link.Medium.BLUETOOTH);
    if (connections != null && !connections.channel.wasLatelyJammed())
      connections.mesh.tree.seekPeers();
  }

  private @Nullable Neighbour hubOn(Link.Medium medium) {
    LaneHandler air = ports.broadcastOn(medium);
    return air == null || !isUsable(air) ? null : hubOf(air);
  }

  private @Nullable Neighbour hubOf(LaneHandler air) {
    if (!air.isResponsible()) return air.hub();
    Beacon best = nearest.get(air.lane);
    return best == null || context.timers.since(best.atMillis) > HUB_MEMORY_MILLIS
        ? null
        : best.hub;
  }

  private boolean isUsable(LaneHandler air) {
    Port connections = ports.connectionsOn(air.lane.link.medium());
    if (air.isIgnored()) return false;
    // Only a hub's beacon tells a node that has just started how slow the broadcasts are.
    boolean isKnown = air.hub() != null || air.isResponsible();
    if (connections == null || (isKnown && !air.lane.isSlow())) return true;
    if (connections.hasPeers() || connections.link.isInDenseCrowd())
      connectedAt = context.timers.now();
    return context.timers.since(connectedAt) > DIALLING_MILLIS;
  }
}
