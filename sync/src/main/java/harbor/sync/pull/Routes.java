package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.sync.frame.Root;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Demand;
import harbor.sync.link.Link;
import harbor.sync.route.ServerRoute;
import harbor.sync.route.TrunkMonitor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the pull knows of the mesh around its node. */
public interface Routes {
  /** The next node on the way to a gateway, or to whoever stands in for one. Null at that root. */
  @Nullable Neighbour upstream();

  /** Upstream ends at any gateway. This leads on from one that has no line. */
  ServerRoute toServer();

  /** The next hop of that route, or the stream at its end. */
  @Nullable Neighbour towardsBestServer();

  /** What this node knows of its own trunk, if it is such a gateway. */
  TrunkMonitor ownTrunk();

  /** Whether its stream brings all that it wants, so that others' gains are no sign of a loss. */
  boolean reliesOnStream();

  /** For every event that comes, since it may cost mobile data. */
  void noteEvent(Event event, Neighbour from, boolean isOfOwnRoom);

  /** The roots of the trees that this node is in. */
  List<Root> roots();

  /** The children behind which someone wants a room. */
  List<Neighbour> subscribers(int room);

  /** The lanes on which others get their talk from this node. */
  List<Lane> downstream();

  /** What this node and its subtrees want. The caller may change it. */
  Demand wanted();

  /** Whether its neighbours lead to Wi-Fi or the internet, and so most likely to a server. */
  boolean reachesNetwork();

  /** Whether that network is known to have a server. A Wi-Fi may be a cut-off group's own. */
  boolean knowsOfServer();

  /** Whether an event that a gateway's sweep has passed through here is wanted here too. */
  boolean isOwedHere(Event event, Neighbour from);

  /** Whether this node itself is on Wi-Fi or the internet. */
  boolean isOnNetwork();

  /** Whether it has been proved, since the start, to hold all that its neighbours do. */
  boolean isLevel();

  /** The connections of a Bluetooth radio that chooses its own peers. */
  @Nullable Link radio();

  /** Whoever else can be asked. */
  List<Neighbour> peers();

  /** The peers and the last resort, if they are so few and idle that a query may go to all. */
  List<Neighbour> fewPeers();

  /** A hub whose broadcasts are too slow to be used while any of those might serve. */
  @Nullable Neighbour lastResort();

  /** None of them has been of use, so the radio should dial others. */
  void seekPeers();

  /** Whether one tree spans the crowd around this node, and leads to a server. */
  boolean isInServersTree();

  /** Whether it is a peer on Bluetooth that has not said so of itself. */
  boolean isOutsideServersTree(Neighbour other);

  /** Whether a tree of this node's hangs from a gateway, or it {@link #isInServersTree}. */
  default boolean leadsToServer() {
    return roots().stream().anyMatch(root -> root.rank() == Root.Rank.GATEWAY) || isInServersTree();
  }
}
