package harbor.room.state;

import harbor.room.event.Body;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A room's state events, and what a citation means: one of the wrong sort counts as absent. */
final class StateGraph {
  private final Placed creation;
  private final Map<EventId, Placed> events = new LinkedHashMap<>();
  private final Map<EventId, PowerLevels> granted = new HashMap<>();
  private final Set<EventId> officialJoins = new HashSet<>();
  private final EventStore store;

  StateGraph(Placed creation, List<Placed> unordered, EventStore store) {
    this.store = store;
    this.creation = creation;
    add(creation);
    Map<EventId, Placed> unadded = new HashMap<>();
    for (Placed event : unordered) if (!contains(event)) unadded.put(event.id(), event);
    // A depth-first topological sort, with its own stack since chains are long.
    Deque<Placed> path = new ArrayDeque<>();
    for (Placed start : unordered) {
      if (unadded.remove(start.id()) != null) path.push(start);
      while (!path.isEmpty()) {
        Placed cited = null;
        for (EventId id : citationsOf(path.element()))
          if (cited == null) cited = unadded.remove(id);
        if (cited != null) path.push(cited);
        else add(path.pop());
      }
    }
  }

  /** After all that it cites. */
  void add(Placed event) {
    events.put(event.id(), event);
    if (event.kind() == Kind.JOIN && citesOrganisersEnrolment(event)) officialJoins.add(event.id());
    if (event.kind() == Kind.SET_POWER) {
      PowerLevels earlier = levelsGrantedBy(powerOf(event)).table();
      granted.put(event.id(), changeBy(event).grantedAfter(earlier));
    }
  }

  boolean contains(Placed event) {
    return contains(event.id());
  }

  boolean contains(EventId id) {
    return events.containsKey(id);
  }

  /** Each after what it cites. */
  Collection<Placed> all() {
    return events.values();
  }

  Placed creation() {
    return creation;
  }

  Placed powerOf(Placed event) {
    return orCreation(event.power(), Kind.SET_POWER);
  }

  /** Its sender's, under the levels that it cites. */
  long citedLevel(Placed event) {
    return levelOfSender(event, levelsGrantedBy(powerOf(event)));
  }

  long levelOfSender(Placed event, Levels levels) {
    return isOfficial(event) ? Levels.OFFICIAL_LEVEL : levels.of(event.roomEvent().sender());
  }

  /** Whether it is an organiser's official join, or rests on one. */
  boolean isOfficial(Placed event) {
    if (event.kind() == Kind.JOIN) {
      return contains(event) ? officialJoins.contains(event.id()) : citesOrganisersEnrolment(event);
    }
    return officialJoins.contains(event.membership()) && membershipOf(event) != null;
  }

  /** The enrolment is a need, so every node that has placed the join gives the same answer. */
  private boolean citesOrganisersEnrolment(Placed join) {
    EventId cited = join.membership();
    if (cited == null || hasOldForm(join) || contains(cited)) return false;
    // Nothing waits for another badge's event once that badge is overdrawn.
    Placed placed = cited.author().equals(join.id().author()) ? store.placed(cited) : null;
    return placed != null
        && placed.event() instanceof Enrolment enrolment
        && enrolment.device().equals(join.roomEvent().device())
        && enrolment.badge().role() == Role.ORGANISER;
  }

  static boolean hasOldForm(Placed event) {
    return event.event().version() < 3;
  }

  @Nullable Placed membershipOf(Placed event) {
    return about(event.membership(), event.roomEvent().sender());
  }

  Placed ruleOf(Body.Join join) {
    return orCreation(join.rule(), Kind.SET_JOIN_RULE);
  }

  /** The membership, levels or rule that a state event means to replace. */
  @Nullable Placed replacedBy(Placed event) {
    Body body = event.roomEvent().body();
    if (body instanceof Body.SetMembership change) return about(change.prior(), change.subject());
    if (body instanceof Body.SetJoinRule rule) return orCreation(rule.prior(), Kind.SET_JOIN_RULE);
    return switch (event.kind()) {
      case SET_POWER -> powerOf(event);
      case JOIN, LEAVE -> membershipOf(event);
      default -> null;
    };
  }

  /** The state events that one cites, of whatever sort. A cut's tips are not among them. */
  List<Placed> citedBy(Placed event) {
    List<@Nullable EventId> ids = citationsOf(event);
    List<Placed> cited = new ArrayList<>(ids.size());
    for (EventId id : ids) {
      Placed other = events.get(id);
      if (other != null && !other.id().equals(event.id())) cited.add(other);
    }
    return cited;
  }

  private static List<@Nullable EventId> citationsOf(Placed event) {
    List<@Nullable EventId> ids = new ArrayList<>(event.roomEvent().citations().after());
    ids.add(event.power());
    ids.add(event.membership());
    Body body = event.roomEvent().body();
    if (body instanceof Body.SetMembership change) ids.add(change.prior());
    if (body instanceof Body.SetJoinRule rule) ids.add(rule.prior());
    if (body instanceof Body.Join join) ids.add(join.rule());
    return ids;
  }

  /** What an event may rely on if it cites this {@code CREATE} or {@code SET_POWER}. */
  Levels levelsGrantedBy(Placed event) {
    return levels(granted.getOrDefault(event.id(), levelsListedIn(event)));
  }

  Levels levels(PowerLevels table) {
    return new Levels(table, creation.roomEvent().sender());
  }

  /** Of a {@code CREATE} or {@code SET_POWER}: the levels as its author saw them just after it. */
  static PowerLevels levelsListedIn(Placed event) {
    Body body = event.roomEvent().body();
    return body instanceof Body.SetPower power ? power.levels() : ((Body.Create) body).levels();
  }

  /** Whether a {@code SET_POWER} has the older form, from before changes were merged. */
  static boolean replacesWholeTable(Placed event) {
    return ((Body.SetPower) event.roomEvent().body()).replaced() == null;
  }

  /** What the author of a {@code SET_POWER} meant to change. */
  LevelChange changeBy(Placed event) {
    Body.SetPower body = (Body.SetPower) event.roomEvent().body();
    PowerLevels from = body.replaced() != null ? body.replaced() : levelsListedIn(powerOf(event));
    return new LevelChange(from, body.levels());
  }

  /** The levels of this room that an event names in {@code after}: changes, or the creation. */
  List<Placed> powersNamedBy(Placed event) {
    List<Placed> named = new ArrayList<>();
    for (EventId id : event.roomEvent().citations().after()) {
      Placed other = events.get(id);
      if (other != null && (other.kind() == Kind.SET_POWER || other.kind() == Kind.CREATE))
        named.add(other);
    }
    return named;
  }

  /** Of a {@code CREATE} or {@code SET_JOIN_RULE}. */
  static JoinRule ruleSetBy(Placed event) {
    Body body = event.roomEvent().body();
    return body instanceof Body.SetJoinRule rule ? rule.rule() : ((Body.Create) body).rule();
  }

  private Placed orCreation(@Nullable EventId id, Kind kind) {
    Placed cited = events.get(id);
    return cited != null && cited.kind() == kind ? cited : creation;
  }

  private @Nullable Placed about(@Nullable EventId id, UserId user) {
    Placed cited = events.get(id);
    return cited != null && user.equals(cited.subject()) ? cited : null;
  }
}
