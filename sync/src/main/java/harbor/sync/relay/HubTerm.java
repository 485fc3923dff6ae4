package harbor.sync.relay;

import harbor.sync.frame.Item.Office;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A hub's time in office, and when that ends. A hub cannot know who listens to it, since leaves are
 * silent. So when other hubs might do its work, it gives notice, and resigns unless a leaf objects.
 * Hubs that took office together for the same reason settle it at once, by rank.
 */
final class HubTerm {
  /** Until then others do not resign in its favour, since it may only be walking by. */
  private static final long SETTLED_MILLIS = 30_000;

  private static final long NOTICE_ROUND_TRIPS = 4;
  private static final long RETRY_MIN_MILLIS = 20_000;
  private static final long RETRY_MAX_MILLIS = 300_000;

  /** Time for others to elect a successor to a hub whose screen has gone off. */
  private static final long HANDOVER_MILLIS = 15_000;

  /**
   * Of rivals, the one that has heard the most neighbours probably stands nearest to the middle. A
   * walker has heard those of every place that it has passed, so its count is divided among them.
   */
  final int crowd;

  private final Election election;
  private final HubTable hubs;
  private final Lane lane;
  private final SyncContext context;

  private final boolean forLeaves;

  /** The hubs in spite of which this node took office. */
  private final Set<HubRecord> predecessors;

  private Set<HubRecord> substitutesTried = Set.of();
  private long noticeEndsAt = Timers.NEVER;
  private long objectedAt = Timers.LONG_AGO;
  private long retryMillis = RETRY_MIN_MILLIS / 2;
  private long beganAt;
  private long awakeAt;

  /**
   * @param forLeaves it took office for nodes that had no hub, and not to connect hubs
   */
  HubTerm(Election election, HubTable hubs, Lane lane, SyncContext context, boolean forLeaves) {
    this.forLeaves = forLeaves;
    this.crowd = inAByte(lane.neighbourTable.size() / (1 + hubs.leftBehindCount()));
    this.election = election;
    this.hubs = hubs;
    this.lane = lane;
    this.context = context;
    this.beganAt = context.timers.now();
    this.awakeAt = context.timers.now();
    this.predecessors = new HashSet<>(hubs.inReach());
  }

  private static int inAByte(int count) {
    return count <= 128 ? count : Math.min(255, 128 + (count - 128) / 4);
  }

  Office office() {
    if (hubs.isAsleep() || !election.isEligible()) return Office.SLEEPING_HUB;
    if (noticeEndsAt != Timers.NEVER) return Office.LEAVING_HUB;
    if (election.isPassing()) return Office.PASSING_HUB;
    return isSettled() ? Office.HUB : Office.NEW_HUB;
  }

  boolean hasOwnLeaves() {
    return objectedAt != Timers.LONG_AGO;
  }

  boolean hasPredecessors() {
    return !predecessors.isEmpty();
  }

  boolean isSettled() {
    return context.timers.since(beganAt) > SETTLED_MILLIS;
  }

  /** Whether it is so new that nobody depends on it yet. */
  boolean isFresh() {
    // It takes longer to hear of a rival on a full channel, or on Wi-Fi whose multicast is untried.
    return lane.isCongested() || lane.isHurried()
        ? !isSettled()
        : context.timers.since(beganAt) < 3L * lane.roundTripMillis() + 1_000;
  }

  void heardObjection() {
    if (noticeEndsAt == Timers.NEVER) return;
    noticeEndsAt = Timers.NEVER;
    objectedAt = context.timers.now();
    retryMillis = Math.min(RETRY_MAX_MILLIS, 2 * retryMillis);
  }

  /** Gives or withdraws notice as need be, and returns whether it is time to resign. */
  boolean isOver() {
    if (!context.canStore()) return true;
    // One that serves nobody gives way to the first hub that it meets.
    if (!lane.hasListeners()) beganAt = context.timers.now();
    if (office() == Office.SLEEPING_HUB) {
      noticeEndsAt = Timers.NEVER;
      boolean replaceable =
          !election.isEligible() || hubs.inReach().stream().anyMatch(this::ranksAbove);
      return replaceable && context.timers.since(awakeAt) > HANDOVER_MILLIS;
    }
    awakeAt = context.timers.now();
    if (isFresh() && !election.isFlapping() && hasLostToRival()) return true;
    if ((isFresh() && !lane.isHurried()) || election.isFlapping()) return false;
    Set<HubRecord> substitutes = substitutes();
    // Lost frames would pass for consent.

    if (substitutes.isEmpty()
        || (lane.isCongested() && hasOwnLeaves())
        || (lane.isBusy() && !isIdleInACrowd())
        || isRelayingRush()) {
      noticeEndsAt = Timers.NEVER;
    } else if (noticeEndsAt == Timers.NEVER && isTimeToTry(substitutes)) {
      substitutesTried = substitutes;
      noticeEndsAt = context.timers.now() + NOTICE_ROUND_TRIPS * lane.roundTripMillis() + 1_000;
    }
    return context.timers.now() >= noticeEndsAt;
  }

  /** A crowd's catch-up may last until its rush, which every hub that is left would repeat. */
  private boolean isIdleInACrowd() {
    return lane.isAmongStrangers() && !hasOwnLeaves() && !lane.isGivingCatchUp();
  }

  /** Leaves that lose their hub now would have to complete the parcels of one further away. */
  private boolean isRelayingRush() {
    return lane.rush.isHeavy() && !lane.isCongested() && !election.keepsSpares();
  }

  private boolean hasLostToRival() {
    Predicate<HubRecord> wins =
        hub ->
            !predecessors.contains(hub)
                && !hub.tookOfficeFor(hubs.ownLandmark())
                && election.believes(hub)
                && (hub.isEstablished() || !HubTable.isQuickCrowd(lane))
                && ranksAbove(hub);
    // One in a doorway may walk on, and would leave the room with no hub.
    Predicate<HubRecord> stays =
        hub ->
            lane.isHurried()
                || !election.keepsSpares()
                || !election.leadsFurther(hub)
                || isFeeder(hub);
    return (!forLeaves || hubs.inReach().stream().anyMatch(wins.and(stays)))
        && !election.fillsGap(wins.or(hub -> predecessors.contains(hub) && election.believes(hub)));
  }

  private boolean ranksAbove(HubRecord hub) {
    Office own = office();
    if (hub.office() != own)
      return hub.office() != Office.SLEEPING_HUB
          && (own == Office.SLEEPING_HUB || hub.office() != Office.PASSING_HUB);
    int lead = networksOf(hub) - election.networks().size();
    if (lead == 0 && own == Office.NEW_HUB) lead = hub.presence.crowd() - crowd;
    return lead == 0 ? Landmarks.outranks(hub.neighbour.device, context.self()) : lead > 0;
  }

  /** The hubs that could take over; none if this node's place between them needs it. */
  private Set<HubRecord> substitutes() {
    Set<HubRecord> substitutes = new HashSet<>(hubs.inReach());
    // A hub in a doorway has other rooms to serve on its one radio, and cannot also feed this one.
    boolean keepsItsRoom = election.keepsSpares() || !election.networks().isEmpty();
    substitutes.removeIf(
        hub -> !canTakeOver(hub) || (keepsItsRoom && election.leadsFurther(hub) && !isFeeder(hub)));
    Predicate<HubRecord> connects = hub -> canTakeOver(hub) || hub.office() == Office.PASSING_HUB;
    return substitutes.isEmpty() || election.fillsGap(connects) ? Set.of() : substitutes;
  }

  private boolean canTakeOver(HubRecord hub) {
    if (!hub.isProved() || !hub.isEstablished()) return false;
    return switch (hub.office()) {
      case HUB -> true;
      // Of two that could each leave the work to the other, one must stay.
      case LEAVING_HUB -> Landmarks.outranks(hub.neighbour.device, context.self());
      case NEW_HUB -> election.isPassing() || isFeeder(hub);
      default -> false;
    };
  }

  private boolean isTimeToTry(Set<HubRecord> substitutes) {
    long gap = substitutesTried.containsAll(substitutes) ? retryMillis : RETRY_MIN_MILLIS / 2;
    return context.timers.since(objectedAt) > gap;
  }

  /** Whether the hub brings events from a faster network that this node is not on. */
  private boolean isFeeder(HubRecord hub) {
    return networksOf(hub) > election.networks().size();
  }

  private static int networksOf(HubRecord hub) {
    List<Integer> landmarks = hub.presence.landmarks();
    return (int) landmarks.stream().filter(Landmarks::isNetwork).count();
  }
}
