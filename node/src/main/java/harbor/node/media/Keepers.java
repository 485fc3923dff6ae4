package harbor.node.media;

import harbor.room.History;
import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.SideChannel;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The neighbours to which files and account records are handed, and from which they are got back.
 * None is on Bluetooth.
 */
public final class Keepers {
  private static final long FRESH_MILLIS = 500;
  private static final int PER_BROADCAST_MAX = 8;

  private final SideChannel channel;
  private final Supplier<History> history;
  private final Map<DeviceId, Neighbour> neighbours = new HashMap<>();
  private List<Neighbour> servers = List.of();
  private long listedAt = Timers.LONG_AGO;
  private int meetings;

  public Keepers(SideChannel channel, Supplier<History> history) {
    this.channel = channel;
    this.history = history;
  }

  public static boolean isServer(Role role) {
    return role == Role.HOME || role == Role.GATEWAY;
  }

  /** In an order that lasts. */
  public List<Neighbour> servers() {
    refresh();
    return new ArrayList<>(servers);
  }

  public List<Neighbour> homes() {
    List<Neighbour> homes = servers();
    homes.removeIf(each -> !hasRole(each, Role.HOME));
    return homes;
  }

  public List<Neighbour> devicesOf(UserId user) {
    refresh();
    List<Neighbour> devices = new ArrayList<>(neighbours.values());
    devices.removeIf(each -> !each.device.user().equals(user));
    return devices;
  }

  /** Grows when a server comes on a new lane. It may have lost its disk, or bring files. */
  int meetings() {
    refresh();
    return meetings;
  }

  boolean hasRole(Neighbour neighbour, Role role) {
    return enrolmentsOf(neighbour.device).stream().anyMatch(each -> each.badge().role() == role);
  }

  boolean serves(Neighbour neighbour) {
    return enrolmentsOf(neighbour.device).stream().anyMatch(each -> isServer(each.badge().role()));
  }

  /** None if it is revoked. */
  public List<Enrolment> enrolmentsOf(DeviceId id) {
    return history.get().isRevoked(id) ? List.of() : history.get().keysOf(id);
  }

  private void refresh() {
    if (channel.timers.since(listedAt) < FRESH_MILLIS) return;
    listedAt = channel.timers.now();
    List<Lane> lanes = channel.lanes();
    lanes.removeIf(RouteDiscovery::isBluetooth);
    // Of two lanes to one device, the liveliest connection serves.
    lanes.sort(Comparator.comparing(Lane::isBroadcast).thenComparingLong(Lane::silentMillis));
    neighbours.clear();
    for (Neighbour known : servers)
      if (!known.lane.isBroadcast() && known.lane.isOpen() && known.lane.hasCompany())
        neighbours.put(known.device, known);
    for (Lane lane : lanes)
      for (Neighbour each :
          lane.neighbourTable.latest(PER_BROADCAST_MAX, one -> !lane.isBroadcast() || serves(one)))
        neighbours.putIfAbsent(each.device, each);
    List<Neighbour> present = new ArrayList<>(neighbours.values());
    present.removeIf(each -> !serves(each));
    present.sort(Comparator.comparing(each -> each.device.toString()));
    if (!servers.containsAll(present)) meetings++;
    servers = present;
  }
}
