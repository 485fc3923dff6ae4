package harbor.sync.mesh;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.sync.frame.Item;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.relay.Landmarks;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends events along the {@link Tree}: all of them up, and down those that a subtree has subscribed
 * to. It also knows whether the parent's feed is flowing, and so what is not worth asking for.
 */
public final class TreeForwarder {
  private static final long CATCH_UP_MILLIS = 5_000;
  private static final long FLOW_MILLIS = 20_000;

  /** Where nothing is lost, a reminder only tests a parent, and a few are enough. */
  private static final long REMINDER_GAP_MILLIS = 10_000;

  private final Link link;
  private final SyncContext context;
  private final List<MeshPeer> partners;
  private final Tree tree;
  private final Topics topics;

  /** Talk that did not go up from here, with the peer that had a parent of its own for it. */
  private final Map<Integer, Integer> leftToSource = new BoundedMap<>(64);

  private long caughtUpAt = Timers.LONG_AGO;

  private long fedAt = Timers.LONG_AGO;
  private long remindedAt = Timers.LONG_AGO;

  TreeForwarder(Link link, SyncContext context, List<MeshPeer> partners, Tree tree) {
    this.link = link;
    this.context = context;
    this.partners = partners;
    this.tree = tree;
    this.topics = tree.topics;
  }

  /** For every new event, whether or not there are peers. */
  void note(Arrival arrival) {
    if (link.isLossless() && !arrival.bulk() && !isSecondHand(arrival, sourceOf(arrival)))
      tree.upstreamLog.add(arrival.event().id().hint());
  }

  /** Sees to the peers that are in a tree, and takes them out of the audience. */
  void spread(Arrival arrival, List<Item> preface, List<MeshPeer> audience) {
    if (!tree.isInside()) return;
    MeshPeer parent = tree.parent();
    MeshPeer source = sourceOf(arrival);
    if (source != null) noteSource(source, arrival);
    int room = Topics.roomOf(arrival.event());
    boolean calm = topics.isCalm(room);
    boolean claimed = arrival.from() == null && arrival.claimed();
    boolean isSecondHand = !tree.hasRoutes() && isSecondHand(arrival, source);
    Enrolment fetched = calm ? justFetchedSignerOf(arrival) : null;
    List<MeshPeer> alsoWant = new ArrayList<>();
    // The trunk takes its talk to both servers, and the parent hangs from one of them.
    if (parent != null && !parent.isOnTrunk() && source != null && source.isOnTrunk())
      audience.remove(parent);
    for (MeshPeer meshPeer : audience) {
      if (!meshPeer.treePeer.isFeeding()) {
        if (room != HeldRooms.VENUE && meshPeer.treePeer.demand().readersOf(room) > 0)
          alsoWant.add(meshPeer);
      } else if (!arrival.bulk() && calm && !claimed && isAboutToDrop(meshPeer, room)) {
        meshPeer.queue.recallWithin(resubscribingMillis(meshPeer));
      } else if (meshPeer.isOnTrunk()) {
        if (fetched != null) meshPeer.queue.introduce(fetched);
        meshPeer.queue.add(arrival, List.of(), calm, claimed, false);
      } else if (meshPeer == parent && isSecondHand) {
        passUpSecondHand(meshPeer, arrival, source);
      } else if (meshPeer == parent || arrival.bulk() || !tree.sharesBroadcasts(meshPeer, room)) {
        // Each hop would otherwise wait a round trip for it.
        if (fetched != null && mayLackSigners(meshPeer, room)) meshPeer.queue.introduce(fetched);
        meshPeer.queue.add(
            arrival, tree.hasRoutes() ? preface : List.of(), calm, claimed, meshPeer == parent);
      }
    }
    audience.removeIf(
        meshPeer -> meshPeer.treePeer.isFeeding() || meshPeer.treePeer.heard().isInside());
    if (link.medium() != Link.Medium.WIFI) {
      if (topics.isCurrent(room)) remindOne(alsoWant, arrival);
    } else if (!arrival.bulk()) {
      for (MeshPeer meshPeer : alsoWant) meshPeer.queue.remind(arrival.event().id().hint());
    }
  }

  /**
   * Under light talk a child subscribes to everything. If its parent waited to be told that this
   * has ended, the copies would fill the channel, and hold up that very word.
   */
  private boolean isAboutToDrop(MeshPeer child, int room) {
    return tree.hasRoutes()
        && child.treePeer.isChild()
        && child.treePeer.demand().wantsAll()
        && child.treePeer.demand().readersOf(room) == 0
        && !HeldRooms.isOfTheVenue(room)
        && topics.hasSurgedWithin(resubscribingMillis(child));
  }

  private static long resubscribingMillis(MeshPeer child) {
    return 3L * child.lane.channel.usualRoundTripMillis();
  }

  /** A root hears all talk, and so knows most authors. */
  private boolean mayLackSigners(MeshPeer meshPeer, int room) {
    return meshPeer == tree.parent()
        ? meshPeer.treePeer.heard().depth() > 0
        : meshPeer.treePeer.wants(room);
  }

  /** If this node needed it for the event, the next hop most likely does too. */
  private @Nullable Enrolment justFetchedSignerOf(Arrival arrival) {
    Neighbour from = arrival.from();
    if (from == null || arrival.bulk() || !(arrival.event() instanceof RoomEvent act)) return null;
    for (Enrolment each : context.holdings.enrolments(act.device()))
      if (from.lane.hintLog.wasAiredWithin(CATCH_UP_MILLIS, each.id().hint())) return each;
    return null;
  }

  /** Whether talk leaves this radio no air to spare. */
  public boolean isFlooded() {
    return link.isLossless() && tree.plan().isSelective();
  }

  /** Whether much has lately been said in rooms that this node only carries. */
  public boolean isHeavy() {
    return topics.isHeavy() || isFlooded();
  }

  /** Whether this node is behind on purpose, and being brought up at the pace of the air. */
  public boolean isFed() {
    // In a dense crowd a feed pauses for seconds between its turns.
    long pauseMillis = link.isInDenseCrowd() ? FLOW_MILLIS : CATCH_UP_MILLIS;
    return (isHeavy() && isFlowing())
        || isFlooded()
        || (!tree.hasRoutes() && context.timers.since(caughtUpAt) < pauseMillis);
  }

  /** Whether the peer is this node's parent, and is working through a backlog for it. */
  public boolean isSendingBacklog(MeshPeer meshPeer) {
    return meshPeer == tree.parent() && context.timers.since(caughtUpAt) < FLOW_MILLIS;
  }

  /** Whether no event goes over the connection, since both ends have another source. */
  public boolean isIdle(MeshPeer meshPeer) {
    return !tree.hasRoutes()
        && tree.isInside()
        && meshPeer.treePeer.heard().isInside()
        && !meshPeer.treePeer.isFeeding();
  }

  /**
   * Whether to compare holdings with a peer. Each phone is behind in its own way while its feed
   * flows, and to find that out would cost more than the feed, and fetch it all a second time.
   */
  boolean comparesWith(MeshPeer meshPeer) {
    if (meshPeer.treePeer.isFeeding()) return meshPeer.queue.lag() == 0;
    Item.Stand stand = meshPeer.treePeer.heard();
    if (!stand.isInside() && tree.hasRoutes()) return !meshPeer.lane.channel.isFull();
    if (!stand.isInside()) return tree.routesNeededInMillis() == 0 || tree.isInside();
    return !isFed() && (tree.hasRoutes() || !isLinkedOtherwise(stand));
  }

  /** Whether a difference is worth looking into, where the peer holds so many fewer events. */
  public boolean heeds(MeshPeer meshPeer, long fewer) {
    // Every phone is behind then, and a sweep of each would take the air that they are waiting for.
    if (context.isServer
        && fewer > 0
        && meshPeer.lane.isHurried()
        && meshPeer.lane.channel.isFull()) return false;
    if (!meshPeer.treePeer.isFeeding())
      return comparesWith(meshPeer) || (!tree.hasRoutes() && !isFed());
    int lag = meshPeer.queue.lag();
    return (lag == 0 && !isFed()) || (meshPeer != tree.parent() && fewer > lag);
  }

  /** A child's digest shows its parent what the feed has left out. */
  public boolean reportsTo(MeshPeer meshPeer) {
    return !isFlooded() && (meshPeer == tree.parent() || comparesWith(meshPeer));
  }

  /**
   * Whether what the event refers to is of a room that the feed leaves out. {@code BasinTest} needs
   * it.
   */
  boolean willBringPastOf(Event event) {
    return isFed() && tree.wanted().readersOf(Topics.roomOf(event)) == 0;
  }

  /** By a tree that spans both, or as wells of one network. Two with no name may not be one. */
  private boolean isLinkedOtherwise(Item.Stand stand) {
    return stand.root().equals(tree.root())
        && ((link.isLossless() && tree.plan().spansAll())
            || (tree.parent() == null && stand.isWell()))
        && tree.root().name() != Item.Partition.ofNetwork(Landmarks.UNNAMED_NETWORK).name();
  }

  private boolean isFlowing() {
    return tree.isInside() && context.timers.since(fedAt) < FLOW_MILLIS;
  }

  private void noteSource(MeshPeer source, Arrival arrival) {
    MeshPeer parent = tree.parent();
    if (source == parent && arrival.bulk() && (link.isInDenseCrowd() || !arrival.repaired())) {
      caughtUpAt = context.timers.now();
      // On a full channel a backlog comes as a trickle, and would be lost by leaving the tree.
      topics.noteBacklog();
    }
    if (source == parent || source.treePeer.isCrossing() || source.isOnTrunk())
      fedAt = context.timers.now();
    // It had to be fetched from a bystander. Only a parent that brings nothing is to blame.
    else if (parent != null && !source.treePeer.isFeeding() && arrival.repaired() && !isFlowing())
      parent.lapsed();
  }

  /** Whether it came from the side, as from a former parent, so that the parent may have it too. */
  private boolean isSecondHand(Arrival arrival, @Nullable MeshPeer source) {
    Neighbour from = arrival.from();
    if (from == null || from.lane.link.medium() != link.medium()) return false;
    return source == null || !(source.lane.isToChild() || source.treePeer.isChild());
  }

  /** A broadcast is news to the parent only if nobody on its way to the root hears that hub. */
  private void passUpSecondHand(MeshPeer parent, Arrival arrival, @Nullable MeshPeer source) {
    boolean isSpanning = link.isLossless() && tree.plan().spansAll();
    int room = Topics.roomOf(arrival.event());
    if (source == null && !arrival.bulk() && isSpanning && tree.plan().airs(room)) {
      if (!tree.sharesBroadcasts(parent, room))
        parent.queue.add(arrival, List.of(), topics.isCalm(room), false, true);
    } else if (source == null || !source.treePeer.heard().isInside() || !isSpanning) {
      Item.Tone tone = arrival.bulk() ? Item.Tone.BULK : Item.Tone.LIVE;
      parent.name(arrival.event().id().hint(), tone, 2L * parent.lane.roundTripMillis());
    } else if (!arrival.bulk() && !tree.plan().airs(room)) {
      leftToSource.put(arrival.event().id().hint(), source.step());
    }
  }

  /** A peer that has since become a child has no other way up for what it gave from the side. */
  void heardNamed(List<Integer> hints, MeshPeer by) {
    if (leftToSource.isEmpty() || !by.treePeer.isChild()) return;
    List<Integer> stuck = new ArrayList<>(hints);
    stuck.removeIf(hint -> !leftToSource.remove(hint, by.step()));
    stuck.forEach(tree.upstreamLog::add);
    MeshPeer parent = tree.parent();
    if (parent != null) parent.nameSurely(stuck);
  }

  /** A second opinion, so that a parent cannot keep a room's talk back unnoticed. */
  private void remindOne(List<MeshPeer> alsoWant, Arrival arrival) {
    if (alsoWant.isEmpty()) return;
    if (link.isLossless() && context.timers.since(remindedAt) < REMINDER_GAP_MILLIS) return;
    remindedAt = context.timers.now();
    MeshPeer meshPeer = alsoWant.get(context.random.nextInt(alsoWant.size()));
    int hint = arrival.event().id().hint();
    Runnable remind =
        () -> meshPeer.name(hint, Item.Tone.LIVE, 2L * meshPeer.lane.roundTripMillis());
    // The peer's own copy may take a much longer way, over the root.
    if (link.isLossless()) context.timers.alarm(remind).after(REMINDER_GAP_MILLIS / 2);
    else remind.run();
  }

  private @Nullable MeshPeer sourceOf(Arrival arrival) {
    Neighbour from = arrival.from();
    for (MeshPeer meshPeer : partners)
      if (from != null && from.lane == meshPeer.lane) return meshPeer;
    return null;
  }
}
