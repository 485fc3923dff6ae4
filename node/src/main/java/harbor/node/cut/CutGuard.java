package harbor.node.cut;

import static harbor.node.recovery.CatchUpState.FRUITFUL_REFUSAL_MILLIS_MAX;

import harbor.node.commit.Request;
import harbor.node.commit.StoredHistory;
import harbor.node.partial.Backfill;
import harbor.node.partial.WholeVenueNote;
import harbor.node.recovery.CatchUpState;
import harbor.node.recovery.Completeness;
import harbor.node.recovery.Recovery;
import harbor.node.recovery.Standing;
import harbor.node.recovery.StoreAge;
import harbor.node.time.Clock;
import harbor.node.time.Stopwatch;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.sync.Progress;
import harbor.sync.Sync;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The one guard of every act with a cut. A cut withdraws whatever its signer lacks, so none is
 * signed until the servers in reach have named their last events in its scope, and those are placed
 * here. See docs/cuts.md.
 */
public final class CutGuard {
  /** What has come and is not placed yet takes less than this, unless it is a flood. */
  private static final long BACKLOG_WAIT_MILLIS = 3_000;

  /** Why an act may not be signed now. */
  public enum Doubt {
    CATCHING_UP,
    /** The act spans rooms that this phone does not fetch, so waiting would not help. */
    OTHER_ROOMS
  }

  private final StoredHistory storage;
  private final Backfill backfill;
  private final Standing standing;
  private final CatchUpState state;
  private final Sync sync;
  private final Progress progress;
  private final Clock clock;
  private final Recovery recovery;
  private final TipPoll poll;
  private final BlindCuts blindCuts;
  private final WholeVenueNote wholeVenue;
  private final Stopwatch cutsWait;
  private final Map<CutScope, CutProof> proofs = new HashMap<>();

  public CutGuard(
      StoredHistory storage,
      Backfill backfill,
      Standing standing,
      Sync sync,
      Clock clock,
      Recovery recovery,
      TipPoll poll) {
    this.storage = storage;
    this.backfill = backfill;
    this.standing = standing;
    this.state = standing.state;
    this.sync = sync;
    this.progress = sync.progress();
    this.clock = clock;
    this.recovery = recovery;
    this.poll = poll;
    this.wholeVenue = new WholeVenueNote(storage, progress);
    this.cutsWait = new Stopwatch(clock);
    this.blindCuts = new BlindCuts(clock, backfill::want);
    backfill.tellProofsTo(blindCuts);
    if (!storage.isHost) blindCuts.load(storage);
  }

  /**
   * Seeks the proof for a request that was made at that time. Returns whether it is worth waiting a
   * moment for.
   */
  public boolean awaitsProof(Request request, long sinceMillis) {
    CutScope scope = scopeOf(request);
    if (scope == null && !mayUndoWhatWasLost(request)) return false;
    boolean awaitsHome = progress.homeLag().hearsHome() && standing.completeness().awaitsHome();
    if (scope == null || !scope.isOpenTo(request.author().user(), history())) return awaitsHome;
    CutProof proof = proofOf(scope);
    proof.seek(sinceMillis);
    return lacksRoom(scope, proof.best()) || !proof.isFresh() || awaitsHome || awaitsBacklog(scope);
  }

  /** Null if the request may be signed now. Its proof is then spent. */
  public @Nullable Doubt doubtAbout(Request request) {
    CutScope scope = scopeOf(request);
    if (scope == null && !mayUndoWhatWasLost(request)) return null;
    Completeness own = standing.completeness();
    if (own.isTakingIn()) return Doubt.CATCHING_UP;
    boolean isCutOff =
        scope != null && !scope.isFinal() && own.awaitsHome() && state.isHomeBeyondASplit();
    if (awaitsBacklog(scope) || (own.awaitsHome() && !isCutOff)) return Doubt.CATCHING_UP;
    if (mayWithdrawWhatItShowed() && !(isCutOff && storage.isHost && !state.hasSomebodyToAsk()))
      return Doubt.CATCHING_UP;
    // The rules refuse whoever it is not open to.
    if (scope == null || !scope.isOpenTo(request.author().user(), history())) return null;
    if (scope.isFinal() && own.isRecovering()) return Doubt.CATCHING_UP;

    CutProof proof = proofOf(scope);
    TipPoll.Round round = proof.best();
    boolean hasEveryRoom = wholeVenue.holdsEveryRoom() && history().windows().isEmpty();
    if (scope.spansVenue() && !hasEveryRoom && (round == null || !round.isVouchedFor()))
      return own.isBehind() || proof.isAsking() ? Doubt.CATCHING_UP : Doubt.OTHER_ROOMS;
    if (lacksRoom(scope, round)
        || (round == null && !proof.hasWaitedLongEnough(storage.isHost, state.progressAt())))
      return Doubt.CATCHING_UP;
    proofs.remove(scope);
    blindCuts.spend(scope);
    return null;
  }

  /** Seeks the servers' word on its device's own events in its room. Returns whether it is due. */
  public boolean awaitsWordOnAuthor(Request request, long sinceMillis) {
    if (!mayLackOwnGuestsEvents()) return false;
    CutProof proof = proofOfAuthor(request);
    proof.seek(sinceMillis);
    return proof.best() == null;
  }

  /**
   * Whether a server has said that it holds later events of its device in its room. After a known
   * loss, it is enough that one has yet to answer.
   */
  public boolean lacksEventsOfAuthor(Request request) {
    if (!mayLackOwnGuestsEvents()) return false;
    CutProof proof = proofOfAuthor(request);
    return proof.best() == null && (hasLostEvents() || proof.hasShownLack());
  }

  /** A disk that is rolled back as a whole leaves no sign, so any start is in doubt. */
  private boolean mayLackOwnGuestsEvents() {
    if (!standing.completeness().awaitsHome() && state.serversAhead().isEmpty()) return false;
    boolean hasAServerToAsk = progress.homeLag().hearsHome() || sync.outlook().hasGateway();
    boolean isInDoubt = storage.isHome ? state.doubtsHostedChains() : !state.wasLevelWithHome();
    return hasLostEvents() || (isInDoubt && hasAServerToAsk);
  }

  private boolean hasLostEvents() {
    return state.knowsOfLoss() || standing.completeness().isRecovering();
  }

  private CutProof proofOfAuthor(Request request) {
    return proofOf(CutScope.ofDevice(request.author().id(), request.room()));
  }

  /**
   * Whether talk must wait for a request that its author made before. Whom an act shuts out must
   * not read what follows it, but in a public room anybody can.
   */
  public boolean mustFollow(Request talk, Request earlier) {
    if (!earlier.room().equals(talk.room()) && !earlier.room().equals(EventId.VENUE)) return false;
    CutScope scope = CutScope.of(earlier, history());
    Room room = history().room(talk.room());
    return scope == null
        || scope.extent() == CutScope.Extent.STATE
        || room == null
        || room.joinRule() != JoinRule.PUBLIC;
  }

  public void timeTheWait() {
    cutsWait.runIf(state.storeAge() == StoreAge.UNKNOWN && state.getsEarlierEvents());
  }

  public void overslept() {
    cutsWait.skip();
    proofs.clear();
  }

  public void write() {
    wholeVenue.write();
    if (!storage.isHost) blindCuts.write(storage);
  }

  /** Nobody can have anything of a room that is being created. */
  private @Nullable CutScope scopeOf(Request request) {
    CutScope scope = CutScope.of(request, history());
    if (scope == null) return null;
    EventId room = request.room();
    return storage.group().placed.stream().anyMatch(each -> each.id().equals(room)) ? null : scope;
  }

  private CutProof proofOf(CutScope scope) {
    proofs.values().removeIf(CutProof::isAbandoned);
    return proofs.computeIfAbsent(scope, same -> new CutProof(scope, poll, clock));
  }

  private boolean lacksRoom(CutScope scope, TipPoll.@Nullable Round round) {
    if (scope.spansVenue()) return false;
    if (!backfill.hasGap(scope.room()) && wholeVenue.holdsEveryRoom()) return false;
    // It has waited its quarter of an hour already, and there is nobody to ask.
    if (state.hasGivenUpOnHome() && !sync.hasNeighbours() && !scope.spansRoom()) return false;
    boolean mayLearnMore = sync.hasNeighbours() && (round == null || !round.isVouchedFor());
    boolean isOwn =
        !state.hasLostDisk()
            && state.storeAge() != StoreAge.OLD
            && storage.own(scope.room()) != null;
    return blindCuts.isBlind(
        scope, storage, new BlindCuts.Outlook(isOwn, mayLearnMore, progress.isFetching()));
  }

  /** A flood must not hold up its author's ban from the venue, which keeps only acts. */
  private boolean awaitsBacklog(@Nullable CutScope scope) {
    if (!state.hasBacklog()) return false;
    return scope == null
        || scope.extent() != CutScope.Extent.ACTS
        || state.backlogMillis() < BACKLOG_WAIT_MILLIS;
  }

  /** A promotion withdraws nothing, unless it is built on levels that a lost disk has set back. */
  private boolean mayUndoWhatWasLost(Request request) {
    Action action = request.action();
    return state.hasLostDisk()
        && (action instanceof Action.SetPower || action instanceof Action.SetJoinRule);
  }

  /**
   * What a disk has lost may be with phones alone. With a lost or plainly old store, any
   * neighbour's word that it lacks something makes it wait. If the store only may be an old copy, a
   * liar must not hold up a moderator: it waits only while events from before its start keep
   * coming.
   */
  private boolean mayWithdrawWhatItShowed() {
    if (state.hasWaitedAloneLongEnough()) return false;
    if (state.hasLostDisk())
      return state.isUnsure() || (recovery.isUnderway() && state.isUnproved());
    return switch (state.storeAge()) {
      case UNKNOWN -> state.getsEarlierEvents() && cutsWait.millis() < FRUITFUL_REFUSAL_MILLIS_MAX;
      case NEW -> state.getsEarlierEvents();
      case OLD -> state.isUnsure() || state.awaitsCompany();
    };
  }

  private History history() {
    return storage.history();
  }
}
