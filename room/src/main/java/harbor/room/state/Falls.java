package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The acts by which a rejected join, invitation or power event fell: section 5.5. */
final class Falls {
  private static final Comparator<Placed> BY_TIME = Comparator.comparing(Placed::key);
  private static final Comparator<Placed> BY_CLOCK =
      Comparator.<Placed>comparingLong(act -> act.event().clock()).thenComparing(BY_TIME);

  private final StateGraph graph;
  private final Contenders contenders;
  private final Walk walk;
  private final Authorization authorization;
  private final Revocations revocations;
  private final Predicate<Placed> isAccepted;
  private final Map<EventId, List<Placed>> known = new HashMap<>();

  Falls(
      StateGraph graph,
      Contenders contenders,
      Walk walk,
      Authorization authorization,
      Revocations revocations,
      Predicate<Placed> isAccepted) {
    this.graph = graph;
    this.contenders = contenders;
    this.walk = walk;
    this.authorization = authorization;
    this.revocations = revocations;
    this.isAccepted = isAccepted;
  }

  /**
   * Of the acts behind a state event's fall, the earliest by each clock, since talk that is dated
   * before those two is before all. Without recursion, since grants can be thousands deep.
   */
  List<Placed> behind(Placed grant) {
    Deque<Placed> path = new ArrayDeque<>(List.of(grant));
    while (!path.isEmpty()) {
      Placed at = path.pop();
      if (known.containsKey(at.id())) continue;
      List<Placed> grounds = fallenGroundsOf(at);
      if (grounds.stream().allMatch(each -> known.containsKey(each.id()))) {
        List<Placed> acts = cutsOf(at);
        for (Placed each : grounds) acts.addAll(requireNonNull(known.get(each.id())));
        known.put(at.id(), earliest(acts));
      } else {
        path.push(at);
        grounds.forEach(path::push);
      }
    }
    return requireNonNull(known.get(grant.id()));
  }

  private static List<Placed> earliest(List<Placed> acts) {
    return acts.isEmpty()
        ? List.of()
        : List.of(Collections.min(acts, BY_TIME), Collections.min(acts, BY_CLOCK));
  }

  /** The levels that an event names, and that do not stand. */
  List<Placed> fallenLevelsOf(Placed event) {
    List<Placed> levels = graph.powersNamedBy(event);
    levels.add(graph.powerOf(event));
    levels.removeIf(walk::stands);
    return levels;
  }

  private List<Placed> fallenGroundsOf(Placed event) {
    List<Placed> grounds = new ArrayList<>();
    if (isAccepted.test(event)) return grounds;
    Placed replaced = graph.replacedBy(event);
    if (isMadeUp(event)) return replaced == null ? grounds : List.of(replaced);
    Placed membership = graph.membershipOf(event);
    if (membership != null) grounds.add(membership);
    if (event.roomEvent().body() instanceof Body.Join join) grounds.add(graph.ruleOf(join));
    if (event.kind().governs()) grounds.add(graph.powerOf(event));
    if (event.kind() == Kind.INVITE) {
      if (authorization.isTooLow(event)) grounds.addAll(fallenLevelsOf(event));
      if (replaced != null && walk.footing(replaced).banned()) grounds.add(replaced);
    }
    return grounds;
  }

  private List<Placed> cutsOf(Placed event) {
    List<Placed> acts = new ArrayList<>();
    if (isAccepted.test(event)) {
      // It grants nothing, but whatever rests on it fell when it was made.
      if (walk.stands(event) && walk.footing(event).banned()) acts.add(event);
      return acts;
    }
    if (isMadeUp(event)) return acts;
    acts.addAll(revocations.actsRevoking(event));
    for (Step each : authorization.removalsAgainst(event)) acts.add(each.event());
    for (Step each : authorization.demotionsAgainst(event)) acts.add(each.event());
    if (event.kind() == Kind.JOIN)
      for (Step each : authorization.closingsAgainst(event)) acts.add(each.event());
    Placed overruling = walk.levelsThatOverruled(event);
    if (overruling != null && walk.stands(graph.powerOf(event))) acts.add(overruling);
    return acts;
  }

  private boolean isMadeUp(Placed event) {
    return Contenders.mayContend(event) && !contenders.isEntitled(event);
  }
}
