package harbor.room.state;

import harbor.room.event.Body;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.Collections;

/**
 * A standing change of the join rule from {@code PUBLIC} to {@code INVITE}.
 *
 * @param levels those in force at its position
 * @param rank its sender's level under those
 */
record Closing(Step step, Levels levels, long rank, WitnessedJoins witnessed) {
  /** Whether a server had the join before this closing was made, and has said so. */
  boolean keepsAsWitnessed(Placed join) {
    return witnessed.cameBefore(join, step.event());
  }

  /** For a join with no kick, ban or unban behind it. */
  boolean keepsFirstJoin(Placed join, boolean isFresh) {
    UserId user = join.roomEvent().sender();
    // Else leaving someone out would be a way to throw out a senior, and to void their ban.
    if (levels.singlesOut(user) && !outranks(user)) return true;
    // Whoever left is listed for the sake of their history, and not so that they can come back.
    return Collections.binarySearch(body().kept(), user) >= 0
        && (isFresh || step.event().time() > join.time());
  }

  /** Whoever was thrown out is listed too, and could backdate a join or talk. So a cut is made. */
  boolean cutKeeps(Placed event, Cuts cuts) {
    return cuts.keeps(step.event().event(), body().rejoins(), event);
  }

  boolean outranks(UserId user) {
    return rank > levels.of(user);
  }

  private Body.SetJoinRule body() {
    return (Body.SetJoinRule) step.event().roomEvent().body();
  }
}
