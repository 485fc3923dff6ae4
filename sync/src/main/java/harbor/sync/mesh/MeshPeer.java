package harbor.sync.mesh;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.frame.Frame;
import harbor.sync.frame.IdChecksum;
import harbor.sync.frame.Item;
import harbor.sync.held.HeldSet;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** One peer of a unicast link. */
public final class MeshPeer {
  private static final long NEWS_MILLIS = 120_000;
  private static final long THANKS_LINGER_MIN_MILLIS = 1_500;

  /** A parent that has let more events go by in a row is frozen, or lies. */
  private static final int LAPSES_MAX = 1;

  /** A node that has lost its only connection has another within this time. */
  private static final long REDIAL_MILLIS = 30_000;

  /** With so few peers a node is in a row or a ring, where copies do not multiply. */
  private static final int ROW_PEERS_MAX = 3;

  private static final long SHUN_MIN_MILLIS = 120_000;
  private static final long SHUN_MAX_MILLIS = 3_600_000;

  final Lane lane;
  final RouteExchange routes;
  final NoveltyRate noveltyRate;
  final TreePeer treePeer;
  final PeerSendQueue queue;
  final ParentProbe probe;
  private final Mesh mesh;
  private final HeldSet held;
  private final Timers timers;
  private final Timers.Alarm pardon;
  private OptionalInt root = OptionalInt.empty();
  private long shunMillis = SHUN_MIN_MILLIS;
  private int lapses;
  private long lapsedAt;
  private final long cameAt;

  MeshPeer(Lane lane, SyncContext context, Mesh mesh) {
    this.lane = lane;
    this.mesh = mesh;
    this.timers = context.timers;
    this.held = context.held;
    this.routes = new RouteExchange(this, context, mesh.table, mesh::reroute);
    this.noveltyRate = new NoveltyRate(lane, timers);
    this.treePeer = new TreePeer(this, context);
    this.queue = new PeerSendQueue(this, context, mesh.crowdJoins);
    this.probe = new ParentProbe(lane, timers, mesh::reroute);
    lane.onRestart(this::restarted);
    this.pardon = timers.alarm(mesh::reroute);
    this.lapsedAt = timers.now();
    this.cameAt = timers.now();
  }

  public void heard(Item item, Neighbour from) {
    if (item instanceof Item.Have have) {
      for (int hint : have.hints()) noveltyRate.settle(hint, have.tone() == Item.Tone.THANKS);
      if (have.tone() == Item.Tone.LIVE) mesh.treeForwarder.heardNamed(have.hints(), this);
      if (have.tone() == Item.Tone.LIVE && !have.hints().stream().allMatch(held::hasHint))
        mesh.tree.suspectParent(this);
    } else if (item instanceof Item.Want want) {
      for (int hint : want.hints()) noveltyRate.settle(hint, true);
    }
    if (lane.isStream()) {
      if (item instanceof Item.Subscribe change) treePeer.take(change);
      else if (item instanceof Item.Summary summary) mesh.heardOnStream(summary, this);
      return;
    }
    // Its first name stays, or every new one would be told to the whole mesh.
    if (!root.isPresent()) {
      root = OptionalInt.of(Item.Route.rootOf(from.device));
      mesh.reroute();
      if (lane.link.isLossless()) lane.ping();
    }
    if (item instanceof Item.Origin origin) mesh.heard(origin);
    else if (item instanceof Item.Routes told) heard(told);
    else if (item instanceof Item.Stand stand) heard(stand);
    else if (item instanceof Item.Subscribe change) heard(change);
    else if (item instanceof Item.Resubscribe) treePeer.resubscribe();
  }

  /** The peer sent an event that was held already. */
  public void heardAgain(int hint) {
    delivered();
    boolean crossed = noveltyRate.settle(hint, false);
    if (!crossed && !treePeer.isFeeding())
      lane.mentionWithin(lane.lingerMillis(), Item.Tone.LIVE, hint);
  }

  /** Whether more is said in rooms that the peer does not want than spare air carries. */
  public boolean isOutrunByOtherRooms() {
    Topics topics = mesh.tree.topics;
    // After heavy talk on lossy connections, each of six peers would offer the same backlog.
    boolean isLeftOut =
        mesh.tree.hasRoutes()
            && crowd() > ROW_PEERS_MAX
            && topics.mayHaveLeftBacklog()
            && (topics.leavesNoAir()
                || (!treePeer.isFeeding() && isInTree() && treePeer.heard().isInside()));
    return isLeftOut || queue.isOutrunByOtherRooms();
  }

  public boolean isCrossing() {
    return treePeer.isCrossing();
  }

  boolean wantsNoOtherRooms() {
    Neighbour peer = lane.neighbourTable.lastHeard();
    Item.Appetite appetite = peer == null ? Item.Appetite.WIDEST : peer.standing().appetite;
    return appetite.hasMissed() || appetite.events() == 0;
  }

  boolean isOnTrunk() {
    return mesh.isOnTrunk(lane);
  }

  boolean takesOverTrunk() {
    return mesh.takesOverTrunk(lane);
  }

  boolean isInTree() {
    return mesh.tree.isInside();
  }

  int crowd() {
    return mesh.crowd();
  }

  public boolean isFeeder() {
    return mesh.tree.parent() == this;
  }

  public boolean willBringPastOf(Event event) {
    return mesh.tree.isInside() ? mesh.treeForwarder.willBringPastOf(event) : lane.channel.isFull();
  }

  /** A push may be on its way, or being sent again. */
  public long patienceMillis() {
    return lane.isStream() ? lane.roundTripMillis() / 8 : lane.roundTripMillis() * 3L / 2;
  }

  /** Its name in routes, once it has been heard. */
  OptionalInt root() {
    return root;
  }

  /** Names the talk of some rooms that the peer may have missed while it was between parents. */
  void recall(IntPredicate rooms) {
    // With several connections, a node has a new parent as soon as it misses the old one.
    boolean hasSpares = lane.link.isLossless() && mesh.tree.plan().spansAll();
    long millis = hasSpares ? UpstreamLog.BREAK_MILLIS : REDIAL_MILLIS;
    queue.recall(mesh.tree.topics.lately(millis, rooms));
  }

  /** Its name in paths. */
  int step() {
    return Item.Stand.stepOf(root.orElse(0));
  }

  long ageMillis() {
    return timers.since(cameAt);
  }

  boolean isFlooded() {
    return mesh.treeForwarder.isFlooded();
  }

  boolean isShunned() {
    return pardon.isSet();
  }

  /** Of two events with one hint, its word does not say which. */
  boolean isKnownToHold(int hint) {
    return !held.isShared(hint) && lane.hintLog.wasMentionedWithin(NEWS_MILLIS, hint);
  }

  /** On a full channel the event is most likely waiting in a queue, and would come twice. */
  void name(int hint, Item.Tone tone, long withinMillis) {
    if (!lane.channel.isFull()) lane.mentionWithin(withinMillis, tone, hint);
  }

  /** Its copy was the first. On a stream, silence says so. */
  void thank(int hint) {
    if (!lane.isStream())
      name(hint, Item.Tone.THANKS, Math.max(THANKS_LINGER_MIN_MILLIS, 2L * lane.roundTripMillis()));
  }

  void nameSurely(List<Integer> logged) {
    List<Integer> hints = new ArrayList<>(logged);
    hints.removeIf(hint -> !held.hasHint(hint));
    sendNames(hints, lane.room(), some -> new Item.Have(Item.Tone.LIVE, some));
  }

  void nameOwed(List<EventId> owed) {
    List<EventId> ids = new ArrayList<>(owed);
    ids.removeIf(id -> !held.hasHint(id.hint()));
    sendNames(
        ids,
        lane.room() - IdChecksum.BYTES,
        some ->
            new Item.Have(
                Item.Tone.OWED,
                some.stream().map(EventId::hint).collect(Collectors.toList()),
                IdChecksum.of(new HashSet<>(some))));
  }

  private <T> void sendNames(List<T> names, int room, Function<List<T>, Item> itemOf) {
    int perItem = (room - 3) / Integer.BYTES;
    for (int at = 0; at < names.size(); at += perItem) {
      Item have = itemOf.apply(names.subList(at, Math.min(names.size(), at + perItem)));
      if (!lane.budget.affordsNames(Frame.encode(have).length)) return;
      lane.send(Priority.LIVE, have);
    }
  }

  void delivered() {
    lapses = 0;
  }

  /** An event that should have come through this peer had to be fetched from another. */
  void lapsed(int lapsedRoot) {
    if (lapsed()) routes.repeat(lapsedRoot);
  }

  /** Returns whether it counted: one mishap can hold up many events. */
  boolean lapsed() {
    if (timers.since(lapsedAt) < lane.roundTripMillis()) return false;
    lapsedAt = timers.now();
    if (++lapses > LAPSES_MAX) {
      lapses = 0;
      pardon.after(shunMillis);
      shunMillis = Math.min(4 * shunMillis, SHUN_MAX_MILLIS);
    }
    mesh.reroute();
    return true;
  }

  private void heard(Item.Stand stand) {
    boolean listened = treePeer.heard().listens();
    treePeer.take(stand);
    // The repairs of what it has just missed will no longer reach it.
    if (listened && !stand.listens() && treePeer.isChild()) recall(treePeer::wants);
    mesh.tree.reviewSoon();
  }

  private void heard(Item.Subscribe change) {
    boolean wantedAll = treePeer.demand().wantsAll();
    Set<Integer> added = treePeer.take(change);
    boolean wantsRest = !wantedAll && treePeer.demand().wantsAll() && !mesh.tree.hasRoutes();
    if (treePeer.isFeeding() && (wantsRest || !added.isEmpty()))
      recall(room -> wantsRest || added.contains(room));
    mesh.tree.reviewSoon();
  }

  private void heard(Item.Routes told) {
    routes.take(told);
    mesh.reroute();
  }

  private void restarted() {
    routes.startOver();
    treePeer.startOver();
    mesh.reroute();
  }
}
