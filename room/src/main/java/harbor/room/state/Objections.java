package harbor.room.state;

import harbor.room.graph.Placed;
import java.util.List;

/**
 * What still stands against a rejected post that is entitled: section 5.5 of the protocol.
 *
 * @param acts the cuts and revocations that withdraw it and are not lifted, with the earliest
 *     behind each grant that it has lost
 * @param isLifted nothing is left against it
 * @param isFinal it would be rejected whatever its date
 */
record Objections(List<Placed> acts, boolean isLifted, boolean isFinal) {
  boolean areAllAfter(Placed talk) {
    return !isFinal && acts.stream().allMatch(act -> isDatedBefore(talk, act));
  }

  /**
   * Times alone will not do: one message from the future, on the act's side of a split, would put
   * the act off. An author whose clock is known to be fast says so by an earlier time.
   */
  static boolean isDatedBefore(Placed talk, Placed act) {
    return talk.time() < act.time()
        && Math.min(talk.time(), talk.event().clock()) < act.event().clock();
  }
}
