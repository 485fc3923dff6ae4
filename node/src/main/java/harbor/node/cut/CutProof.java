package harbor.node.cut;

import harbor.node.time.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The rounds of the {@link TipPoll} for one scope, over a request and its repeats. They prove that
 * this node has all that the servers in reach had when it was asked.
 */
final class CutProof {
  /** For so long a server's word holds, whether or not that server is still in reach. */
  private static final long WORD_MILLIS = 60_000;

  /** A gateway can name what does not exist, and a full home server passes nothing on. */
  private static final long WAIT_MILLIS_MAX = 900_000;

  /** For a sanction in one room. */
  static final long ON_A_PHONE_MILLIS_MAX = 90_000;

  private static final long FORGOTTEN_MILLIS = 300_000;
  private static final int ROUNDS_MAX = 64;

  /** One may be only another hall that has come back. */
  private static final int GAINS_MAX = 2;

  private final CutScope scope;
  private final TipPoll poll;
  private final Clock clock;
  private final Deque<TipPoll.Round> rounds = new ArrayDeque<>();
  private long requestedAt;
  private long waitingSince;

  CutProof(CutScope scope, TipPoll poll, Clock clock) {
    this.scope = scope;
    this.poll = poll;
    this.clock = clock;
    rounds.add(poll.begin(scope));
    requestedAt = rounds.getLast().beganAt;
    waitingSince = requestedAt;
  }

  /** Sees to it that a round begins no earlier than that time. */
  void seek(long sinceMillis) {
    requestedAt = Math.max(requestedAt, sinceMillis);
    TipPoll.Round last = rounds.getLast();
    if (!last.hasEnded() || last.beganAt >= requestedAt) return;
    if (last.isMet() && !last.hasShownLack()) waitingSince = clock.steadyMillis();
    rounds.removeIf(each -> clock.steadyMillis() - each.endedAt() > WORD_MILLIS);
    if (rounds.size() == ROUNDS_MAX) rounds.removeLast();
    rounds.add(poll.begin(scope));
  }

  /** Whether a round that began after the request is met, and no earlier word stands against it. */
  boolean isFresh() {
    return rounds.getLast().beganAt >= requestedAt
        && rounds.stream().allMatch(TipPoll.Round::isMet);
  }

  /**
   * The round on whose word a request that can wait no longer may be signed, if any. On a slow link
   * no round is met in that time, and a subject who goes on talking is always a little ahead. The
   * round of the request's last try must then do.
   */
  TipPoll.@Nullable Round best() {
    TipPoll.Round met = null;
    for (TipPoll.Round each : rounds) {
      if (each.isMet()) met = each;
      else return met != null && (met.hasShownLack() || !each.hasShownLack()) ? met : null;
    }
    return met;
  }

  /**
   * Servers restore the talk that a sanction in one room leaves out, so that waits only while a
   * catch-up is coming in. A flood comes faster than a phone's radio can take it.
   *
   * @param fedAt when a catch-up last brought anything
   */
  boolean hasWaitedLongEnough(boolean atServer, long fedAt) {
    long now = clock.steadyMillis();
    long waited = now - waitingSince;
    if (scope.isFinal()) return waited >= WAIT_MILLIS_MAX;
    return isOutrun()
        || Math.min(waited, now - fedAt) >= WORD_MILLIS
        || waited >= (atServer ? WAIT_MILLIS_MAX : ON_A_PHONE_MILLIS_MAX);
  }

  /** Whether the subject goes on writing while this node lags, so that to wait only serves him. */
  private boolean isOutrun() {
    int gains = 0;
    TipPoll.Round before = null;
    for (TipPoll.Round each : rounds) {
      if (!each.hasShownLack()) continue;
      if (before != null && each.goesBeyond(before)) gains++;
      before = each;
    }
    return gains >= GAINS_MAX;
  }

  boolean hasShownLack() {
    return rounds.stream().anyMatch(TipPoll.Round::hasShownLack);
  }

  boolean isAsking() {
    return !rounds.getLast().hasEnded();
  }

  boolean isAbandoned() {
    return clock.steadyMillis() - requestedAt > FORGOTTEN_MILLIS;
  }
}
