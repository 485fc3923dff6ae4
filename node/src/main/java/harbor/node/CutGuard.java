package harbor.node;

import static harbor.node.CatchUpState.FRUITFUL_REFUSAL_MILLIS_MAX;

import harbor.node.time.Clock;
import harbor.node.time.Stopwatch;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.sync.Progress;

/** Makes a ban, a kick or a demotion wait while its cut could withdraw talk that the node lacks. */
final class CutGuard {
  private final CatchUpState state;
  private final Progress progress;
  private final Recovery recovery;
  private final Stopwatch cutsWait;

  CutGuard(CatchUpState state, Progress progress, Clock clock, Recovery recovery) {
    this.state = state;
    this.progress = progress;
    this.recovery = recovery;
    this.cutsWait = new Stopwatch(clock);
  }

  boolean holdsUp(Request request, History history) {
    // A ban from the whole venue keeps no talk, and a flood must not hold it up.
    boolean waitsForBacklog = state.hasBacklog() && !request.room().equals(EventId.VENUE);
    return mayCut(request, history)
        && (waitsForBacklog || state.awaitsHome() || mayWithdrawWhatItShowed());
  }

  void timeTheWait() {
    cutsWait.runIf(state.storeAge() == StoreAge.UNKNOWN && state.getsEarlierEvents());
  }

  void overslept() {
    cutsWait.skip();
  }

  /** Whether it would be refused for a comparison with the home server that may be about to end. */
  boolean awaitsAnswerOfHome(Request request, History history) {
    return progress.homeLag().hearsHome() && state.awaitsHome() && mayCut(request, history);
  }

  /** A promotion withdraws nothing, unless it is built on levels that a lost disk has set back. */
  private boolean mayCut(Request request, History history) {
    Action action = request.action();
    if (action instanceof Action.SetPower set)
      return state.hasLostDisk() || history.wouldDemote(request.room(), set.levels());
    if (action instanceof Action.SetJoinRule set)
      return state.hasLostDisk() || set.rule() == JoinRule.INVITE;
    return action instanceof Action.Ban
        || action instanceof Action.Kick
        || action instanceof Action.Retire;
  }

  /**
   * A cut withdraws whatever the node lacks. After a known loss, any neighbour's word that it lacks
   * something makes it wait. If the store only may be an old copy, a liar must not hold up a
   * moderator: it waits only while events from before its start keep coming.
   */
  private boolean mayWithdrawWhatItShowed() {
    if (state.hasWaitedAloneLongEnough()) return false;
    if (state.hasLostDisk())
      return state.isUnsure() || (recovery.isUnderway() && state.isUnproved());
    return switch (state.storeAge()) {
      case UNKNOWN -> state.getsEarlierEvents() && cutsWait.millis() < FRUITFUL_REFUSAL_MILLIS_MAX;
      case NEW -> state.getsEarlierEvents();
      case OLD -> state.getsEarlierEvents() || state.awaitsCompany();
    };
  }
}
