package harbor.node.signing;

import harbor.node.commit.Group;
import harbor.node.commit.Request;
import harbor.node.cut.CutGuard;
import harbor.node.recovery.CatchUpState;
import harbor.node.recovery.ClockInquiry;
import harbor.node.recovery.ForkGuard;
import harbor.node.recovery.Standing;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.identity.DeviceId;
import harbor.room.state.Member;
import harbor.room.state.Verdict;
import harbor.sync.time.Timers;

/**
 * Whether the node knows enough to sign. After losing its disk it could fork its own chain, refuse
 * a member for want of the join, or ban with a cut that withdraws all that it has yet to see again.
 */
public final class Readiness {
  /** A doubt may last for one turn of the loop, and the status must not belie a refusal for it. */
  private static final long REFUSAL_SHOWN_MILLIS = 2_000;

  public final CatchUpState state;

  private final Standing standing;
  private final ForkGuard forks;
  private final CutGuard cuts;
  private final ClockInquiry inquiry;
  private final Clock clock;
  private long refusedAt = Timers.LONG_AGO;

  public Readiness(
      Standing standing, ForkGuard forks, CutGuard cuts, ClockInquiry inquiry, Clock clock) {
    this.state = standing.state;
    this.standing = standing;
    this.forks = forks;
    this.cuts = cuts;
    this.inquiry = inquiry;
    this.clock = clock;
  }

  void check(Request request) throws Refused {
    timeTheWaits();
    if (forks.holdsUp(request.author().id(), request.room())) throw catchingUp();
    if (couldFork(request) && cuts.lacksEventsOfAuthor(request)) throw catchingUp();
    CutGuard.Doubt doubt = cuts.doubtAbout(request);
    if (doubt == CutGuard.Doubt.CATCHING_UP) throw catchingUp();
    if (doubt == CutGuard.Doubt.OTHER_ROOMS)
      throw new Refused(
          Refused.Reason.RESTRICTED,
          "This phone holds only some of the rooms, and could undo what that person did in the"
              + " others. Sign in on a gateway's or the home server's page, and do it there.");
  }

  /** Says "try again" in place of a refusal that may not be the last word. */
  Refused qualify(Refused refusal, Request request, History history) {
    boolean isOutForSure =
        refusal.verdict() == Verdict.NOT_JOINED && state.hasAllJoinsOf(request.author().id());
    boolean lacksEvents =
        standing.completeness().isRecovering() || (state.lacksWhatHomeCounted() && !isOutForSure);
    return state.mayChange(refusal, request.action())
            || (lacksEvents && restsOnAbsence(refusal) && !isKickedOrMuted(request, history))
        ? catchingUp()
        : refusal;
  }

  private static boolean isKickedOrMuted(Request request, History history) {
    Room room = request.room().equals(EventId.VENUE) ? null : history.room(request.room());
    if (room == null) return false;
    Member member = room.member(request.author().user());
    return (member != null && member.since().kind() == Kind.KICK)
        || room.levels().of(request.author().user()) < room.levels().usersDefault();
  }

  private static boolean restsOnAbsence(Refused refusal) {
    Verdict verdict = refusal.verdict();
    return switch (refusal.reason()) {
      case UNKNOWN_ROOM, UNKNOWN_TARGET -> true;
      default ->
          verdict == Verdict.NOT_JOINED
              || verdict == Verdict.NOT_INVITED
              || verdict == Verdict.LEVEL_TOO_LOW;
    };
  }

  /** Whether what it answers may be partial. */
  public boolean isCatchingUp() {
    return expectsMore() || standing.completeness().isRecovering();
  }

  /** The same, but for a loss that nobody in reach can make good. No duty waits for that. */
  public boolean expectsMore() {
    return standing.completeness().isBehind()
        || inquiry.awaitsAnyClock()
        || clock.steadyMillis() - refusedAt < REFUSAL_SHOWN_MILLIS;
  }

  public void note(Group group) {
    state.note(group);
    timeTheWaits();
    standing.settle();
  }

  public void overslept() {
    forks.overslept();
    cuts.overslept();
    state.overslept();
  }

  /** See {@link CutGuard#awaitsProof}. */
  boolean awaitsProof(Request request, long sinceMillis) {
    return cuts.awaitsProof(request, sinceMillis);
  }

  /** The same, for the proof that it forks no chain of a device whose key is on this node. */
  boolean awaitsChain(Request request, long sinceMillis) {
    return couldFork(request)
        && !forks.holdsUp(request.author().id(), request.room())
        && cuts.awaitsWordOnAuthor(request, sinceMillis);
  }

  private boolean couldFork(Request request) {
    return !request.room().equals(EventId.VENUE)
        && forks.canFork(request.author().id(), request.room());
  }

  /** See {@link CutGuard#mustFollow}. */
  boolean mustFollow(Request talk, Request earlier) {
    return cuts.mustFollow(talk, earlier);
  }

  /** Adds what must outlast this run to the group. */
  public void write() {
    cuts.write();
    standing.write();
  }

  public void born(DeviceId hosted) {
    forks.born(hosted);
  }

  void signed(DeviceId device, EventId room) {
    forks.signed(device, room);
  }

  private void timeTheWaits() {
    forks.timeTheWaits();
    cuts.timeTheWait();
  }

  private Refused catchingUp() {
    refusedAt = clock.steadyMillis();
    return new Refused(Refused.Reason.CATCHING_UP, "this device is still catching up");
  }
}
