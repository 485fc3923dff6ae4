package harbor.sync.pull;

import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one room has come with its {@link Holders}. There are three steps, each a round: the
 * newest page, the earlier history, and a second opinion. Anyone can advertise a room, so only the
 * last can make it whole.
 */
final class HolderSteps {
  /** Fewer events cost less air than a dial. */
  static final int MISSING_FROM = 16;

  /** A liar can come back under a new number, so after so many the room does without. */
  private static final int FAILURES_MAX = 4;

  /** A phone whose only peer is a holder waits so long for another. */
  private static final long SECOND_PEER_MILLIS = 15_000;

  private final Round.Means means;
  private final SyncContext context;
  private final int room;
  private boolean wasSettled;
  private boolean hasPage;

  /** The page came from a holder, which may be stale. */
  private boolean doubtsPage;

  private int failures;

  /** The holder that failed the last round. */
  private @Nullable Neighbour rejected;

  /** The holder that has no more to give, until the room is settled. */
  private @Nullable Neighbour heardOut;

  private long heardOutAt = Timers.LONG_AGO;
  private boolean owesSecondOpinion;

  HolderSteps(Round.Means means, int room) {
    this.means = means;
    this.context = means.local();
    this.room = room;
  }

  /**
   * Null if no holder is wanted.
   *
   * @param isUntried the phone has just started, and cannot know yet how far behind it is
   */
  Holders.@Nullable Need need(boolean isUntried, boolean hasGap, int missing) {
    if (owesSecondOpinion || failures >= FAILURES_MAX) return null;
    // A page from one who has no more does not tell how long the gap is.
    boolean mayLackMuch = heardOut == null && (isUntried || (hasGap && (hasPage || !wasSettled)));
    if (missing < MISSING_FROM && !mayLackMuch) return null;
    return hasGap && hasPage ? Holders.Need.HISTORY : Holders.Need.PAGE;
  }

  /** If its history has to wait, the newest page is checked with the usual source meanwhile. */
  boolean doubtsPage() {
    return doubtsPage;
  }

  /** Whether the next round must wait for a second peer. */
  boolean awaitsSecondPeer() {
    return owesSecondOpinion
        && heardOut != null
        && heardOut.lane.link.radiosInRange() > 1
        && context.timers.since(heardOutAt) < SECOND_PEER_MILLIS
        && peersBut(heardOut).isEmpty();
  }

  /** Whom to ask in place of the usual source, which may be the holder. */
  @Nullable Neighbour insteadOf(@Nullable Neighbour usual) {
    List<Neighbour> others =
        usual != null && (usual == rejected || (owesSecondOpinion && usual == heardOut))
            ? peersBut(usual)
            : List.of();
    return others.isEmpty()
        ? usual
        : means.transfers().reputation.anyOfTheBest(others, context.random);
  }

  /**
   * Returns whether the round was only a step, so that another is due at once.
   *
   * @param mayBelieve a holder's word will do, since it has been tried in vain to get another
   */
  boolean ended(Round last, int missing, boolean mayBelieve) {
    boolean wasSecondOpinion = owesSecondOpinion;
    owesSecondOpinion = false;
    rejected = null;
    hasPage |= last.leftHistory;
    doubtsPage = last.isOfHolder() ? last.leftHistory : doubtsPage && last.hasFailed();
    if (last.leftHistory) return true;
    if (last.isOfHolder()) {
      if (last.hasFailed() || last.sourceCount() == 0 || missing >= MISSING_FROM) {
        means.holders().reject(room, last.source);
        rejected = last.source;
        failures++;
        return true;
      }
    } else if (wasSecondOpinion
        || last.hasFailed()
        || mayBelieve
        || !means.holders().hasOffered(room, last.source)) {
      return false;
    }
    heardOut = last.source;
    heardOutAt = context.timers.now();
    owesSecondOpinion = true;
    return true;
  }

  boolean hasHeardOut() {
    return heardOut != null;
  }

  /** The room is settled, so a later lack begins anew. */
  void reset() {
    failures = 0;
    hasPage = false;
    heardOut = null;
    wasSettled = true;
  }

  private List<Neighbour> peersBut(Neighbour holder) {
    List<Neighbour> others = new ArrayList<>(means.routes().peers());
    others.remove(holder);
    return others;
  }
}
