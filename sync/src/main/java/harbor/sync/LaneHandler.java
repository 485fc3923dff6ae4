package harbor.sync;

import harbor.room.event.Event;
import harbor.sync.custody.Custodian;
import harbor.sync.fetch.FetchServer;
import harbor.sync.fetch.Fetcher;
import harbor.sync.fetch.RepairReceiver;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.reconcile.AntiEntropy;
import harbor.sync.time.Timers;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** All that this node does on one lane. What differs between broadcast and unicast is left open. */
abstract class LaneHandler {
  private static final int CATCH_UP_EVENTS = 50;

  private static final long MUTE_MAX_MILLIS = 60_000;

  final Lane lane;
  final FetchServer fetchServer;

  final RepairReceiver repairReceiver;
  private final Custodian custodian;
  private final AntiEntropy antiEntropy;
  private final Timers timers;
  private long summarisedAt;

  LaneHandler(
      Lane lane,
      SyncContext context,
      Fetcher fetcher,
      Custodian custodian,
      AntiEntropy antiEntropy) {
    this.lane = lane;
    this.fetchServer = new FetchServer(lane, context);

    this.repairReceiver = fetcher.listenTo(lane);
    this.custodian = custodian;
    this.antiEntropy = antiEntropy;
    this.timers = context.timers;
    this.summarisedAt = timers.now();
  }

  /** Every item heard on the lane, for whatever the way of relaying learns from it. */
  abstract void observe(Item item, Neighbour from);

  /** Whether what is addressed to nobody is addressed to this node. */
  abstract boolean isResponsible();

  /** How long an event that is known to be missing may be expected to come unasked. */
  abstract long patienceMillis();

  abstract @Nullable Neighbour hub();

  /** Whether the other end is working through a backlog for this node, unasked. */
  boolean isBringingBacklog() {
    return false;
  }

  void answer(Item.Want want, Neighbour asker) {
    fetchServer.take(want, asker);
  }

  /** Whether the lane is the way between this node's tree and another network's. */
  boolean isCrossing() {
    return false;
  }

  /** Any hub in reach, other than this node. */
  @Nullable Neighbour anotherHub() {
    return null;
  }

  /** Whether this node neither listens nor speaks on the lane for now. */
  boolean isIgnored() {
    return false;
  }

  /** Whether a long catch-up would be quicker over the connections of the same radio. */
  boolean leavesCatchUpToConnections() {
    return false;
  }

  /** Whether the lane is only kept ready, and nothing need be said on it. */
  boolean isIdle() {
    return false;
  }

  /** Whether the neighbour is heard so badly that it is not worth asking for what it names. */
  boolean isFaint(Neighbour neighbour) {
    return false;
  }

  /** Whether the neighbour is a hub that this node leaves its own hub to compare with. */
  boolean isOthersHub(Neighbour neighbour) {
    return false;
  }

  /** Whether a difference that this summary shows is one to look into. */
  boolean heeds(Item.Summary summary) {
    return true;
  }

  /** Whether the other end is this node's way to a well. */
  boolean isFeeder() {
    return false;
  }

  /** Whether this node is behind on purpose, so that there is no backlog to look for. */
  boolean isFed() {
    return false;
  }

  /** Whether what an event refers to will come unasked, however long that takes. */
  boolean willBringPastOf(Event event) {
    return false;
  }

  /** An event came that was held already. */
  void heardAgain(Arrival arrival) {
    noteClaim(arrival);
  }

  final void noteClaim(Arrival arrival) {
    Neighbour from = arrival.from();
    if (from != null && arrival.claimed() && isResponsible())
      custodian.claimed(arrival.event().id().hint(), from);
  }

  /**
   * Nothing while catching up, or under overload: every listener would only point out what is
   * already on order.
   *
   * @param unsettledMillis how far back events are still being repaired, if that is known
   */
  final Optional<Item.Summary> summary(long unsettledMillis) {
    if (lane.isBroadcast() && !lane.isSpeaker() && (lane.isBusy() || lane.isGathering()))
      return Optional.empty();
    if ((isCatchingUp()
            || fetchServer.isSendingCatchUp()
            || (lane.isBroadcast() && lane.isBusy())
            || lane.isCongested())
        && timers.since(summarisedAt) < MUTE_MAX_MILLIS) return Optional.empty();
    summarisedAt = timers.now();
    return Optional.of(antiEntropy.summary(lane, unsettledMillis));
  }

  /** Only while much is really flowing: a trickle must not keep a node from being told the rest. */
  final boolean isCatchingUp() {
    return antiEntropy.backlogCount() > CATCH_UP_EVENTS && (lane.isBusy() || !lane.isBroadcast());
  }
}
