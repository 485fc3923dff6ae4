package harbor.sync;

import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * What lies beyond the neighbours, read from what they say anyway. It is for people to see, and
 * decides nothing but whether to ask the time: names and presences can be forged.
 */
public final class Reachability {
  /** It looks up every neighbour's badge, so a crowd of made-up names must not hurry it. */
  private static final long FRESH_MILLIS = 1_000;

  /** Between the first node's and the last's finding that their streams have stalled. */
  private static final long OUTAGE_SPREAD_MILLIS = 3_000;

  private static final long OUTDATED_MILLIS = 120_000;
  private static final int OUTDATED_MAX = 64;

  private final Map<DeviceId, Long> outdatedAt = new BoundedMap<>(OUTDATED_MAX);
  private final SyncContext context;
  private final Supplier<List<Lane>> lanes;
  private final AnswerCheck answerCheck;
  private long takenAt = Timers.LONG_AGO;
  private long streamSeenAt = Timers.LONG_AGO;
  private final Set<UserId> gateways = new TreeSet<>();
  private List<Neighbour> ofGateways = List.of();
  private boolean neighbourOnline;
  private long unknownItems;

  Reachability(SyncContext context, Supplier<List<Lane>> lanes) {
    this.context = context;
    this.lanes = lanes;
    this.answerCheck = new AnswerCheck(context.timers, this::gatewayNeighbours);
  }

  public boolean hasGateway() {
    refresh();
    return !gateways.isEmpty();
  }

  /**
   * The badges of the gateways among its neighbours. A gateway with no stream has no other word of
   * them, so it pings them for as long as this is asked, and leaves out those that do not answer.
   */
  public Set<UserId> gateways() {
    refresh();
    if (!context.isGateway(context.self()) || hasStream()) return new TreeSet<>(gateways);
    answerCheck.keepUp();
    Set<UserId> answering = new TreeSet<>();
    for (Neighbour each : gatewayNeighbours())
      if (!answerCheck.hasMissed(each)) answering.add(each.device.user());
    return answering;
  }

  List<Neighbour> gatewayNeighbours() {
    refresh();
    return ofGateways;
  }

  /** Whether a neighbour says that it has a stream. Only broadcast links carry that word. */
  public boolean hasNeighbourOnline() {
    refresh();
    return neighbourOnline;
  }

  /** How many items have been skipped since the start. They show that a later version is near. */
  public long unknownItems() {
    return unknownItems;
  }

  /** Those whose frames were lately dropped, being of a release that cannot read today's events. */
  public Set<DeviceId> outdated() {
    outdatedAt.values().removeIf(at -> context.timers.since(at) > OUTDATED_MILLIS);
    return new LinkedHashSet<>(outdatedAt.keySet());
  }

  void noteOutdated(DeviceId device) {
    outdatedAt.put(device, context.timers.now());
  }

  void noteUnknownItem() {
    unknownItems++;
  }

  private void refresh() {
    if (context.timers.since(takenAt) < FRESH_MILLIS) return;
    takenAt = context.timers.now();
    gateways.clear();
    ofGateways = new ArrayList<>();
    neighbourOnline = false;
    boolean hasStream = hasStream();
    if (hasStream) streamSeenAt = takenAt;
    // An outage mostly takes the neighbours' streams too, so what they said before it is no guide.
    long trustedMillis =
        hasStream ? Long.MAX_VALUE : context.timers.since(streamSeenAt) - OUTAGE_SPREAD_MILLIS;
    for (Lane lane : lanes.get()) {
      for (Neighbour each : NeighbourCounter.nearOn(lane)) {
        neighbourOnline |= each.hasSaidOnlineWithin(trustedMillis);
        if (!context.isGateway(each.device)) continue;
        gateways.add(each.device.user());
        ofGateways.add(each);
      }
    }
  }

  private boolean hasStream() {
    return lanes.get().stream().anyMatch(Lane::isStream);
  }
}
