package harbor.node;

import static java.util.Objects.requireNonNull;

import harbor.room.History;
import harbor.room.WithdrawnTalk;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * One author's talk that is dated before the act which withdraws it, and reached no server in time.
 * It cannot be told from what was backdated, so a server restores only a little of it, and only
 * where its loss would be the greater harm.
 */
record LateTalk(
    StoredHistory storage, ArrivalLog log, WithdrawnTalk withdrawn, EventId room, UserId author) {
  private static final int AFTER_A_KICK_MAX = 32;
  private static final long AFTER_A_KICK_MILLIS = 86_400_000;

  /** More than lies between two tips of a ban, unless its subject has said thousands. */
  private static final int BEFORE_A_LOST_TIP_MAX = 128;

  /** By then a cut's tips have followed it over a slow line, or are lost. */
  private static final long TIPS_FOLLOW_MILLIS = 900_000;

  /**
   * @param isLater the acts that were made after it had come, and so are no reason to withhold it
   */
  record Candidate(Placed talk, Predicate<Placed> isLater) {}

  /** Not where only some may post, since a false announcement is worse than a late one. */
  List<Placed> afterAKick(List<Candidate> late) {
    PowerLevels levels = requireNonNull(storage.history().room(room)).levels();
    Placed kick = withdrawn.lastOf(Kind.KICK, author);
    if (kick == null
        || !kick.event().cut().isMarkedIn(room)
        || levels.usersDefault() < levels.neededFor(Right.POST)) return List.of();
    return first(
        AFTER_A_KICK_MAX,
        late,
        kick,
        AFTER_A_KICK_MILLIS,
        act -> act.kind() == Kind.KICK || act.kind() == Kind.SET_JOIN_RULE);
  }

  /** The act's author had seen talk beyond the last tip that has come, and meant to keep it. */
  List<Placed> beforeALostTip(List<Candidate> late) {
    Placed act = storage.isHome ? withdrawn.lastAwaitingTipsOf(author) : null;
    return act == null
        ? List.of()
        : first(BEFORE_A_LOST_TIP_MAX, late, act, TIPS_FOLLOW_MILLIS, act::equals);
  }

  /** Whether more may yet come for {@link #beforeALostTip}. */
  boolean mayPrecedeALostTip() {
    Placed act = storage.isHome ? withdrawn.lastAwaitingTipsOf(author) : null;
    return act != null && storage.time.venueMillis() - knownSince(act) < TIPS_FOLLOW_MILLIS;
  }

  /** What any server has restored since the act counts, or each would add its own share. */
  private List<Placed> first(
      int limit, List<Candidate> late, Placed act, long withinMillis, Predicate<Placed> isExcused) {
    List<Placed> chosen = new ArrayList<>();
    if (late.isEmpty()) return chosen;
    History history = storage.history();
    long since = Math.min(cameAt(act), act.time());
    long left = limit;
    for (Placed each : history.lastOfSender(room, author, WithdrawnTalk.EVENTS_READ_MAX))
      if (history.isRestored(each) && cameAt(each) >= since) left--;
    for (Candidate candidate : late) {
      if (chosen.size() >= left) break;
      Placed talk = candidate.talk();
      Predicate<Placed> isLeftOut =
          isExcused.and(each -> each.time() > talk.time()).or(candidate.isLater());
      if (cameAt(talk) - knownSince(act) < withinMillis
          && !rewritesOlderTalk(talk, chosen)
          && withdrawn.wasAcceptedBefore(talk, isLeftOut)) chosen.add(talk);
    }
    return chosen;
  }

  private static boolean rewritesOlderTalk(Placed talk, List<Placed> chosen) {
    return talk.kind() == Kind.EDIT
        && chosen.stream().noneMatch(each -> each.id().equals(talk.target()));
  }

  /** To a store that is filled anew, every act has only just come. */
  private long knownSince(Placed act) {
    return act.time() < log.beganAt() ? act.time() : cameAt(act);
  }

  private long cameAt(Placed placed) {
    ArrivalLog.Entry came = log.of(placed.id());
    return came == null ? storage.time.venueMillis() : came.atMillis();
  }
}
