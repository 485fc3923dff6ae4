package harbor.room.state;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The talk that a {@code KEEP} may restore: point 5 of section 5.4 of the protocol. */
final class EntitledTalk {
  private final StateGraph graph;
  private final Contenders contenders;
  private final Predicate<Placed> hasLevel;
  private final Map<EventId, Boolean> entitledMemberships = new HashMap<>();

  /**
   * @param hasLevel whether the sender of a post or an invitation had the level for it
   */
  EntitledTalk(StateGraph graph, Contenders contenders, Predicate<Placed> hasLevel) {
    this.graph = graph;
    this.contenders = contenders;
    this.hasLevel = hasLevel;
  }

  /** Whether it is of a restorable kind, and would be accepted if no cut existed. */
  boolean includes(Placed talk, @Nullable Placed target) {
    boolean deletesOwnPost =
        talk.kind() == Kind.REDACTION
            && target != null
            && target.kind().isPost()
            && target.roomEvent().sender().equals(talk.roomEvent().sender());
    boolean isAllowed = deletesOwnPost || (talk.kind().isPost() && hasLevel.test(talk));
    Placed membership = graph.membershipOf(talk);
    return isAllowed
        && membership != null
        && membership.kind() != Kind.INVITE
        && isEntitledMembership(membership);
  }

  /** Without recursion, since a chain of joins and invitations can be thousands long. */
  boolean isEntitledMembership(Placed membership) {
    List<EventId> path = new ArrayList<>();
    Boolean answer = null;
    for (Placed at = membership; answer == null && at != null; at = graph.membershipOf(at)) {
      path.add(at.id());
      answer = entitledMemberships.get(at.id());
      if (answer == null) answer = decideAlone(at);
    }
    boolean isEntitled = answer != null && answer;
    for (EventId id : path) entitledMemberships.put(id, isEntitled);
    return isEntitled;
  }

  /** Null if it is as entitled as its own membership. */
  private @Nullable Boolean decideAlone(Placed membership) {
    if (membership.roomEvent().body() instanceof Body.Join join) {
      Placed rule = graph.ruleOf(join);
      boolean wasOpen = StateGraph.ruleSetBy(rule) == JoinRule.PUBLIC;
      return wasOpen && contenders.isEntitled(rule) ? Boolean.TRUE : null;
    }
    if (membership.kind() == Kind.INVITE && hasLevel.test(membership)) return null;
    return membership.kind() == Kind.CREATE;
  }
}
