package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.Right;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which of the cuts against a user have been lifted: section 5.5 of the protocol. */
final class Liftings {
  /** All that decides it for one user, in a form by which two resolutions can be compared. */
  record Summary(@Nullable Placed admittedAt, boolean mayWalkIn, long demotions, boolean mayPost) {}

  private final StateGraph graph;
  private final Walk walk;

  /** For each user, the accepted creation, join or invitation with the latest anchor. */
  private final Map<UserId, Placed> admissions = new HashMap<>();

  private final Set<UserId> withRejectedJoins = new HashSet<>();
  private final Map<UserId, Integer> mayPostUpTo = new HashMap<>();

  Liftings(StateGraph graph, Walk walk) {
    this.graph = graph;
    this.walk = walk;
  }

  /** For each state event that is no contender, once it is judged. */
  void add(Placed event, boolean isAccepted) {
    if (isAccepted && admitsAnew(event)) admissions.put(requireNonNull(event.subject()), event);
    if (!isAccepted && event.kind() == Kind.JOIN) withRejectedJoins.add(event.roomEvent().sender());
  }

  /** Whether the verdict on earlier talk may change if this event is accepted. */
  boolean mayLift(Placed event) {
    UserId user = event.subject();
    return user != null && wasEverOut(user) && admitsAnew(event);
  }

  private boolean wasEverOut(UserId user) {
    return withRejectedJoins.contains(user) || !walk.removalsOf(user).isEmpty();
  }

  private boolean admitsAnew(Placed event) {
    Kind kind = event.kind();
    return (kind == Kind.CREATE || kind == Kind.JOIN || kind == Kind.INVITE)
        && !isAdmittedSince(anchorOf(event), requireNonNull(event.subject()));
  }

  private Step anchorOf(Placed admission) {
    return walk.footing(graph.replacedBy(admission));
  }

  private boolean isAdmittedSince(Step step, UserId user) {
    Placed admission = admissions.get(user);
    return admission != null && !step.isAfter(anchorOf(admission));
  }

  /** What a node that holds only the power events needs, to see the same lifted. */
  @Nullable Placed readmissionOf(UserId user) {
    return wasEverOut(user) ? admissions.get(user) : null;
  }

  /** Whether the user is let back in since a step, which is the creation or about that user. */
  boolean isBackSince(Step step, UserId user) {
    return isAdmittedSince(step, user)
        || (walk.rule() == JoinRule.PUBLIC && (!step.banned() || unbanAfter(step, user) != null));
  }

  /** For a removal, or a closing that shuts out someone who was kicked before it. */
  boolean liftsRemoval(Step cut, UserId user) {
    if (cut.event().kind() != Kind.SET_JOIN_RULE) return isBackSince(cut, user);
    List<Step> kicks = walk.publicKicksOf(user);
    return isBackSince(kicks.get(kicks.size() - cut.laterOf(kicks).size() - 1), user);
  }

  @Nullable Step unbanAfter(Step step, UserId user) {
    List<Step> later = step.laterOf(walk.unbansOf(user));
    return later.isEmpty() ? null : later.get(0);
  }

  boolean liftsDemotion(Step demotion, UserId user) {
    return mayPostUpTo.computeIfAbsent(user, walk::lastPositionLettingPost) >= demotion.position();
  }

  boolean mayPost(UserId user) {
    return walk.levels().of(user) >= walk.levels().table().neededFor(Right.POST);
  }

  Summary summaryOf(UserId user) {
    Placed admission = admissions.get(user);
    return new Summary(
        admission == null ? null : anchorOf(admission).event(),
        walk.rule() == JoinRule.PUBLIC,
        walk.demotionsOf(user).stream().filter(each -> liftsDemotion(each, user)).count(),
        mayPost(user));
  }
}
