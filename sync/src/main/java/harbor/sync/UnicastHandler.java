package harbor.sync;

import harbor.room.event.Event;
import harbor.sync.custody.Custodian;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.mesh.Mesh;
import harbor.sync.mesh.MeshPeer;
import harbor.sync.reconcile.AntiEntropy;
import harbor.sync.time.Timers;
import org.jspecify.annotations.Nullable;

/** This node and one peer. */
final class UnicastHandler extends LaneHandler {
  private static final long SUMMARY_GAP_MIN_MILLIS = 8_000;
  private static final long SUMMARY_GAP_MAX_MILLIS = 600_000;
  private static final long SUMMARY_LINGER_MAX_MILLIS = 6_000;

  private static final long PARTIAL_STREAM_GAP_MILLIS = 60_000;

  private static final int SUMMARIES_BEFORE_REST = 4;

  /** A run of losses must not end a catch-up; but a peer may be full, or lie, and never agree. */
  private static final int SUMMARIES_IN_DOUBT_MAX = 40;

  final MeshPeer meshPeer;
  final PeerHealth health;
  private final SyncContext context;
  private final Mesh mesh;

  private final Timers.Alarm summarise;
  private long gapMillis;
  private int quietSummaries;

  /** Whether the peer has shown that nothing is left to mend, since the last event came. */
  private boolean level;

  UnicastHandler(
      Lane lane,
      SyncContext context,
      Fetcher fetcher,
      Custodian custodian,
      AntiEntropy antiEntropy,
      Mesh mesh) {
    super(lane, context, fetcher, custodian, antiEntropy);

    this.context = context;
    this.mesh = mesh;
    this.meshPeer = mesh.add(lane);
    this.health = new PeerHealth(lane, context);
    this.summarise = context.timers.alarm(this::summarise);
    this.gapMillis = lane.roundTripMillis();
    summarise.after(0);
  }

  /** This node has stored something new. */
  void stir() {
    quietSummaries = 0;
    level = false;
    if (gapMillis > busyGapMillis()) startBusyPace();
  }

  @Override
  void observe(Item item, Neighbour from) {
    meshPeer.heard(item, from);
    health.heard(item);
    if (item instanceof Item.Summary summary) {
      level =
          from.isApart()
              || summary.digests().stream().mapToLong(Item.Digest::count).sum()
                  == context.held.size();
      if (level && (!lane.isStream() || isPartialPhonesStream()) && gapMillis < busyGapMillis())
        startBusyPace();
    }
  }

  @Override
  boolean heeds(Item.Summary summary) {
    long fewer = 0;
    for (Item.Digest digest : summary.digests())
      fewer += context.held.count(digest.range()) - (long) digest.count();
    return mesh.treeForwarder.heeds(meshPeer, fewer);
  }

  @Override
  boolean isIdle() {
    return mesh.treeForwarder.isIdle(meshPeer);
  }

  @Override
  boolean isBringingBacklog() {
    return mesh.treeForwarder.isSendingBacklog(meshPeer);
  }

  @Override
  boolean isCrossing() {
    return meshPeer.isCrossing();
  }

  @Override
  boolean isFeeder() {
    return meshPeer.isFeeder();
  }

  @Override
  boolean isFed() {
    return mesh.treeForwarder.isFed();
  }

  @Override
  boolean willBringPastOf(Event event) {
    return meshPeer.willBringPastOf(event);
  }

  @Override
  void heardAgain(Arrival arrival) {
    super.heardAgain(arrival);
    if (!arrival.bulk()) meshPeer.heardAgain(arrival.event().id().hint());
  }

  @Override
  boolean isResponsible() {
    return true;
  }

  @Override
  long patienceMillis() {
    return meshPeer.patienceMillis();
  }

  @Override
  @Nullable Neighbour hub() {
    return null;
  }

  /**
   * Often just after meeting, now and then while there is talk, and ever more rarely in silence.
   */
  private void summarise() {
    if (!lane.isOpen()) return;
    if (context.canStore() && mesh.treeForwarder.reportsTo(meshPeer))
      summary(0)
          .ifPresent(
              item -> lane.sendWithin(Math.min(gapMillis / 8, SUMMARY_LINGER_MAX_MILLIS), item));
    if (!isIdle() && !(context.isServer && isPartialPhonesStream())) lane.pingIfDue();
    if (!isIdle()) health.checkIfSilent();
    int due = level ? SUMMARIES_BEFORE_REST : SUMMARIES_IN_DOUBT_MAX;
    boolean resting = ++quietSummaries > due && lane.neighbourTable.lastHeard() != null;
    gapMillis = Math.min(2 * gapMillis, resting ? SUMMARY_GAP_MAX_MILLIS : busyGapMillis());
    summarise.after(context.about((double) gapMillis));
  }

  /** At a random point of the gap, so that the peers are told in turn and not all at once. */
  private void startBusyPace() {
    long first = (long) (context.random.nextDouble() * busyGapMillis());
    if (gapMillis > busyGapMillis()) summarise.within(first);
    else summarise.after(first);
    gapMillis = busyGapMillis();
  }

  /** Its two ends can never hold the same, so their digests tell little. */
  private boolean isPartialPhonesStream() {
    Neighbour peer = lane.neighbourTable.lastHeard();
    return lane.isStream()
        && peer != null
        && (context.isServer ? peer.standing().appetite.hasMissed() : peer.isApart());
  }

  private long busyGapMillis() {
    if (isPartialPhonesStream()) return PARTIAL_STREAM_GAP_MILLIS;
    long gap =
        Math.min(
            lane.isStream() ? 20_000 : 240_000, (lane.isStream() ? 3_000L : 6_000L) * mesh.size());
    return Math.max(SUMMARY_GAP_MIN_MILLIS, gap);
  }
}
