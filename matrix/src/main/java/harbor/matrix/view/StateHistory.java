package harbor.matrix.view;

import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.time.BoundedMap;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which state event each one replaced. On the node's thread. */
final class StateHistory {
  private static final int SUBJECTS_KEPT = 4_096;

  /**
   * A setting does not name the one that it replaces, so they are indexed: by room, by key, in
   * order.
   */
  private final Map<EventId, Map<String, NavigableSet<OrderKey>>> settings = new HashMap<>();

  private record Subject(EventId room, UserId user) {}

  /** What was done to a user's membership of a room, in order and whatever the verdicts. */
  private final Map<Subject, List<Placed>> memberships = new BoundedMap<>(SUBJECTS_KEPT);

  /** For each state event of a room that is open. */
  void note(Placed placed) {
    Map<String, NavigableSet<OrderKey>> byKey = settings.get(placed.room());
    if (byKey != null) index(placed, byKey);
    UserId subject = placed.subject();
    if (subject != null) memberships.remove(new Subject(placed.room(), subject));
  }

  List<Placed> membershipsOf(UserId user, EventId room, History history) {
    return memberships.computeIfAbsent(
        new Subject(room, user), unread -> history.stateEventsAbout(user, room));
  }

  private static void index(Placed placed, Map<String, NavigableSet<OrderKey>> byKey) {
    if (placed.roomEvent().body() instanceof Body.Setting setting) {
      byKey.computeIfAbsent(setting.key(), key -> new TreeSet<>()).add(placed.key());
    }
  }

  /**
   * What held the event's place in the state as its author saw it, whatever the verdict on that
   * now.
   */
  @Nullable Placed replacedBy(Placed placed, History history) {
    EventId id = idReplacedBy(placed, history);
    return id == null || history.isVoid(id) ? null : history.placed(id);
  }

  private @Nullable EventId idReplacedBy(Placed placed, History history) {
    Body body = placed.roomEvent().body();
    if (body instanceof Body.Join || body instanceof Body.Leave) return placed.membership();
    if (body instanceof Body.SetMembership change)
      return placed.kind() == Kind.BAN ? idReplacedByBan(placed, change, history) : change.prior();
    if (body instanceof Body.SetPower) return placed.power();
    if (body instanceof Body.SetJoinRule rule)
      return rule.prior() == null ? placed.room() : rule.prior();
    if (!(body instanceof Body.Setting setting)) return null;
    Map<String, NavigableSet<OrderKey>> byKey = settings.get(placed.room());
    if (byKey == null) {
      byKey = new HashMap<>();
      for (Placed each : history.stateEvents(placed.room())) index(each, byKey);
      settings.put(placed.room(), byKey);
    }
    OrderKey before =
        byKey.getOrDefault(setting.key(), Collections.emptyNavigableSet()).lower(placed.key());
    return before == null ? null : before.id();
  }

  /**
   * A ban's prior passes over the subject's own joins and leaves, so that the ban need not wait for
   * them. It replaces the last of those that follow from its prior and are ordered before it.
   */
  private @Nullable EventId idReplacedByBan(Placed ban, Body.SetMembership body, History history) {
    EventId last = body.prior();
    Set<EventId> reached = new HashSet<>();
    for (Placed act : membershipsOf(body.subject(), ban.room(), history)) {
      if (act.key().compareTo(ban.key()) >= 0) break;
      if (act.kind() != Kind.JOIN && act.kind() != Kind.LEAVE) continue;
      EventId replaces = act.membership();
      if (!Objects.equals(replaces, body.prior()) && !reached.contains(replaces)) continue;
      reached.add(act.id());
      if (!history.isVoid(act.id())) last = act.id();
    }
    return last;
  }
}
