package harbor.room.state;

import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The power events that were allowed where they were made, and are not revoked. */
final class Contenders {
  private final StateGraph graph;
  private final Revocations revocations;
  private final Set<EventId> entitled = new HashSet<>();
  private final Set<EventId> contenders = new HashSet<>();

  /** For each change of levels that is not entitled, the nearest behind it that is. */
  private final Map<EventId, Placed> entitledBehind = new HashMap<>();

  Contenders(StateGraph graph, Revocations revocations) {
    this.graph = graph;
    this.revocations = revocations;
    entitled.add(graph.creation().id());
    graph.all().forEach(this::add);
  }

  /** For a state event whose needs were added. */
  void add(Placed event) {
    if (!mayContend(event)) return;
    if (!entitlement(event).isAccepted()) {
      if (event.kind() == Kind.SET_POWER) entitledBehind.put(event.id(), entitledPowerOf(event));
      return;
    }
    entitled.add(event.id());
    if (!revocations.revokes(event)) contenders.add(event.id());
  }

  boolean contains(Placed event) {
    return contenders.contains(event.id());
  }

  /** The creation stands without a contest. */
  static boolean mayContend(Placed event) {
    return event.kind().governs() && event.kind() != Kind.CREATE;
  }

  /** {@code ACCEPTED} for a power event that is a contender, or would be one; else why not. */
  Verdict admission(Placed event) {
    return revocations.revokes(event) ? Verdict.REVOKED : entitlement(event);
  }

  /** Of a power event that was added, revoked or not. */
  boolean isEntitled(Placed event) {
    return entitled.contains(event.id());
  }

  /** By its own citations alone, for an event of any kind. */
  Verdict entitlement(Placed event) {
    return entitlement(
        event, event.kind().governs() ? graph.powerOf(event) : entitledPowerOf(event));
  }

  /** As if it cited that power. */
  Verdict entitlement(Placed event, Placed power) {
    Placed membership = graph.membershipOf(event);
    if (membership == null || membership.kind() != Kind.JOIN && membership.kind() != Kind.CREATE) {
      return Verdict.NOT_JOINED;
    }
    return entitled.contains(power.id()) && meetsLevelRule(event, graph.levelsGrantedBy(power))
        ? Verdict.ACCEPTED
        : Verdict.LEVEL_TOO_LOW;
  }

  /**
   * Other events are accepted under the levels before made-up ones. So they must be entitled under
   * those too, or an inviter could put her guests' talk beyond restoring.
   */
  private Placed entitledPowerOf(Placed event) {
    Placed power = graph.powerOf(event);
    return entitledBehind.getOrDefault(power.id(), power);
  }

  private boolean meetsLevelRule(Placed event, Levels cited) {
    List<Levels> named = new ArrayList<>();
    for (Placed other : graph.powersNamedBy(event)) {
      if (entitled.contains(other.id())) named.add(graph.levelsGrantedBy(other));
    }
    UserId sender = event.roomEvent().sender();
    long level = graph.isOfficial(event) ? Levels.OFFICIAL_LEVEL : cited.of(sender, named);
    return level >= cited.requiredFor(event.roomEvent().body(), named)
        && (event.kind() != Kind.SET_POWER || cited.mayMake(sender, level, graph.changeBy(event)));
  }
}
