package harbor.sync.lane;

import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;

/**
 * More talk on a broadcast lane than its hubs can repeat as it comes. Each hub then parcels all of
 * it unasked, so a listener has only to complete the parcels of the hubs that it relies on. To ask
 * for events by name, or to ask every hub in earshot, would fill the radios that it is waiting for.
 */
public final class Rush {
  public static final double EVENTS_PER_SECOND = 8;

  /** Time for the hubs to work off what has piled up. */
  public static final long WAKE_MILLIS = 20_000;

  private static final double BRISK_PER_SECOND = 0.3;
  private static final long AFTERMATH_MAX_MILLIS = 120_000;

  private final Lane lane;
  private final Timers timers;
  private final DecayingCounter talk;
  private final DecayingCounter burst;
  private long talkedAt = Timers.LONG_AGO;
  private long seenAt = Timers.LONG_AGO;
  private long heavyAt = Timers.LONG_AGO;
  private long suppliedAt = Timers.LONG_AGO;
  private List<Neighbour> suppliers = List.of();

  Rush(Lane lane, Timers timers) {
    this.lane = lane;
    this.timers = timers;
    this.talk = new DecayingCounter(timers, 5_000);
    this.burst = new DecayingCounter(timers, 1_000);
  }

  /** New talk has come over the lane, and its signature was good or awaits the roster. */
  public void noteTalk() {
    talkedAt = timers.now();
    talk.add(1);
    burst.add(1);
    if (isAtItsHeight()) seenAt = timers.now();
    if (isHeavy()) heavyAt = timers.now();
  }

  /** Whether no new talk has come lately. */
  public boolean isSilent() {
    return timers.since(talkedAt) > WAKE_MILLIS;
  }

  public boolean isBrisk() {
    return talk.perSecond() > BRISK_PER_SECOND;
  }

  public boolean isAtItsHeight() {
    return talk.perSecond() > EVENTS_PER_SECOND;
  }

  /** Whether the repairs and receipts of the talk alone take much of a hub's radio. */
  public boolean isHeavy() {
    return !lane.isHurried() && talk.perSecond() > 3 * EVENTS_PER_SECOND;
  }

  public boolean wasSeenWithin(long millis) {
    return timers.since(seenAt) <= millis;
  }

  public boolean wasHeavyWithin(long millis) {
    return timers.since(heavyAt) <= millis;
  }

  /** Whether a rush is beginning or on, or the parcels of a heavy one are still coming. */
  public boolean isBeingWorkedOff() {
    return burst.perSecond() > 2 * EVENTS_PER_SECOND
        || wasSeenWithin(WAKE_MILLIS)
        || (mayFillTheChannel() && timers.since(suppliedAt) < WAKE_MILLIS);
  }

  /** Whether this leaf's parent is parcelling a heavy rush, and has no air to list it as well. */
  public boolean isBringingAll() {
    return wasHeavyWithin(WAKE_MILLIS) && (isHeavy() || isSupplied());
  }

  /** Whether a heavy rush is beginning or being repaired, which takes all of a hub's radio. */
  public boolean fillsTheHubs() {
    return isSurging() || wasHeavyWithin(WAKE_MILLIS);
  }

  /** As {@link #isHeavy}, by the last second alone. */
  public boolean isSurging() {
    return !lane.isHurried() && burst.perSecond() > 3 * EVENTS_PER_SECOND;
  }

  public boolean mayFillTheChannel() {
    return wasHeavyWithin(AFTERMATH_MAX_MILLIS);
  }

  /**
   * Sets the hubs that this node cannot do without. A leaf has one, and those that it has left in a
   * rush.
   */
  public void relyOn(List<Neighbour> hubs) {
    // Each hub parcels a rush in its own order, so a leaf's new parent has sent some of it already.
    List<Neighbour> all = new ArrayList<>(hubs);
    if (!lane.isSpeaker() && wasHeavyWithin(WAKE_MILLIS))
      for (Neighbour former : suppliers)
        if (former.isParcellingRush() && !all.contains(former)) all.add(former);
    suppliers = all;
    if (wasSeenWithin(WAKE_MILLIS) && isSupplied()) suppliedAt = timers.now();
  }

  /** Whether this node should complete that sender's parcels of a rush. */
  public boolean isSuppliedBy(Neighbour sender) {
    return suppliers.contains(sender);
  }

  /**
   * Whether an event that the source has named will come unasked. Anyone can make up a parcel, so
   * this holds only after a rush of signed talk.
   */
  public boolean willBring(int hint, Neighbour source) {
    if (!wasSeenWithin(WAKE_MILLIS)) return false;
    if (!lane.isSpeaker()) return isSupplied();
    return source.isParcellingRush() && !lane.hintLog.wasAiredWithin(WAKE_MILLIS, hint);
  }

  /**
   * After a rush a leaf's parent has all of it, and is heard better than whoever named an event.
   */
  public Neighbour inPlaceOf(Neighbour source) {
    return lane.isSpeaker() || timers.since(suppliedAt) > WAKE_MILLIS ? source : supplierOr(source);
  }

  public Neighbour supplierOr(Neighbour other) {
    return suppliers.isEmpty() ? other : suppliers.get(0);
  }

  private boolean isSupplied() {
    for (Neighbour hub : suppliers) if (hub.isParcellingRush()) return true;
    return false;
  }
}
