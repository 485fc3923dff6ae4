package harbor.room.state;

import harbor.room.event.EventId;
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
   * the act off. An author whose clock is known to be fast says so by an earlier time. An act on
   * the whole venue has no place in the room's order, which may run ahead, so it has only its date.
   */
  static boolean isDatedBefore(Placed talk, Placed act) {
    return (talk.time() < act.time() || act.room().equals(EventId.VENUE))
        && Math.min(talk.time(), talk.event().clock()) < act.event().clock();
  }
}
