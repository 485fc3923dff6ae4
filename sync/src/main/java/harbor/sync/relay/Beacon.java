package harbor.sync.relay;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Rush;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * When this node says what it is. Hubs and bridges do so every few seconds. The leaves share a
 * small budget, whatever their number: enough to be counted, and to be found by another partition.
 */
final class Beacon {
  private static final long BRISK_MILLIS = 2_500;
  private static final long CALM_MILLIS = 7_000;
  static final long SOUNDING_MILLIS = 150;
  private static final int SOUNDINGS = 100;

  /** People are shown who is online, and three or four lost beacons must not make that flicker. */
  private static final long ONLINE_MILLIS = 5_000;

  /** How often a change is said, since others act on the lack of it. */
  static final int COPIES = 3;

  private static final long CALL_GAP_MAX_MILLIS = 40_000;

  private static final long UNPROVED_GAP_MAX_MILLIS = 300_000;

  private final Lane lane;
  private final SyncContext context;
  private final Election election;
  private final LongConsumer speak;
  private final CrowdAudit audit;
  private final Timers.Alarm next;
  private final Timers.Alarm soon;
  private long spokeAt = Timers.LONG_AGO;
  private long reviewedAt;
  private long leafHeardAt = Timers.LONG_AGO;
  private long calledAt = Timers.LONG_AGO;
  private long callGapMillis;
  private int copiesOwed;
  private int soundings;
  private List<Object> said = List.of();

  /**
   * @param speak sends the presence within the given time
   */
  Beacon(Lane lane, SyncContext context, Election election, LongConsumer speak) {
    this.lane = lane;
    this.context = context;
    this.election = election;
    this.speak = speak;
    this.audit = new CrowdAudit(lane.neighbourTable, context.timers);
    this.next = context.timers.alarm(() -> say(lingerMillis()));
    this.soon = context.timers.alarm(() -> say(0));
    this.reviewedAt = context.timers.now();
  }

  static long paceMillis(boolean brisk) {
    return brisk ? BRISK_MILLIS : CALM_MILLIS;
  }

  /** A dead hub costs more, and a beacon relatively less, while there is much talk. */
  boolean isBrisk() {
    return lane.traffic.perSecond() >= 0.6;
  }

  /** Something has changed, or someone needs to know. */
  void announce() {
    soon.within(Math.max(0, lane.roundTripMillis() / 2 - context.timers.since(spokeAt)));
  }

  /** Someone is about to take office unless it hears this node. */
  void announceTwice() {
    copiesOwed = Math.max(copiesOwed, 2);
    announce();
  }

  void heard(Item.Presence presence, Neighbour from) {
    if (!presence.office().isHub() && presence.office() != Item.Office.BRIDGE)
      audit.heardLeaf(from.device);
    if (!presence.office().isHub() && presence.partition().name() == election.partition().name())
      leafHeardAt = context.timers.now();
  }

  /**
   * A node of another partition is in range, and will learn of this one only from a beacon. Anyone
   * can feign that, so a leaf calls ever more rarely, and a crowd no faster than under brisk talk.
   */
  void callAcross() {
    if (lane.isSpeaker()
        || context.timers.since(leafHeardAt) < BRISK_MILLIS
        || context.timers.since(calledAt) < callGapMillis) return;
    boolean anew = context.timers.since(calledAt) > 3 * CALL_GAP_MAX_MILLIS;
    callGapMillis = anew ? BRISK_MILLIS : Math.min(callGapMillis * 3 / 2, CALL_GAP_MAX_MILLIS);
    calledAt = context.timers.now();
    announce();
  }

  /**
   * @param isOnlyWay whether other partitions can find this node by nothing but its beacons
   */
  void review(boolean isOnlyWay) {
    long millis = context.timers.since(reviewedAt);
    if (!election.isHub()) soundings = 0;
    // One who has not been listening cannot say how many beacons there were.
    if (isOnlyWay && context.power().listens() && millis <= BRISK_MILLIS)
      audit.review(millis, leafGapMillis());
    else audit.skip();
    double gapMillis = ownGapMillis();
    boolean isLeafsTurn = !lane.isSpeaker() && context.random.nextDouble() * gapMillis < millis;
    if (isLeafsTurn || !said.equals(news())) announce();
    reviewedAt = context.timers.now();
  }

  /**
   * A leaf's share of the budget. Anyone can make up a crowd, so once it has long been silent,
   * those who have signed nothing count only up to a limit: only by its beacons is a silent leaf
   * found by another partition.
   */
  private double ownGapMillis() {
    double gap = leafGapMillis();
    double all = gap * (lane.neighbourTable.size() + 3);
    if (lane.isHurried() || context.timers.since(spokeAt) < UNPROVED_GAP_MAX_MILLIS) return all;
    return Math.min(all, gap * (lane.neighbourTable.authorCount() + 3) + UNPROVED_GAP_MAX_MILLIS);
  }

  /** Between the beacons of any two leaves. They must not weigh on a few messages. */
  private long leafGapMillis() {
    if (lane.traffic.count() < 0.05) return BRISK_MILLIS;
    return !isBrisk() ? 32_000 : lane.isHurried() ? CALM_MILLIS : BRISK_MILLIS;
  }

  /** In a rush, frames that overtook a beacon would make its count of them wrong. */
  private long lingerMillis() {
    return copiesOwed > 0 || isSounding() || lane.rush.wasSeenWithin(Rush.WAKE_MILLIS)
        ? 0
        : ownPaceMillis() * 3 / 4;
  }

  /**
   * In a silent crowd, a new hub's beacons are all that its links can be measured by. They must be
   * known before the next round of {@link Bidding}, and before a rush.
   */
  private boolean isSounding() {
    return election.isHub()
        && soundings < SOUNDINGS
        && HubTable.isQuickCrowd(lane)
        && lane.rush.isSilent()
        && !lane.isCongested();
  }

  private long ownPaceMillis() {
    boolean online = election.networks().contains(Item.Presence.INTERNET);
    return Math.min(paceMillis(isBrisk()), online ? ONLINE_MILLIS : CALM_MILLIS);
  }

  /** What others must be told at once when it changes. Of a leaf, nothing. */
  private List<Object> news() {
    if (!election.isHub()) return lane.isSpeaker() ? List.of(Item.Office.BRIDGE) : List.of();
    return List.of(
        election.office(), List.copyOf(election.landmarks()), election.partition().name());
  }

  private void say(long lingerMillis) {
    speak.accept(lingerMillis);
    spokeAt = context.timers.now();
    if (!said.equals(news())) copiesOwed = COPIES;
    said = news();
    copiesOwed--;
    boolean sounds = isSounding();
    if (sounds) soundings++;
    if (sounds) next.after(SOUNDING_MILLIS);
    else if (copiesOwed > 0) next.after(lane.roundTripMillis() / 2);
    else if (lane.isSpeaker()) next.after(context.about((double) ownPaceMillis()));
    copiesOwed = Math.max(0, copiesOwed);
  }
}
