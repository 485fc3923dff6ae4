package harbor.sync.relay;

import harbor.sync.frame.Item;
import harbor.sync.frame.Item.Office;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Power;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.function.Predicate;

/**
 * When a leaf becomes a hub: if it reaches things that are not connected, if it hears neighbours
 * that have no hub, or, as a last resort, if it has none itself. Many are in the same position at
 * once, so each waits a random time, which is shorter for the better placed.
 */
final class Candidacy {
  private static final long NEWCOMER_MILLIS = 60_000;

  /** A walker waits longer for each hub that it has left behind, up to so many. */
  private static final int LEFT_BEHIND_MAX = 3;

  /** Time for the neighbours that have a hub to bid first. */
  private static final int CALLS_BEFORE_BIDDING = 6;

  /** Time to hear a beacon, for a phone whose screen has just come on. */
  static final long LISTEN_MILLIS = 5_000;

  private final Election election;
  private final HubTable hubs;
  private final Lane lane;
  private final SyncContext context;
  private final UncoveredNeighbours uncoveredNeighbours;
  private final Bidding bidding;
  private final Timers.Alarm volunteer;
  private final Timers.Alarm solicit;
  private final Timers.Alarm greet;
  private final Timers.Alarm object;

  /** How often it has said that it hears no hub. */
  private int solicitations;

  private long leftToFeederAt = Timers.LONG_AGO;
  private int objectsTo;
  private long objectedAt = Timers.LONG_AGO;

  Candidacy(Election election, HubTable hubs, Lane lane, SyncContext context) {
    this.election = election;
    this.hubs = hubs;
    this.lane = lane;
    this.context = context;
    this.uncoveredNeighbours = new UncoveredNeighbours(lane, context.timers);
    this.bidding = new Bidding(election, hubs, lane, context, this::reluctance);
    this.volunteer = context.timers.alarm(this::volunteer);
    this.solicit = context.timers.alarm(this::solicit);
    this.greet = context.timers.alarm(election::announce);
    this.object = context.timers.alarm(this::object);
  }

  void heard(Item.Presence presence, Neighbour from, boolean isNewHub) {
    if (isNewHub) {
      uncoveredNeighbours.clear();
      HubRecord hub = hubs.of(from);
      if (hub != null && election.believes(hub)) bidding.heardNewHub();
      leftToFeederAt = Timers.LONG_AGO;
      greet.cancel();
    }
    if (presence.office() == Office.BIDDER) {
      bidding.heard(presence, from);
      if (bidding.isRequired() && shouldVolunteer()) volunteer.within(bidding.turnMillis() / 2);
    } else if (presence.office() == Office.ORPHAN) {
      bidding.heardOrphan();
      // One that is on a faster network is a better hub than any neighbour, and Wi-Fi reaches all.
      if (presence.landmarks().stream().anyMatch(Landmarks::isNetwork))
        leftToFeederAt = context.timers.now();
      if (!lane.isHurried()) uncoveredNeighbours.add(from, false);
    } else if (isForeign(presence)) {
      uncoveredNeighbours.add(from, true);
      // It cannot know of this node's partition, or be heard again soon, unless it is answered.
      if (!greet.isSet())
        greet.after(Math.max(2L * lane.roundTripMillis(), 2_000) + lane.turnMillis());
    } else {
      uncoveredNeighbours.remove(from);
    }
    if (presence.office() == Office.OBJECTOR && presence.landmarks().contains(objectsTo)) {
      objectedAt = context.timers.now();
      object.cancel();
    }
  }

  void review() {
    if (!election.lacksHub()) {
      if (solicitations > 1 && uncoveredNeighbours.count() == 0) retract();
      putOff();
    } else if (!solicit.isSet() && election.isEligible())
      solicit.after(Math.max(0, LISTEN_MILLIS - election.listenedMillis()) + lane.turnMillis() / 2);
    if (!shouldVolunteer()) volunteer.cancel();
    else if (!volunteer.isSet()) volunteer.after(volunteerMillis());
    if (!object.isSet() && neededLeaver() != 0)
      object.after(lane.roundTripMillis() * 3L / 4 + lane.turnMillis() / 2);
  }

  boolean isSoliciting() {
    return solicitations > 0;
  }

  /** Whether only hubs that have not proved themselves keep this node from taking office. */
  boolean restsOnTrust() {
    return hubs.alive().stream().anyMatch(hub -> !hub.isProved())
        && (isOrphan(HubRecord::isProved) || election.fillsGap(HubRecord::isProved));
  }

  /** One who hears nobody has nobody to serve, and as a hub would only upset those who hear it. */
  void putOff() {
    solicit.cancel();
    solicitations = 0;
  }

  void cancel() {
    putOff();
    volunteer.cancel();
    object.cancel();
    greet.cancel();
    uncoveredNeighbours.clear();
  }

  /** Neighbours who heard it ask twice are about to take office for it, and each must hear this. */
  private void retract() {
    election.announce();
    for (int i = 1; i < Beacon.COPIES; i++)
      context.timers.alarm(election::announce).after(i * (lane.roundTripMillis() / 2L + 1));
  }

  /** Where little is said, a second hub costs more than the talk, so a retraction is waited for. */
  private double quietRoundTrips() {
    return lane.isQuietCrowd() ? 1.5 : 0;
  }

  /**
   * One Wi-Fi reaches everyone. Hubs there that do not name each other have most likely lost
   * beacons in a rush or a fresh election, and further hubs would lose more.
   */
  private boolean isGapDoubtful() {
    if (election.isDense() || election.isInOneRush()) return true;
    return lane.isHurried()
        && election.networks().isEmpty()
        && (lane.isCongested()
            || hubs.inReach().stream().anyMatch(hub -> hub.office() != Office.HUB));
  }

  private boolean isOrphan(Predicate<HubRecord> counts) {
    return hubs.inReach().stream().noneMatch(counts);
  }

  private boolean hasCalledInVain() {
    return solicitations >= (lane.rush.isSilent() ? CALLS_BEFORE_BIDDING : 3)
        && bidding.isRequired();
  }

  private boolean shouldVolunteer() {
    if (bidding.isRequired() && bidding.awaitsNewHub()) return false;
    if (election.isEligible() && hasCalledInVain()) return true;
    return election.isEligible()
        && !hubs.isDeaf()
        && !hubs.isAsleep()
        && !isOrphan(election::believes)
        && ((isNeededByLeaves() && !lane.isCongested())
            || (election.fillsGap(election::believes) && !isGapDoubtful()));
  }

  private boolean isNeededByLeaves() {
    if (context.timers.since(leftToFeederAt) < 6L * lane.roundTripMillis()) return false;
    return uncoveredNeighbours.needHub() || dependsOnAWalker();
  }

  /**
   * Its room's only hub has only just come to a doorway. It may walk on, and would be missed late.
   */
  private boolean dependsOnAWalker() {
    List<HubRecord> inReach = hubs.inReach();
    return election.keepsSpares()
        && !lane.isHurried()
        && inReach.size() == 1
        && inReach.get(0).office() != Office.HUB
        && election.leadsFurther(inReach.get(0));
  }

  /**
   * A hub that has only lost a frame or two has put that right within a round trip. Whoever would
   * serve the most goes first. A small crowd has few candidates, who need not spread out much.
   */
  private long volunteerMillis() {
    if (bidding.isRequired()) return lane.roundTripMillis() / 2 + bidding.turnMillis();
    int served = uncoveredNeighbours.count() + 2 * Math.max(0, election.landmarks().size() - 2);
    boolean few = election.keepsSpares();
    double roundTrips = (few ? 0.25 : 0.5) + 0.75 / (1 + served / 3.0);
    if (uncoveredNeighbours.count() == 1) roundTrips += quietRoundTrips();
    double turn = (few ? 0.35 : 0.7) * lane.turnMillis();
    return (long) (roundTrips * lane.roundTripMillis() + turn) + reluctanceMillis();
  }

  private void volunteer() {
    if (!shouldVolunteer() || lane.holdsBack(volunteer)) return;
    if (!bidding.isRequired() || bidding.isWon())
      election.takeOffice(isNeededByLeaves() || hasCalledInVain());
    else if (hasCalledInVain() && bidding.isLost()) solicitations = 1;
    else volunteer.after(lane.roundTripMillis() / 8 + 1);
  }

  /**
   * It asks twice before it stands. A run of losses must not be taken for its hub's death, and a
   * neighbour that has a hub would make a better one. On a full channel it waits for its slot,
   * since no candidate would be heard before all had stood.
   */
  private void solicit() {
    if (!election.lacksHub() || !election.isEligible() || lane.holdsBack(solicit)) return;
    if (++solicitations > 2 && !bidding.isRequired()) {
      election.takeOffice(true);
      return;
    }
    election.announce();
    long answerMillis = lane.roundTripMillis() * 5L / 4;
    if (solicitations == 1 || bidding.isRequired()) solicit.after(answerMillis);
    else solicit.after(standMillis() + answerMillis);
  }

  private long standMillis() {
    if (!lane.hasCompany()) return lane.turnMillis() / 2 + reluctanceMillis();
    if (context.isServer && !lane.isHurried()) return reluctanceMillis();
    // The best placed go first, and so does a neighbour who has a hub, if there is one.
    double others = (election.networks().isEmpty() ? 1 : 0) + quietRoundTrips();
    return (long) (others * lane.roundTripMillis()) + lane.turnMillis() + reluctanceMillis();
  }

  /**
   * In round trips. Mains power comes first, and one that started with nothing would be the worst
   * of hubs.
   */
  private double reluctance() {
    double roundTrips = context.power() == Power.MAINS ? -0.5 : 0;
    if (election.isPassing() && !election.keepsSpares()) roundTrips += 1;
    roundTrips += 0.5 * Math.min(LEFT_BEHIND_MAX, hubs.leftBehindCount());
    if (!context.power().listens()) roundTrips += 2;
    if (context.startedEmpty && context.timers.since(context.startedAt) < NEWCOMER_MILLIS)
      roundTrips += 4;
    if (hubs.isAsleep()) roundTrips += 10;
    return roundTrips;
  }

  private long reluctanceMillis() {
    return (long) (reluctance() * lane.roundTripMillis());
  }

  private boolean isForeign(Item.Presence presence) {
    if ((presence.office() != Office.LEAF && presence.office() != Office.DISTANT_LEAF)
        || presence.isFull()
        || hubs.parent() == null
        || presence.partition().equals(Item.Partition.NONE)
        || presence.partition().name() == election.partition().name()) return false;
    for (HubRecord hub : hubs.alive()) {
      for (int landmark : presence.landmarks())
        if (!Landmarks.isNetwork(landmark) && (hub.landmark == landmark || hub.names(landmark)))
          return false;
    }
    return true;
  }

  /** The hub that has given notice, and that this node cannot do without; or 0. */
  private int neededLeaver() {
    if (hubs.isDeaf() || hubs.isAsleep()) return 0;
    if (context.timers.since(objectedAt) < lane.roundTripMillis() * 5L / 4) return 0;
    HubRecord needed = null;
    List<HubRecord> inReach = hubs.inReach();
    for (HubRecord hub : inReach) {
      if (hub.office() == Office.LEAVING_HUB) {
        if (needed == null || Landmarks.outranks(hub.neighbour.device, needed.neighbour.device))
          needed = hub;
      } else if (hub.office() != Office.PASSING_HUB && election.believes(hub)) {
        return 0;
      }
    }
    objectsTo = needed == null ? 0 : needed.landmark;
    return objectsTo;
  }

  private void object() {
    if (neededLeaver() == 0) return;
    objectedAt = context.timers.now();
    election.objectTo(objectsTo);
  }
}
