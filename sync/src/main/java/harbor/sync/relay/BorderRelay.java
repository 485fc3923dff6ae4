package harbor.sync.relay;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.Map;
import java.util.Set;

/**
 * Keeps events crossing where two leaves are the only link between two groups, and no hub is
 * elected there. A stranger can prevent that election, since it rests on beacons alone. But a
 * stranger can only add frames, so no frame switches off what follows.
 *
 * <p>While beacons are rare, a leaf that hears another hub's leaves puts its digest in each. One
 * whose hub has had to fetch old events from it sends a few more such beacons, at growing gaps.
 * Whoever differs then compares with it, which gives its hub more to fetch.
 */
final class BorderRelay {
  /** An event's author has had time to repeat it, and the hub's other neighbours to relay it. */
  private static final long OLD_MILLIS = 8_000;

  /** Of the talk. On any lossy floor, a hub fetches an old event from a leaf now and then. */
  private static final double CARRIED_SHARE_MIN = 0.1;

  private static final long CARRIED_SPAN_MILLIS = 60_000;
  private static final int COUNTED_MAX = 256;
  private static final long GAP_MIN_MILLIS = 10_000;
  private static final long GAP_MAX_MILLIS = 160_000;

  /** A beacon and what follows from it are lost so often that one silence means little. */
  private static final int CALLS_BEFORE_BACKING_OFF = 3;

  private static final long ELECTION_MILLIS = 120_000;
  private static final long SIGHTING_MILLIS = 1_800_000;

  private final Lane lane;
  private final SyncContext context;
  private final DecayingCounter carried;
  private final Map<Integer, Boolean> counted = new BoundedMap<>(COUNTED_MAX);
  private final Runnable announce;
  private final Timers.Alarm next;
  private long gapMillis;
  private int calls;
  private long firstSightedAt = Timers.LONG_AGO;
  private long sightedAt = Timers.LONG_AGO;

  /**
   * @param announce says this node's presence soon
   */
  BorderRelay(Lane lane, SyncContext context, Runnable announce) {
    this.lane = lane;
    this.carried = new DecayingCounter(context.timers, CARRIED_SPAN_MILLIS);
    this.context = context;
    this.announce = announce;
    this.next = context.timers.alarm(this::call);
  }

  /** Whether this leaf has lately been the way by which events reached its hub. */
  boolean isCarrying() {
    return next.isSet();
  }

  /** Whether it has heard a leaf of another hub, and the election has since had its time. */
  boolean wasSighted() {
    return context.timers.since(sightedAt) < SIGHTING_MILLIS
        && context.timers.since(firstSightedAt) > ELECTION_MILLIS;
  }

  void heard(Item.Presence presence, HubRecord parent) {
    boolean isLeaf =
        presence.office() == Item.Office.LEAF || presence.office() == Item.Office.DISTANT_LEAF;
    if (!isLeaf || presence.landmarks().isEmpty() || presence.landmarks().get(0) == parent.landmark)
      return;
    if (context.timers.since(sightedAt) > SIGHTING_MILLIS) firstSightedAt = context.timers.now();
    sightedAt = context.timers.now();
  }

  void askedByHub(Item.Want want) {
    int count = 0;
    for (int hint : want.hints()) if (isOld(hint) && counted.put(hint, true) == null) count++;
    carried.add(count);
    if (count == 0 || carried.perSecond() < CARRIED_SHARE_MIN * lane.traffic.perSecond()) return;
    calls = 0;
    gapMillis = GAP_MIN_MILLIS;
    next.within(gapMillis);
  }

  private boolean isOld(int hint) {
    return context.held.hasHint(hint) && !context.held.isAnyNewsWithin(OLD_MILLIS, Set.of(hint));
  }

  private void call() {
    announce.run();
    if (++calls >= CALLS_BEFORE_BACKING_OFF) gapMillis *= 2;
    if (gapMillis <= GAP_MAX_MILLIS) next.after(gapMillis);
  }
}
