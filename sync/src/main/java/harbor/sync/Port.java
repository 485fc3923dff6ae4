package harbor.sync;

import harbor.sync.custody.Custodian;
import harbor.sync.fetch.Fetcher;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.AnswerBudgets;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Link;
import harbor.sync.mesh.Mesh;
import harbor.sync.reconcile.AntiEntropy;
import harbor.sync.relay.BroadcastRelay;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One link, with its stations: one if it broadcasts, and otherwise one for each peer. */
final class Port {
  private static final long KEEP_ALIVE_MILLIS = 2_000;
  private static final long STALL_MIN_MILLIS = 6_500;

  /** A keep-alive's gap and a frame's time on a thin line, and then a segment lost twice. */
  private static final long STALL_BASE_MILLIS = 4_500;

  private static final int STALL_ROUND_TRIPS = 4;

  /** The longest round trip that must work. */
  private static final int UNKNOWN_ROUND_TRIP_MILLIS = 5_000;

  private static final long WATCH_MILLIS = 500;

  final Link link;
  final Map<Long, LaneHandler> stations = new LinkedHashMap<>();
  final Mesh mesh;
  final SharedChannel channel;

  private final SyncContext context;
  private final Fetcher fetcher;
  private final Custodian custodian;
  private final AntiEntropy antiEntropy;

  private final AnswerBudgets answerBudgets;
  private final QueueLimit queueLimit;
  private final Timers.Alarm watch;

  Port(
      Link link,
      SyncContext context,
      Fetcher fetcher,
      Custodian custodian,
      AntiEntropy antiEntropy,
      Ports attachments,
      QueueLimit queueLimit) {
    this.queueLimit = queueLimit;
    this.link = link;
    this.context = context;
    this.fetcher = fetcher;
    this.custodian = custodian;
    this.antiEntropy = antiEntropy;
    this.channel = new SharedChannel(link.medium(), context.timers);
    this.mesh = new Mesh(link, context, attachments, channel);
    this.answerBudgets = new AnswerBudgets(context, link.mode());
    this.watch = context.timers.alarm(this::watchStreams);
    if (link.mode() == Link.Mode.BROADCAST) {
      Lane lane = new Lane(link, Link.EVERYONE, context, answerBudgets.take());
      stations.put(
          Link.EVERYONE,
          new BroadcastHandler(lane, context, fetcher, custodian, antiEntropy, attachments));
    }
    if (link.medium() == Link.Medium.INTERNET) watch.after(0);
  }

  /** Null unless the link broadcasts. */
  @Nullable BroadcastRelay cell() {
    return stations.get(Link.EVERYONE) instanceof BroadcastHandler station
        ? station.broadcastRelay
        : null;
  }

  /** Whether the link is a radio's connections. */
  boolean hasConnections() {
    return link.mode() == Link.Mode.UNICAST && link.medium() != Link.Medium.INTERNET;
  }

  boolean hasPeers() {
    return mesh.size() > 0;
  }

  /** Whether the link leads anywhere: a peer that cannot store is a dead end. */
  boolean hasWorkingPeers() {
    for (LaneHandler handler : stations.values())
      if (handler instanceof UnicastHandler unicast && unicast.health.isWorking()) return true;
    return false;
  }

  void ownStorageChanged() {
    for (LaneHandler handler : stations.values())
      if (handler instanceof UnicastHandler unicast) unicast.health.ownStorageChanged();
  }

  void peerCame(long peer) {
    peerLeft(peer);
    UnicastHandler station =
        new UnicastHandler(
            new Lane(link, peer, context, answerBudgets.take(), channel),
            context,
            fetcher,
            custodian,
            antiEntropy,
            mesh);
    stations.put(peer, station);
  }

  void peerLeft(long peer) {
    if (stations.get(peer) instanceof UnicastHandler station) {
      stations.remove(peer);
      mesh.remove(station.meshPeer);
      station.lane.close();
      queueLimit.release(station);
      answerBudgets.handBack(station.lane.budget);
    }
  }

  void spread(Arrival arrival) {
    mesh.spread(arrival);
    for (LaneHandler handler : stations.values()) {
      if (handler instanceof BroadcastHandler broadcast) broadcast.broadcastRelay.spread(arrival);
      else if (handler instanceof UnicastHandler unicast) unicast.stir();
    }
  }

  /** A stream whose path has gone does not close. It just stalls, and only silence tells. */
  private void watchStreams() {
    for (LaneHandler handler : new ArrayList<>(stations.values())) {
      Lane lane = handler.lane;
      if (lane.silentMillis() > stallMillis(lane)) {
        peerLeft(lane.peer);
        link.hangUp(lane.peer);
      } else if (lane.idleMillis() >= KEEP_ALIVE_MILLIS) {
        lane.ping();
      }
    }
    if (stations.isEmpty()) link.dial();
    watch.after(WATCH_MILLIS);
  }

  private static long stallMillis(Lane lane) {
    long roundTrip = lane.knowsRoundTrip() ? lane.roundTripMillis() : UNKNOWN_ROUND_TRIP_MILLIS;
    return Math.max(STALL_MIN_MILLIS, STALL_BASE_MILLIS + STALL_ROUND_TRIPS * roundTrip);
  }
}
