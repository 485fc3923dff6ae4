package harbor.node.media;

import harbor.node.media.BlobMessage.Have;
import harbor.node.media.BlobMessage.Seek;
import harbor.room.event.BlobId;
import harbor.sync.SideChannel;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the way to a node that has a blob, by an expanding ring search as in AODV (RFC 3561). Each
 * relay passes back only the first answer, and remembers who gave it.
 */
final class RouteDiscovery {
  static final int HOPS_MAX = 12;

  private static final int SEARCHES_MAX = 1_024;
  private static final int FAN_OUT_MAX = 64;
  private static final long MEMORY_MILLIS = 60_000;
  private static final long REPEAT_MILLIS = 5_000;

  /** What strangers' searches may make this node send, in each {@link #MEMORY_MILLIS}. */
  private static final int BLUETOOTH_DATAGRAMS_MAX = 120;

  private static final int OTHER_DATAGRAMS_MAX = 60_000;

  record Route(Neighbour next, int distance) {}

  private static final class Search {
    /** The lanes that are owed an answer, and since when. */
    final Map<Lane, Long> askers = new BoundedMap<>(FAN_OUT_MAX);

    long sentAt = Timers.LONG_AGO;
    int reach;
    @Nullable Route route;
  }

  private final SideChannel channel;
  private final Timers timers;
  private final BlobStore store;
  private final Keepers keepers;
  private final Random random;
  private final Map<BlobId, Search> searches = new BoundedMap<>(SEARCHES_MAX);
  private final DecayingCounter sentOverBluetooth;
  private final DecayingCounter sentOtherwise;

  RouteDiscovery(SideChannel channel, BlobStore store, Keepers keepers, Random random) {
    this.channel = channel;
    this.timers = channel.timers;
    this.store = store;
    this.keepers = keepers;
    this.random = random;
    this.sentOverBluetooth = new DecayingCounter(timers, MEMORY_MILLIS);
    this.sentOtherwise = new DecayingCounter(timers, MEMORY_MILLIS);
  }

  static boolean isBluetooth(Lane lane) {
    return lane.link.medium() == Link.Medium.BLUETOOTH;
  }

  @Nullable Route routeTo(BlobId blob) {
    Search search = searches.get(blob);
    return search == null ? null : search.route;
  }

  /** For a blob that this node was offered, and only relays. */
  void offered(BlobId blob, Neighbour holder) {
    searchFor(blob).route = new Route(holder, 0);
  }

  void forget(BlobId blob) {
    searchFor(blob).route = null;
  }

  /** Returns how long an answer may take. */
  long seek(Seek seek) {
    int roundTrip = 0;
    for (Lane lane : begin(seek)) {
      seek.sendOn(lane);
      roundTrip = Math.max(roundTrip, lane.roundTripMillis());
    }
    return (seek.hops() + 2L) * roundTrip;
  }

  void heard(Seek seek, Lane from) {
    Search search = searchFor(seek.blob());
    search.askers.put(from, timers.now());
    if (store.has(seek.blob())) {
      answer(new Have(seek.blob(), 0), from);
      return;
    }
    Seek onward = new Seek(seek.blob(), Math.min(seek.hops(), HOPS_MAX) - 1, seek.overBluetooth());
    boolean isRepeat =
        reachOf(onward) <= search.reach && timers.since(search.sentAt) < REPEAT_MILLIS;
    if (seek.hops() == 0 || isRepeat) return;
    for (Lane lane : begin(onward)) {
      // Of all who hear a broadcast, only those who link it to others repeat it.
      if ((lane.isBroadcast() ? lane.isSpeaker() : lane != from) && affords(lane))
        onward.sendOn(lane);
    }
  }

  void heard(Have have, Neighbour from) {
    Search search = searches.get(have.blob());
    if (search == null) return;
    // Whoever asked on that lane has heard it too, unless they are on this hub's far side.
    if (!from.lane.isSpeaker() || store.has(have.blob())) search.askers.remove(from.lane);
    if (search.route != null || search.sentAt == Timers.LONG_AGO || store.has(have.blob())) return;
    search.route = new Route(from, have.distance());
    if (have.distance() < HOPS_MAX) tellAskers(new Have(have.blob(), have.distance() + 1));
  }

  /** Answers those who asked before the blob was here. */
  void stored(BlobId blob) {
    tellAskers(new Have(blob, 0));
  }

  private void tellAskers(Have have) {
    Map<Lane, Long> askers = searchFor(have.blob()).askers;
    askers.values().removeIf(askedAt -> timers.since(askedAt) > MEMORY_MILLIS);
    for (Lane lane : new ArrayList<>(askers.keySet())) answer(have, lane);
  }

  /** On a broadcast it waits its turn, and is silent if another has answered by then. */
  private void answer(Have have, Lane lane) {
    if (!affords(lane)) return;
    Search search = searchFor(have.blob());
    Runnable send =
        () -> {
          if (search.askers.remove(lane) != null) have.sendOn(lane);
        };
    timers.alarm(send).after(lane.turnMillis());
  }

  private List<Lane> begin(Seek seek) {
    Search search = searchFor(seek.blob());
    search.sentAt = timers.now();
    search.reach = reachOf(seek);
    search.route = null;
    List<Lane> lanes = channel.lanes();
    lanes.removeIf(lane -> isBluetooth(lane) && !seek.overBluetooth());
    Collections.shuffle(lanes, random);
    if (lanes.size() <= FAN_OUT_MAX) return lanes;
    Set<Lane> toServers = new HashSet<>();
    for (Neighbour server : keepers.servers()) toServers.add(server.lane);
    lanes.sort(Comparator.comparing(lane -> !toServers.contains(lane)));
    return lanes.subList(0, FAN_OUT_MAX);
  }

  private static int reachOf(Seek seek) {
    return seek.hops() + (seek.overBluetooth() ? HOPS_MAX + 1 : 0);
  }

  boolean affords(Lane lane) {
    DecayingCounter sent = isBluetooth(lane) ? sentOverBluetooth : sentOtherwise;
    if (sent.count() >= (isBluetooth(lane) ? BLUETOOTH_DATAGRAMS_MAX : OTHER_DATAGRAMS_MAX))
      return false;
    sent.add(1);
    return true;
  }

  private Search searchFor(BlobId blob) {
    return searches.computeIfAbsent(blob, same -> new Search());
  }
}
