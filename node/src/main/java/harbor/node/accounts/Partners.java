package harbor.node.accounts;

import harbor.node.Replica;
import harbor.node.media.Keepers;
import harbor.room.event.Enrolment;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.wire.Malformed;
import harbor.sync.SideChannel;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the nodes with which to exchange records, and takes the calls of those that choose this
 * one. Each is a server or a phone of the same badge, and none is on Bluetooth.
 */
final class Partners {
  private static final Logger LOG = LoggerFactory.getLogger(Partners.class);
  private static final long SERVERS_REVIEW_MILLIS = 1_000;
  private static final long PHONES_REVIEW_MILLIS = 5_000;

  /** What is sent there goes to everyone, so the gateways on it form a double star. */
  private static final int ON_BROADCAST_MAX = 2;

  private final Replica replica;
  private final Badge badge;
  private final Partner.Owner owner;
  private final Random random;
  private final Timers timers;
  private final Timers.Alarm review;
  private final Keepers near;
  private final Envelopes envelopes;
  private final Map<DeviceId, Partner> all = new LinkedHashMap<>();
  private boolean hasHome;

  Partners(Replica replica, Partner.Owner owner, Random random) {
    SideChannel channel = replica.sideChannel();
    this.replica = replica;
    this.badge = replica.device().enrolment().badge();
    this.owner = owner;
    this.random = random;
    this.timers = channel.timers;
    this.review = timers.alarm(() -> replica.readers().run(this::review));
    this.near = new Keepers(channel, replica::history);
    this.envelopes = new Envelopes(replica.device());
    channel.receiveWith(
        SideChannel.Topic.ACCOUNTS,
        (datagram, from) -> replica.readers().run(() -> heard(datagram, from)));
    review.after(0);
  }

  Collection<Partner> all() {
    return all.values();
  }

  /** Whether a home server is in reach. */
  boolean hasHome() {
    return hasHome;
  }

  private boolean isServer() {
    return Keepers.isServer(badge.role());
  }

  private void review() {
    review.after(isServer() ? SERVERS_REVIEW_MILLIS : PHONES_REVIEW_MILLIS);
    for (Partner each : List.copyOf(all.values())) if (each.isSpent()) drop(each);
    Set<DeviceId> chosen = new HashSet<>();
    if (replica.history().end() == null) {
      for (Neighbour each : choice()) {
        List<Enrolment> keys = near.enrolmentsOf(each.device);
        if (keys.isEmpty()) continue;
        Partner known = all.get(each.device);
        (known != null ? known : add(keys.get(0), each.lane)).choose(each.lane);
        chosen.add(each.device);
      }
    }
    for (Partner each : List.copyOf(all.values())) {
      if (chosen.contains(each.key.device())) continue;
      if (each.isChosen() && !isServer()) drop(each);
      else each.release();
    }
    owner.reviewed();
  }

  private List<Neighbour> choice() {
    List<Neighbour> homes = near.homes();
    hasHome = homes.stream().anyMatch(each -> !isSilent(each));
    if (!isServer()) return phonesChoice();
    if (hasHome || badge.role() == Role.HOME) return homes;
    List<Neighbour> servers = new ArrayList<>();
    int onBroadcast = 0;
    List<Neighbour> candidates = near.servers();
    // One that has a line chooses only the home server, so the others must choose it.
    candidates.sort(Comparator.comparing(each -> !each.saysOnline()));
    for (Neighbour each : candidates) {
      boolean isCounted = each.lane.isBroadcast() && !isSilent(each);
      if (!isCounted || onBroadcast++ < ON_BROADCAST_MAX) servers.add(each);
    }
    return servers;
  }

  /** A broadcast lane lists a neighbour long after it has gone. */
  private boolean isSilent(Neighbour neighbour) {
    Partner partner = all.get(neighbour.device);
    return partner != null && !partner.answers();
  }

  /** One server, which it keeps while that answers; or else its user's other phones. */
  private List<Neighbour> phonesChoice() {
    List<Neighbour> servers = near.servers();
    if (servers.isEmpty()) return near.devicesOf(badge.user());
    for (Neighbour each : servers)
      if (all.containsKey(each.device) && !isSilent(each)) return List.of(each);
    servers.sort(Comparator.comparing(this::isSilent).thenComparingLong(Neighbour::silentMillis));
    return servers.subList(0, 1);
  }

  private void heard(byte[] datagram, Neighbour from) {
    if (from.lane.link.medium() == Link.Medium.BLUETOOTH || replica.history().end() != null) return;
    try {
      byte[] sealed = envelopes.contentsOf(datagram);
      if (sealed == null) return;
      if (replica.history().enrolments(from.device).isEmpty()) from.askWhoItIs();
      for (Enrolment key : near.enrolmentsOf(from.device)) {
        Segment segment = mayBePartner(key) ? envelopes.open(sealed, key) : null;
        if (segment != null) take(segment, key, from.lane);
      }
    } catch (Malformed nonsense) {
      // Its sender gets no acknowledgement.
    }
  }

  private boolean mayBePartner(Enrolment key) {
    return isServer() || Keepers.isServer(key.badge().role()) || key.author().equals(badge.user());
  }

  private void take(Segment segment, Enrolment key, Lane lane) {
    Partner partner = all.get(key.device());
    if (partner == null || partner.connection.isOutlivedBy(segment)) {
      if (partner != null) drop(partner);
      partner = add(key, lane);
    }
    try {
      partner.heard(segment, lane);
    } catch (Malformed spoiled) {
      // The next connection has another number, by which its sender knows to begin anew.
      LOG.warn(
          "A batch of own state from {} cannot be read: {}", key.device(), spoiled.getMessage());
      drop(partner);
    }
  }

  private Partner add(Enrolment key, Lane lane) {
    Connection connection = new Connection(1L + random.nextInt(Integer.MAX_VALUE));
    boolean isOfServers = isServer() && Keepers.isServer(key.badge().role());
    Partner partner =
        new Partner(
            key, lane, connection, isOfServers, owner, envelopes, timers, replica.readers());
    all.put(key.device(), partner);
    return partner;
  }

  private void drop(Partner partner) {
    all.remove(partner.key.device());
    partner.close();
  }
}
