package harbor.node.recovery;

import static harbor.node.recovery.CatchUpState.FRUITFUL_REFUSAL_MILLIS_MAX;
import static harbor.node.recovery.CatchUpState.REFUSAL_MILLIS_MAX;

import harbor.node.time.Clock;
import harbor.node.time.Stopwatch;
import harbor.node.time.Timekeeper;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.sync.Sync;
import java.util.HashSet;
import java.util.Set;

/**
 * Makes an author wait while her event could fork her device's chain, or get a wrong time.
 *
 * <p>Every wait ends. A fork is harmless as long as it is ordered last, and the {@link Timekeeper}
 * sees to that without anybody's help. So the reasons to refuse a message, true or false, share one
 * allowance of time, which nothing renews. The node's own device has one, and its guests another.
 * After that a guest waits only on a server's word that this node lacks some of her events.
 */
public final class ForkGuard {
  private record Chain(DeviceId device, EventId room) {}

  private final CatchUpState state;
  private final Sync sync;
  private final DeviceId self;
  private final Recovery recovery;
  private final Timekeeper time;
  private final ClockInquiry inquiry;
  private final Stopwatch ownWait;
  private final Stopwatch guestsWait;
  private final Set<Chain> signedIn = new HashSet<>();

  /** Those of them that it continued when it had no doubt, and so cannot fork any more. */
  private final Set<Chain> continued = new HashSet<>();

  /** Hosted devices whose keys were made in this run: all that they have signed is here. */
  private final Set<DeviceId> newborn = new HashSet<>();

  public ForkGuard(
      CatchUpState state,
      Sync sync,
      DeviceId self,
      Clock clock,
      Recovery recovery,
      Timekeeper time,
      ClockInquiry inquiry) {
    this.state = state;
    this.sync = sync;
    this.self = self;
    this.recovery = recovery;
    this.time = time;
    this.inquiry = inquiry;
    this.ownWait = new Stopwatch(clock);
    this.guestsWait = new Stopwatch(clock);
  }

  public boolean holdsUp(DeviceId author, EventId room) {
    boolean awaitsClock =
        inquiry.awaitsClockOf(room) && !signedIn.contains(new Chain(author, room));
    return author.equals(self)
        ? mayRefuseOwn() && (awaitsClock || doubtsOwnChainIn(room))
        : mayRefuseGuests() && (awaitsClock || mustWait(author, room));
  }

  /** Whether it is a guest's device that may have signed in that room before this run. */
  public boolean canFork(DeviceId device, EventId room) {
    return !device.equals(self)
        && !newborn.contains(device)
        && !signedIn.contains(new Chain(device, room));
  }

  public void overslept() {
    ownWait.skip();
    guestsWait.skip();
  }

  /** They are timed whether or not anyone asks, so that nobody who comes late waits anew. */
  public void timeTheWaits() {
    if (state.hasBeenLevel() || !mayRefuseOwn()) recovery.forgetRestore();
    boolean awaitsClock = inquiry.awaitsAnyClock();
    ownWait.runIf(mayRefuseOwn() && (awaitsClock || doubtsOwnChains()));
    guestsWait.runIf(
        mayRefuseGuests() && (awaitsClock || state.doubtsHostedChains() || doubtsTime()));
  }

  public void born(DeviceId hosted) {
    newborn.add(hosted);
  }

  /** For when the event is committed: one that was refused proves nothing about its chain. */
  public void signed(DeviceId device, EventId room) {
    signedIn.add(new Chain(device, room));
    if (device.equals(self)) recovery.signedIn(room);
    if (state.hasBeenLevel() && !state.doubtsHostedChains()) continued.add(new Chain(device, room));
  }

  private boolean mayRefuseOwn() {
    boolean fruitful = state.regainsOwnEvents();
    return ownWait.millis() < (fruitful ? FRUITFUL_REFUSAL_MILLIS_MAX : REFUSAL_MILLIS_MAX);
  }

  private boolean mayRefuseGuests() {
    return guestsWait.millis()
        < (state.regainsHistory() ? FRUITFUL_REFUSAL_MILLIS_MAX : REFUSAL_MILLIS_MAX);
  }

  private boolean doubtsOwnChains() {
    return recovery.isRestored() || state.lacksOwnEvents() || mayLackOwnEvents();
  }

  /** Once it has signed in a room, only a known event of its own is worth another wait there. */
  private boolean doubtsOwnChainIn(EventId room) {
    return recovery.hasSignedIn(room) ? state.lacksOwnEvents() : doubtsOwnChains();
  }

  /** Until neighbours have said which are its latest, any gap may be an own event. */
  private boolean mayLackOwnEvents() {
    return recovery.sawGaps() && state.isUnproved() && !sync.recall().isComplete();
  }

  /**
   * One event by a fast clock puts its room ahead for good, so a second opinion is worth a wait.
   */
  private boolean doubtsTime() {
    return guestsWait.millis() < REFUSAL_MILLIS_MAX && time.isContradicted();
  }

  private boolean mustWait(DeviceId hosted, EventId room) {
    return (doubtsTime() && !signedIn.contains(new Chain(hosted, room)))
        || mayLackEventsOf(hosted, room);
  }

  private boolean mayLackEventsOf(DeviceId hosted, EventId room) {
    if (!state.doubtsHostedChains() || continued.contains(new Chain(hosted, room))) return false;
    // The longer wait is only against a fork, and these have made theirs or can make none.
    if (!canFork(hosted, room) && guestsWait.millis() >= REFUSAL_MILLIS_MAX) return false;
    // A new device waits only for its user's earlier talk, if that can come, or for the time.
    if (newborn.contains(hosted))
      return recovery.isRestored() || (recovery.isUnderway() && sync.canFetch());
    // Only a chain's first event can fork it.
    return recovery.isUnderway()
        || !state.hasBeenLevel()
        || !signedIn.contains(new Chain(hosted, room));
  }
}
