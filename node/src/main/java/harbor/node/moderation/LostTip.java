package harbor.node.moderation;

import harbor.node.commit.StoredHistory;
import harbor.room.History;
import harbor.room.WithdrawnTalk;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One author's talk that a ban meant to keep, by a tip that never came. It cannot be told from what
 * was backdated, so only a home server restores it, and only a little.
 */
record LostTip(
    StoredHistory storage, ArrivalLog log, WithdrawnTalk withdrawn, EventId room, UserId author) {
  /** More than lies between two tips of a ban, unless its subject has said thousands. */
  private static final int STRANDED_MAX = 128;

  /** By then a cut's tips have followed it over a slow line, or are lost. */
  private static final long TIPS_FOLLOW_MILLIS = 900_000;

  /**
   * @param isLater the acts that were made after it had come, and so are no reason to withhold it
   */
  record Candidate(Placed talk, Predicate<Placed> isLater) {}

  /** Whether more may yet come for {@link #stranded}. */
  boolean mayStrandMore() {
    Placed ban = banAwaitingTips();
    return ban != null && storage.time.venueMillis() - knownSince(ban) < TIPS_FOLLOW_MILLIS;
  }

  private @Nullable Placed banAwaitingTips() {
    return storage.isHome ? withdrawn.lastAwaitingTipsOf(author, Kind.BAN::equals) : null;
  }

  /** What any server has restored since the ban counts, or each would add its own share. */
  List<Placed> stranded(List<Candidate> late) {
    List<Placed> chosen = new ArrayList<>();
    Placed act = late.isEmpty() ? null : banAwaitingTips();
    if (act == null) return chosen;
    History history = storage.history();
    long since = Math.min(cameAt(act), act.time());
    long left = STRANDED_MAX;
    List<Placed> latest = history.lastOfSender(room, author, WithdrawnTalk.EVENTS_READ_MAX);
    OrderKey counted = latest.get(latest.size() - 1).key();
    for (Placed each : latest) if (history.isRestored(each) && cameAt(each) >= since) left--;
    for (Candidate candidate : late) {
      if (chosen.size() >= left) break;
      Placed talk = candidate.talk();
      Predicate<Placed> isLater =
          candidate.isLater().or(each -> each.equals(act) && act.time() > talk.time());
      if (talk.key().compareTo(counted) >= 0
          && cameAt(talk) - knownSince(act) < TIPS_FOLLOW_MILLIS
          && !rewritesOlderTalk(talk, chosen)
          && withdrawn.cameBefore(talk, isLater)) chosen.add(talk);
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
