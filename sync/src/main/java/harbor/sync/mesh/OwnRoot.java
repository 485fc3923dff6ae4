package harbor.sync.mesh;

import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Item;
import harbor.sync.frame.Root;
import harbor.sync.held.SyncContext;
import harbor.sync.link.Attachments;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.OptionalInt;

/** What a node would be as the root of a tree, from the sources that it has besides its peers. */
final class OwnRoot {
  /** A network is known by its hub, and must not be lost with every election. */
  private static final long NETWORK_MEMORY_MILLIS = 6_000;

  private static final long ELECTION_MILLIS = 15_000;

  /** The most peers that a phone on Wi-Fi has, unless all the others were told to turn to it. */
  private static final int PHONE_PEERS_MAX = 32;

  private static final int NAME_BITS = 22;
  private static final int QUIET_BEATS_SKIPPED = 6;

  private final Link link;
  private final SyncContext context;
  private final Attachments attachments;
  private int wellName;
  private int size;
  private long beatAt = Timers.LONG_AGO;
  private long onNetworkAt = Timers.LONG_AGO;
  private long inPartitionAt = Timers.LONG_AGO;

  OwnRoot(Link link, SyncContext context, Attachments attachments) {
    this.link = link;
    this.context = context;
    this.attachments = attachments;
  }

  /** Whether a faster network serves this node. */
  boolean isOnNetwork() {
    return context.timers.since(onNetworkAt) < NETWORK_MEMORY_MILLIS;
  }

  /** Whether this node is a server or on a network, and so takes over from such a root. */
  boolean outranks(Root other) {
    if (other.isWell()) return false;
    return !attachments.networksAbove(link.medium()).isEmpty()
        || (context.isGateway && other.rank() == Root.Rank.PHONE);
  }

  /**
   * An elected root's name begins with the size of its tree, so that the smaller of two moves.
   *
   * @param isRoot the name is in use, and so changes only upwards
   */
  void count(int nodes, boolean isRoot) {
    size = Math.max(isRoot ? size : 0, nodes < 4 ? 0 : nodes < 24 ? 1 : nodes < 128 ? 2 : 3);
  }

  /** In silence little is lost by a wait for the next beat, so they are rarer. */
  int beat(boolean underTalk) {
    long gapMillis = ParentChoice.BEAT_MILLIS * (underTalk ? 1 : QUIET_BEATS_SKIPPED);
    if (context.timers.since(beatAt) >= gapMillis) beatAt = context.timers.now();
    return (int) (beatAt / ParentChoice.BEAT_MILLIS) & 0xff;
  }

  Root review(AirPlan plan, List<Item.Stand> peers) {
    return link.medium() == Link.Medium.WIFI ? onWifi(peers) : onBluetooth(plan);
  }

  private Root onWifi(List<Item.Stand> peers) {
    int name = Item.Partition.ofHub(ownName()).name();
    if (context.isGateway) return Root.well(Item.Partition.ofNetwork(name).name());
    // Of several phones that have so many peers, one is enough.
    boolean isWell =
        peers.size() > PHONE_PEERS_MAX
            && peers.stream().noneMatch(peer -> peer.isWell() && peer.root().name() > name);
    return isWell ? Root.well(name) : Root.NONE;
  }

  private Root onBluetooth(AirPlan plan) {
    List<Integer> networks = attachments.networksAbove(link.medium());
    if (!networks.isEmpty()) {
      onNetworkAt = context.timers.now();
      wellName = Item.Partition.ofNetwork(networks.get(0)).name();
    }
    if (plan.spansAll()) {
      if (isOnNetwork()) return Root.well(wellName);
      return new Root(
          context.isGateway ? Root.Rank.GATEWAY : Root.Rank.PHONE,
          size << NAME_BITS | ownName() >> 2);
    }
    OptionalInt partition = attachments.partitionOn(link.medium());
    if (partition.isPresent()) {
      wellName = partition.getAsInt();
      inPartitionAt = context.timers.now();
    }
    // Between two hubs it still hears most of the talk, and its children have nowhere better to go.
    boolean listens =
        context.power().listens() && context.timers.since(inPartitionAt) < ELECTION_MILLIS;
    return isOnNetwork() || listens ? Root.well(wellName) : Root.NONE;
  }

  private int ownName() {
    return Item.Route.rootOf(context.self());
  }
}
