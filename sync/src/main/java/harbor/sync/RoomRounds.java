package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.Local;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.mesh.Mesh;
import harbor.sync.reconcile.RoomReconciler;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * With whom a node compares single rooms on one unicast link, and when. Under heavy talk it does so
 * every few seconds, whatever else is going on: first the rooms that it wants, and then one of
 * those that it only carries.
 */
final class RoomRounds {
  private static final long GAP_MIN_MILLIS = 6_000;
  private static final int ROUND_TRIPS = 4;
  private static final int ROOMS_PER_ROUND = 12;
  private static final int BROADCAST_ROOMS_PER_ROUND = 4;

  /** While digests of everything are compared too, these rounds only back them up. */
  private static final int ROUNDS_PER_BACKUP = 8;

  /** A feeder may lie, or be cut off itself, so another peer is asked now and then. */
  private static final int ROUNDS_PER_SECOND_OPINION = 4;

  private static final int ROUNDS_PER_RECEIPTS = 4;
  private static final int CARRIED_ROOMS_IN_A_SMALL_CROWD = 4;
  private static final int SMALL_CROWD = 24;

  private final Local local;
  private final Port port;
  private final Mesh mesh;
  private final Ports ports;
  private final Timers.Alarm next;
  private int round;
  private int carriedTurn;

  RoomRounds(Local local, Port port, Ports ports) {
    this.local = local;
    this.port = port;
    this.mesh = port.mesh;
    this.ports = ports;
    this.next = local.timers.alarm(this::runRound);
  }

  /** For whenever the talk may have become heavy. */
  void stir() {
    if (!next.isSet() && mesh.isHeavy()) next.after(local.about(GAP_MIN_MILLIS));
  }

  /** Whether to go on with a comparison that a neighbour has opened. */
  boolean accepts(Item.RoomSketch sketch, Station station) {
    if (sketch.carried())
      mesh.heardCount(station.lane, (long) sketch.heldInAll() - local.held.size());
    if (!RoomReconciler.opens(sketch)) return true;
    if (station.isSending(sketch.room(), sketch.carried())) return false;
    if (sketch.carried()) return !station.lane.isBroadcast();
    // These neighbours have no feeder to tell their rooms to, and depend on this node all the same.
    if (station.lane.isBroadcast() || station.isCrossing()) mesh.adopt(sketch.room());
    return station.lane.isBroadcast()
        || station.lane.isToChild()
        || mesh.isOnNetwork()
        || sketch.room() == HeldRooms.VENUE
        || mesh.wantedRooms().contains(sketch.room());
  }

  private void runRound() {
    if (!mesh.isHeavy()) return;
    List<Station> others = new ArrayList<>(port.stations.values());
    Station feeder = others.stream().filter(Station::isFeeder).findFirst().orElse(null);
    long roundTrip = feeder == null ? 0 : feeder.lane.roundTripMillis();
    next.after(local.about((double) Math.max(GAP_MIN_MILLIS, ROUND_TRIPS * roundTrip)));
    mesh.tellBacklogs();
    boolean othersWait = ports.all().stream().anyMatch(each -> each.mesh.isFlooded());
    if (++round % ROUNDS_PER_BACKUP != 0 && !mesh.isFed() && !othersWait) return;
    if (!local.canStore()) return;
    int carried = nextCarriedRoom();
    for (Station station : others) {
      if (!station.isFeeder() && !station.isCrossing()) continue;
      compareWanted(station, station.lane.crowd.lastHeard());
      compareCarried(station, carried);
      for (int i = 1; i < carriedRoomsPerRound(); i++) compareCarried(station, nextCarriedRoom());
    }
    if (port.link.medium() != Link.Medium.BLUETOOTH || mesh.isOnNetwork()) return;
    others.removeIf(station -> station.isFeeder() || station.lane.isToChild());
    if (!others.isEmpty() && (feeder == null || round % ROUNDS_PER_SECOND_OPINION == 0)) {
      Station other = others.get(local.random.nextInt(others.size()));
      compareWanted(other, other.lane.crowd.lastHeard());
      if (feeder == null) compareCarried(other, carried);
    }
    Station air = ports.broadcastOn(port.link.medium());
    if (air != null && !air.isIgnored() && feeder == null && round % 2 == 0)
      compareWanted(air, air.isResponsible() ? air.anotherHub() : air.hub());
  }

  private void compareWanted(Station station, @Nullable Neighbour with) {
    if (with == null) return;
    List<Integer> rooms = new ArrayList<>(mesh.wantedRooms());
    rooms.add(HeldRooms.VENUE);
    int most = station.lane.isBroadcast() ? BROADCAST_ROOMS_PER_ROUND : ROOMS_PER_ROUND;
    while (rooms.size() > most) rooms.remove(local.random.nextInt(rooms.size()));
    for (int room : rooms)
      if (!station.isSending(room, false)) station.rooms.open(with, room, false);
  }

  private void compareCarried(Station station, int room) {
    Neighbour with = station.lane.crowd.lastHeard();
    if (with != null && !station.isSending(room, true)) station.rooms.open(with, room, true);
  }

  /** A smaller crowd has air for more, and so finds a single missed event sooner. */
  private int carriedRoomsPerRound() {
    boolean isSmall = port.link.isInDenseCrowd() && port.link.radiosInRange() <= SMALL_CROWD;
    return isSmall ? CARRIED_ROOMS_IN_A_SMALL_CROWD : 1;
  }

  private int nextCarriedRoom() {
    List<Integer> rooms = local.rooms.rooms();
    rooms.removeIf(room -> room == HeldRooms.VENUE || mesh.wantedRooms().contains(room));
    if (rooms.isEmpty() || round % ROUNDS_PER_RECEIPTS == 1) return HeldRooms.RECEIPTS;
    int room = rooms.get(carriedTurn % rooms.size());
    // A room that has yet to be read from the store keeps its turn.
    if (local.rooms.of(room) != null) carriedTurn++;
    local.rooms.of(rooms.get(carriedTurn % rooms.size()));
    return room;
  }
}
