package harbor.sync;

import harbor.room.event.Event;
import harbor.sync.custody.CargoForwarder;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Item;
import harbor.sync.frame.Root;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Attachments;
import harbor.sync.link.Demand;
import harbor.sync.link.Link;
import harbor.sync.link.MobileData;
import harbor.sync.relay.BroadcastRelay;
import harbor.sync.relay.Landmarks;
import harbor.sync.route.ServerRoute;
import harbor.sync.route.Trunk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This node's links, and what each needs to know of the others. */
final class Ports implements Attachments {
  private final Map<Link, Port> ports = new LinkedHashMap<>();

  private final BooleanSupplier level;

  private final MobileData mobileData;
  private @Nullable ServerRoute route;
  private @Nullable Trunk trunk;

  Ports(MobileData mobileData, BooleanSupplier level) {
    this.mobileData = mobileData;
    this.level = level;
  }

  void follow(ServerRoute newRoute, Trunk newTrunk) {
    route = newRoute;
    trunk = newTrunk;
  }

  @Override
  public boolean isOnTrunk(Link link, long peer) {
    return trunk != null && trunk.includes(link, peer);
  }

  @Override
  public boolean takesOverTrunk(Link link, long peer) {
    return trunk != null && trunk.monitor().isHandedOverTo(link, peer);
  }

  @Override
  public boolean hasJustHeardSearch() {
    return route != null && route.hasJustHeardSearch();
  }

  void reviewFeeds() {
    for (Port port : all()) port.mesh.reviewFeeds();
  }

  void add(Port port) {
    ports.put(port.link, port);
  }

  Port of(Link link) {
    return Objects.requireNonNull(ports.get(link), "the link was not attached");
  }

  Collection<Port> all() {
    return ports.values();
  }

  /** Those of all links that pass a test. */
  List<Lane> lanes(Predicate<LaneHandler> test) {
    List<Lane> lanes = new ArrayList<>();
    for (Port port : all())
      for (LaneHandler handler : port.stations.values())
        if (test.test(handler)) lanes.add(handler.lane);
    return lanes;
  }

  /** The port of a medium's connections, if it has one. */
  @Nullable Port connectionsOn(Link.Medium medium) {
    for (Port port : all()) if (port.link.medium() == medium && port.hasConnections()) return port;
    return null;
  }

  @Nullable LaneHandler broadcastOn(Link.Medium medium) {
    for (Port port : all())
      if (port.link.medium() == medium && port.cell() != null)
        return port.stations.get(Link.EVERYONE);
    return null;
  }

  /** Whom cargo can be offered to. */
  List<CargoForwarder.Way> ways() {
    List<CargoForwarder.Way> ways = new ArrayList<>();
    for (Port port : all()) {
      for (LaneHandler handler : port.stations.values()) {
        Lane lane = handler.lane;
        if (handler.isIgnored() || lane.neighbourTable.lastHeard() == null) continue;
        if (lane.isBroadcast()
            && lane.isSlow()
            && any(lane.link.medium(), each -> each.mesh.upstream() != null)) continue;
        Neighbour to = handler.hub() != null ? handler.hub() : lane.neighbourTable.lastHeard();
        if (lane.isBroadcast())
          ways.add(new CargoForwarder.Way(lane, handler.isResponsible() ? null : to, true));
        else
          ways.add(
              new CargoForwarder.Way(
                  lane, to, handler.isFeeder() || handler.isCrossing() || lane.isStream()));
      }
    }
    return ways;
  }

  Set<Link> links() {
    return ports.keySet();
  }

  @Override
  public List<Integer> networksAbove(Link.Medium medium) {
    List<Integer> networks = new ArrayList<>();
    if (medium == Link.Medium.BLUETOOTH) wifiNetwork().ifPresent(networks::add);
    if (medium != Link.Medium.INTERNET
        && !mobileData.isUsedUp()
        && any(Link.Medium.INTERNET, Port::hasWorkingPeers)) networks.add(Item.Presence.INTERNET);
    return networks;
  }

  boolean hasStream() {
    return any(Link.Medium.INTERNET, Port::hasPeers);
  }

  /** Whether it has a stream that others may use. */
  boolean sharesStream() {
    return hasStream() && !mobileData.isUsedUp();
  }

  boolean isCapped(Lane lane) {
    return lane.isStream() && mobileData.isUsedUp();
  }

  @Override
  public boolean isHubBelow(Link.Medium medium) {
    return medium == Link.Medium.WIFI && any(Link.Medium.BLUETOOTH, Ports::isHub);
  }

  @Override
  public OptionalInt partitionOn(Link.Medium medium) {
    for (Port port : all()) {
      BroadcastRelay broadcastRelay = port.cell();
      if (broadcastRelay != null && port.link.medium() == medium) return broadcastRelay.partition();
    }
    return OptionalInt.empty();
  }

  @Override
  public boolean isLevel() {
    return level.getAsBoolean();
  }

  @Override
  public boolean hasConnections() {
    return any(Link.Medium.BLUETOOTH, Port::hasPeers);
  }

  @Override
  public boolean ignoresBroadcasts() {
    return any(Link.Medium.BLUETOOTH, port -> port.mesh.tree.replacesBroadcasts());
  }

  @Override
  public boolean keepsOffTheAir(Event event) {
    return any(Link.Medium.BLUETOOTH, port -> port.mesh.keepsOffTheAir(event));
  }

  @Override
  public AirPlan wifiPlan() {
    Port wifi = connectionsOn(Link.Medium.WIFI);
    return wifi == null ? AirPlan.LISTENERS_FEED : wifi.mesh.tree.plan();
  }

  @Override
  public boolean awaitsItsTurn() {
    return any(Link.Medium.BLUETOOTH, port -> port.mesh.tree.awaitsItsTurn());
  }

  @Override
  public boolean isRushed() {
    return any(Link.Medium.BLUETOOTH, Ports::hasRushedCell);
  }

  @Override
  public boolean hearsBroadcasts() {
    LaneHandler air = broadcastOn(Link.Medium.BLUETOOTH);
    return air != null && air.lane.hasListeners();
  }

  @Override
  public boolean broadcastsSlowly() {
    LaneHandler air = broadcastOn(Link.Medium.BLUETOOTH);
    return air != null && air.lane.isSlow();
  }

  @Override
  public boolean isKnownCalm(Link.Medium medium) {
    return any(medium, port -> port.channel.isKnownCalm());
  }

  @Override
  public boolean hasChildren() {
    return any(Link.Medium.BLUETOOTH, port -> port.mesh.tree.hasChildren());
  }

  @Override
  public Demand wantedOnRadios() {
    Demand wanted = new Demand();
    if (mobileData.isUsedUp()) return wanted;
    for (Port port : all()) {
      if (port.hasConnections()) wanted.add(port.mesh.wantedByPeers());
      if (!isHub(port) && !isBridgeOnWifi(port)) continue;
      // Those who only listen to a hub subscribe nowhere.
      Port connections = connectionsOn(port.link.medium());
      boolean isSelective =
          port.link.medium() == Link.Medium.BLUETOOTH
              && connections != null
              && connections.mesh.tree.plan().isSelective();
      if (connections != null && isSelective)
        connections.mesh.tree.plan().rooms().forEach(room -> wanted.add(room, 1));
      else if (NeighbourCounter.countOn(port.stations.values()) > 0) wanted.setAll(true);
    }
    return wanted;
  }

  @Override
  public boolean isSparedHeavyTalk() {
    return any(Link.Medium.INTERNET, port -> port.mesh.isSparedHeavyTalk());
  }

  @Override
  public Demand wantedBelow(Link.Medium medium) {
    Demand wanted = new Demand();
    if (medium != Link.Medium.WIFI) return wanted;
    Port connections = connectionsOn(Link.Medium.BLUETOOTH);
    wanted.setAll(any(Link.Medium.BLUETOOTH, Ports::isHub));
    if (connections != null) wanted.add(connections.mesh.tree.wanted());
    return wanted;
  }

  private OptionalInt wifiNetwork() {
    OptionalInt name = partitionOn(Link.Medium.WIFI);
    if (name.isPresent()) return OptionalInt.of(landmarkOf(name.getAsInt(), false));
    for (Port port : all()) {
      name = port.link.medium() == Link.Medium.WIFI ? port.mesh.tree.networkName() : name;
      if (name.isPresent())
        return OptionalInt.of(
            landmarkOf(name.getAsInt(), Item.Partition.isOfNetwork(name.getAsInt())));
    }
    return any(Link.Medium.WIFI, Port::hasWorkingPeers)
        ? OptionalInt.of(Landmarks.UNNAMED_NETWORK)
        : OptionalInt.empty();
  }

  private static int landmarkOf(int network, boolean hasGateway) {
    return Landmarks.ofNetwork(Root.nameOfWifi(network, hasGateway));
  }

  private boolean any(Link.Medium medium, Predicate<Port> test) {
    for (Port port : all()) if (port.link.medium() == medium && test.test(port)) return true;
    return false;
  }

  private static boolean hasRushedCell(Port port) {
    BroadcastRelay broadcastRelay = port.cell();
    return broadcastRelay != null && broadcastRelay.isRushed();
  }

  private static boolean isBridgeOnWifi(Port port) {
    LaneHandler air = port.cell() == null ? null : port.stations.get(Link.EVERYONE);
    return air != null && air.lane.isSpeaker() && port.link.medium() == Link.Medium.WIFI;
  }

  private static boolean isHub(Port port) {
    BroadcastRelay broadcastRelay = port.cell();
    return broadcastRelay != null && broadcastRelay.isHub();
  }
}
