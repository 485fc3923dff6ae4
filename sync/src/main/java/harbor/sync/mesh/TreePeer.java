package harbor.sync.mesh;

import harbor.sync.frame.Item;
import harbor.sync.frame.Root;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.link.Demand;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.Set;

/** What this node and one peer have told each other of the {@link Tree}, and the feed to it. */
final class TreePeer {

  /** A stranger could otherwise have its peers retell without end. */
  private static final long TELLINGS_SPAN_MILLIS = 60_000;

  private static final int QUICK_TELLINGS = 12;
  private static final long RENAMING_MILLIS = 20_000;

  private final MeshPeer meshPeer;
  private final SyncContext context;
  private final Timers.Alarm tell;
  private final DecayingCounter tellings;
  private final Subscriptions subscriptions;
  private Subscriber subscriber;
  private Item.Stand heard = Item.Stand.OUTSIDE;
  private Item.Stand mine = Item.Stand.OUTSIDE;
  private Item.Stand told = Item.Stand.OUTSIDE;
  private Demand wanted = new Demand();
  private boolean feeding;
  private long toldAt = Timers.LONG_AGO;
  private long alikeAt;
  private long heardAlikeAt = Timers.LONG_AGO;

  TreePeer(MeshPeer meshPeer, SyncContext context) {
    this.meshPeer = meshPeer;
    this.context = context;
    this.tell = context.timers.alarm(this::tell);
    this.tellings = new DecayingCounter(context.timers, TELLINGS_SPAN_MILLIS);
    this.subscriptions = new Subscriptions(context.timers);
    this.subscriber = newSubscriber(meshPeer.lane, context);
    this.alikeAt = context.timers.now();
  }

  private static Subscriber newSubscriber(Lane lane, SyncContext context) {
    // By the name, so that a crowd that has come together does not renew together.
    long third = Subscriptions.LEASE_MILLIS / 3;
    long renewalMillis = third + Item.Route.rootOf(context.self()) % third;
    int rooms = Item.Subscribe.roomsIn(lane.room());
    return new Subscriber(
        context.timers,
        renewalMillis,
        rooms,
        items -> items.get().forEach(item -> lane.send(Priority.CONTROL, item)));
  }

  Item.Stand heard() {
    return heard;
  }

  void take(Item.Stand stand) {
    heard = stand;
  }

  /** Returns the rooms that are new. */
  Set<Integer> take(Item.Subscribe change) {
    return subscriptions.take(change);
  }

  /** What the peer wants of this node. */
  Demand demand() {
    return subscriptions.demand();
  }

  /** Says what this node wants of the peer. It follows the stand, and shares its frame. */
  void want(Demand now) {
    wanted = now;
    if (!tell.isSet()) subscriber.want(now, mine.role() == Item.Role.PARENT);
  }

  void resubscribe() {
    subscriber.doubt();
  }

  /** Whether the peer has hung from another network's well for so long. Ask at every review. */
  boolean hasBeenForeignTo(Root root, long millis) {
    boolean isForeign =
        root.isWell()
            && heard.root().isWell()
            && !heard.root().equals(root)
            && heard.role() != Item.Role.PARENT;
    if (!isForeign) alikeAt = context.timers.now();
    return isForeign && context.timers.since(alikeAt) >= millis;
  }

  /** Whether the peer hears this partition, or did just now: a new name reaches one end first. */
  boolean hears(int partition) {
    if (partition == Item.Stand.NO_PARTITION || heard.partition() == Item.Stand.NO_PARTITION)
      return false;
    if (heard.partition() == partition) heardAlikeAt = context.timers.now();
    return context.timers.since(heardAlikeAt) < RENAMING_MILLIS;
  }

  /** Whether the connection is part of the tree. */
  boolean isFeeding() {
    return feeding;
  }

  /** The peer has chosen this node as its parent, and that is plausible. */
  boolean isChild() {
    return heard.role() == Item.Role.PARENT && mine.isInside() && mine.role() != Item.Role.PARENT;
  }

  /** Each has chosen the other as its way into the other's network. */
  boolean isCrossing() {
    return heard.role() == Item.Role.CROSSING && mine.role() == Item.Role.CROSSING;
  }

  boolean wants(int room) {
    return room == HeldRooms.VENUE || isOnTheWay() || demand().wants(room);
  }

  /** Whether the peer wants everything, since it is on the way to others. */
  private boolean isOnTheWay() {
    return mine.role() == Item.Role.PARENT || isCrossing() || meshPeer.isOnTrunk();
  }

  void say(Item.Stand stand) {
    mine = stand;
    // A beat matters to a child, and to a peer that may be waiting for one to come back.
    boolean needsBeat = isChild() || !heard.root().equals(mine.root());
    if (mine.equals(needsBeat ? told : told.withBeat(mine.beat()))) return;
    long gap = meshPeer.lane.roundTripMillis() * (tellings.count() < QUICK_TELLINGS ? 1L : 16L) / 4;
    tell.within(Math.max(0, gap - context.timers.since(toldAt)));
  }

  /** Opens or closes the feed, as the two stands call for. */
  void settle() {
    if (subscriptions.review(isChild()))
      meshPeer.lane.send(Priority.CONTROL, new Item.Resubscribe());
    if (!isChild() && !isOnTheWay()) close();
    else if (!feeding) open();
    meshPeer.lane.setToChild(isChild() || isCrossing());
  }

  void startOver() {
    heard = Item.Stand.OUTSIDE;
    told = Item.Stand.OUTSIDE;
    subscriptions.clear();
    subscriber = newSubscriber(meshPeer.lane, context);
  }

  void close() {
    if (!feeding) return;
    meshPeer.lane.link.setInTree(meshPeer.lane.peer, false);
    feeding = false;
  }

  private void open() {
    feeding = true;
    meshPeer.lane.link.setInTree(meshPeer.lane.peer, true);
    // The last trunk has missed nothing, and this one's phone would pay to take it all home again.
    if (meshPeer.takesOverTrunk() && !isChild() && !isCrossing()) return;
    if (!meshPeer.isFeeder() || !meshPeer.lane.link.isLossless()) meshPeer.recall(this::wants);
  }

  private void tell() {
    if (!meshPeer.lane.isOpen()) return;
    if (told.beat() == mine.beat() || context.timers.since(toldAt) < ParentChoice.BEAT_MILLIS / 2)
      tellings.add(1);
    told = mine;
    toldAt = context.timers.now();
    meshPeer.lane.send(Priority.CONTROL, told);
    subscriber.want(wanted, mine.role() == Item.Role.PARENT);
  }
}
