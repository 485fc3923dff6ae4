package harbor.sync;

import harbor.sync.custody.Custodian;
import harbor.sync.fetch.Fetcher;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.AnswerBudgets;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Link;
import harbor.sync.mesh.Mesh;
import harbor.sync.reconcile.AntiEntropy;
import harbor.sync.relay.BroadcastRelay;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One link, with its stations: one if it broadcasts, and otherwise one for each peer. */
final class Port {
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

  Port(
      Link link,
      SyncContext context,
      EventReceiver eventReceiver,
      Custodian custodian,
      Ports attachments,
      QueueLimit queueLimit) {
    this.queueLimit = queueLimit;
    this.link = link;
    this.context = context;
    this.fetcher = eventReceiver.fetcher;
    this.custodian = custodian;
    this.antiEntropy = eventReceiver.antiEntropy;
    this.channel = new SharedChannel(link.medium(), context.timers);
    this.mesh = new Mesh(link, context, attachments, channel);
    this.answerBudgets = new AnswerBudgets(context, link.mode());
    if (link.mode() == Link.Mode.BROADCAST) {
      Lane lane = new Lane(link, Link.EVERYONE, context, answerBudgets.take());
      stations.put(
          Link.EVERYONE,
          new BroadcastHandler(lane, context, eventReceiver, custodian, attachments));
    }
    if (link.medium() == Link.Medium.INTERNET) new StreamWatch(this, context).start();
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

  /** Those that have been heard. */
  List<Neighbour> peers() {
    List<Neighbour> peers = new ArrayList<>();
    for (LaneHandler handler : stations.values())
      if (handler.lane.neighbourTable.lastHeard() != null)
        peers.add(handler.lane.neighbourTable.lastHeard());
    return peers;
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
    // The hubs pass these on by themselves, and only a server takes them any further.
    if (arrival.isOfRoster() && (!context.isServer || link.medium() == Link.Medium.BLUETOOTH))
      return;
    mesh.spread(arrival);
    for (LaneHandler handler : stations.values()) {
      if (handler instanceof BroadcastHandler broadcast) broadcast.spread(arrival);
      else if (handler instanceof UnicastHandler unicast) unicast.stir();
    }
  }
}
