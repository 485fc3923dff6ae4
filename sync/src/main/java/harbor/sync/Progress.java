package harbor.sync;

import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.sync.fetch.Fetcher;
import harbor.sync.held.HeldSet;
import harbor.sync.lane.Neighbour;
import harbor.sync.parcel.FecReceiver;
import harbor.sync.pull.Pull;
import harbor.sync.reconcile.AntiEntropy;
import harbor.sync.reconcile.HomeLag;
import harbor.sync.reconcile.ReconciliationPolicy;
import harbor.sync.reconcile.Tally;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** How far a node is behind its neighbours, as far as its {@link Sync} knows. */
public final class Progress {
  private final HeldSet held;
  private final Fetcher fetcher;
  private final FecReceiver fecReceiver;
  private final AntiEntropy antiEntropy;
  private final Pull pull;
  private final ReconciliationPolicy reconciliationPolicy;
  private final NeighbourCounter neighbourCounter;

  Progress(
      HeldSet held,
      EventReceiver eventReceiver,
      ReconciliationPolicy reconciliationPolicy,
      NeighbourCounter neighbourCounter) {
    this.held = held;
    this.fetcher = eventReceiver.fetcher;
    this.fecReceiver = eventReceiver.fecReceiver;
    this.antiEntropy = eventReceiver.antiEntropy;
    this.pull = eventReceiver.pull;
    this.reconciliationPolicy = reconciliationPolicy;
    this.neighbourCounter = neighbourCounter;
  }

  /** Whether others are known to hold older events that this node lacks. */
  public boolean isBehind() {
    return wantsBacklog() || antiEntropy.isBehind() || pull.isBehind();
  }

  /** Whether it {@link #isBehind} by something more than a count that the pull remembers. */
  public boolean isFetching() {
    return wantsBacklog() || antiEntropy.isBehind() || (pull.isBehind() && pull.hasOrders());
  }

  /** Whether shares of a parcel have come, whose events cannot be read until it is whole. */
  public boolean isCompletingAParcel() {
    return fecReceiver.hasOpenParcel();
  }

  /** Whether others have lately spoken of events that it lacks, even if it cannot get them now. */
  public boolean knowsOfGaps() {
    return antiEntropy.knowsOfGaps() || pull.isBehind();
  }

  /** Whether a sanction waits for its past, or the node is asking again for a few lost events. */
  public boolean hasUnmetWants() {
    return pull.hasWaitingSanctions() || (neighbourCounter.hasAnyone() && pull.hasUnmetWants());
  }

  /** When others last spoke of them, if it {@link #knowsOfGaps}. */
  public OptionalLong gapsSpokenOfAt() {
    return later(pull.gapsSpokenOfAt(), antiEntropy.gapsSpokenOfAt());
  }

  /** The owner has proof that it holds all that these did then, whatever they had said before. */
  public void forgetGaps(Predicate<DeviceId> speakers, long untilMillis) {
    antiEntropy.forgetGaps(speakers, untilMillis);
  }

  /** That server's log has shown that this node holds all that it did then. */
  public void noteLevelWith(Neighbour server, long asOfMillis) {
    antiEntropy.noteLevelWith(server, asOfMillis);
  }

  /** While a stream stands by, no event is pushed or named on it, and no store is swept. */
  public void setStandby(Neighbour server, boolean isStandby) {
    antiEntropy.setStandby(server, isStandby);
  }

  /** See {@link ReconciliationPolicy#isPartial}. */
  public boolean isPartial() {
    return reconciliationPolicy.isPartial();
  }

  /** At any time since the start. */
  public boolean hasBeenPartial() {
    return pull.hasBeenPartial();
  }

  public boolean hasCompared() {
    return comparisonCount() > 0;
  }

  /** How often it has compared a neighbour's holdings with its own, in whole or in part. */
  public long comparisonCount() {
    return antiEntropy.comparisonCount();
  }

  /** Whether it has found a difference, and is still mending it. */
  public boolean isInquiring() {
    return antiEntropy.isComparing();
  }

  /** Whether it has been proved, since the start, to hold all that its neighbours do. */
  public boolean isLevel() {
    return antiEntropy.isLevel() && !isPullUnproved();
  }

  /** Whether a keeper of the room has vouched for it since the start. */
  public boolean hasProved(EventId room) {
    return pull.wasVouchedFor(room.hint());
  }

  public HomeLag homeLag() {
    return antiEntropy.homeLag();
  }

  /** Whether it has met someone, and that proof is still being gathered. */
  public boolean isTakingStock() {
    return antiEntropy.isTakingStock() || (isPullUnproved() && neighbourCounter.hasAnyone());
  }

  /** How many older events others are known to hold and this node lacks. There may be more. */
  public int missingCount() {
    return Math.max(pull.missingCount(), antiEntropy.missingCount());
  }

  public int missingCount(Tally tally, long atMillis) {
    return tally.missingCount(held, atMillis);
  }

  /** See {@link Tally#isHeld}. */
  public boolean holds(Tally tally, long atMillis) {
    return tally.isHeld(held, atMillis);
  }

  private boolean wantsBacklog() {
    return fetcher.wantsBacklogBesides(Neighbour::isLevelByLog);
  }

  private boolean isPullUnproved() {
    return pull.isUnproved() && reconciliationPolicy.isPartial();
  }

  private static OptionalLong later(OptionalLong one, OptionalLong other) {
    return one.orElse(Long.MIN_VALUE) >= other.orElse(Long.MIN_VALUE) ? one : other;
  }
}
