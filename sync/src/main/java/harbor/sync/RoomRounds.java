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

  private final Local local;
  private final Port port;
  private final Mesh mesh;
  private final Ports ports;
  private final Timers.Alarm next;
  private int round;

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

    boolean othersWait = ports.all().stream().anyMatch(each -> each.mesh.isFlooded());
    if (++round % ROUNDS_PER_BACKUP != 0 && !mesh.isFed() && !othersWait) return;
    if (!local.canStore()) return;

    for (Station station : others) {
      if (!station.isFeeder() && !station.isCrossing()) continue;
      compareWanted(station, station.lane.crowd.lastHeard());
    }
    if (port.link.medium() != Link.Medium.BLUETOOTH || mesh.isOnNetwork()) return;
    others.removeIf(station -> station.isFeeder() || station.lane.isToChild());
    if (!others.isEmpty() && (feeder == null || round % ROUNDS_PER_SECOND_OPINION == 0)) {
      Station other = others.get(local.random.nextInt(others.size()));
      compareWanted(other, other.lane.crowd.lastHeard());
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
}
