package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.Right;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which of the cuts against a user have been lifted: section 5.5 of the protocol. */
final class Liftings {
  /** All that decides it for one user, in a form by which two resolutions can be compared. */
  record Summary(
      @Nullable Placed admittedAt,
      boolean mayWalkIn,
      List<Placed> closingsAndSanctions,
      long demotions,
      boolean mayPost) {}

  private final StateGraph graph;
  private final Walk walk;
  private final Cuts cuts;

  /** For each user, the accepted creation, join or invitation with the latest anchor. */
  private final Map<UserId, Placed> admissions = new HashMap<>();

  private final Set<UserId> withRejectedJoins = new HashSet<>();
  private final Map<UserId, Integer> mayPostUpTo = new HashMap<>();

  Liftings(StateGraph graph, Walk walk, Cuts cuts) {
    this.cuts = cuts;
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

  /**
   * Whether the talk's sender is let back in since a step, which is the creation or about her. An
   * open room lets her in only until it is closed, so a closing's cut says which talk that covers.
   */
  boolean isBackSince(Step step, Placed talk) {
    UserId user = talk.roomEvent().sender();
    if (isAdmittedSince(step, user)) return true;
    Step free = freeFrom(step, user);
    return free != null
        && (walk.rule() == JoinRule.PUBLIC
            || walk.closingsAfter(free).stream().anyMatch(each -> each.cutKeeps(talk, cuts)));
  }

  /** The last closing of a room that the user could have walked into since that step. */
  @Nullable Placed shutOutAgainBy(Step step, UserId user) {
    Step free = freeFrom(step, user);
    List<Closing> closings = free == null ? List.of() : walk.closingsAfter(free);
    return closings.isEmpty() ? null : closings.get(closings.size() - 1).step().event();
  }

  private @Nullable Step freeFrom(Step step, UserId user) {
    return step.banned() ? unbanAfter(step, user) : step;
  }

  /** A removal itself, or for a closing the user's last public kick before it. */
  Step removalBehind(Step cut, UserId user) {
    if (cut.event().kind() != Kind.SET_JOIN_RULE) return cut;
    List<Step> kicks = walk.publicKicksOf(user);
    return kicks.get(kicks.size() - cut.laterOf(kicks).size() - 1);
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
        closingsAndSanctionsOf(user),
        walk.demotionsOf(user).stream().filter(each -> liftsDemotion(each, user)).count(),
        mayPost(user));
  }

  private List<Placed> closingsAndSanctionsOf(UserId user) {
    if (walk.closings().isEmpty()) return List.of();
    return Stream.concat(
            walk.closings().stream().map(Closing::step), walk.sanctionsOf(user).stream())
        .sorted(Comparator.comparingInt(Step::position))
        .map(Step::event)
        .collect(Collectors.toList());
  }
}
