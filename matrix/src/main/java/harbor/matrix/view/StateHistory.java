package harbor.matrix.view;

import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which state event each one replaced. On the node's thread. */
final class StateHistory {
  /**
   * A setting does not name the one that it replaces, so they are indexed: by room, by key, in
   * order.
   */
  private final Map<EventId, Map<String, NavigableSet<OrderKey>>> settings = new HashMap<>();

  /** Each user's joins and leaves, in order. Only for the rooms in which a ban has been read. */
  private final Map<EventId, Map<UserId, NavigableMap<OrderKey, OwnAct>>> ownActs = new HashMap<>();

  private record OwnAct(EventId id, @Nullable EventId replaces) {}

  /** For each state event of a room that is open. */
  void note(Placed placed) {
    Map<String, NavigableSet<OrderKey>> byKey = settings.get(placed.room());
    if (byKey != null) index(placed, byKey);
    Map<UserId, NavigableMap<OrderKey, OwnAct>> byUser = ownActs.get(placed.room());
    if (byUser != null) indexOwnAct(placed, byUser);
  }

  private static void indexOwnAct(
      Placed placed, Map<UserId, NavigableMap<OrderKey, OwnAct>> byUser) {
    if (placed.kind() == Kind.JOIN || placed.kind() == Kind.LEAVE) {
      byUser
          .computeIfAbsent(placed.roomEvent().sender(), user -> new TreeMap<>())
          .put(placed.key(), new OwnAct(placed.id(), placed.membership()));
    }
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
    Map<UserId, NavigableMap<OrderKey, OwnAct>> byUser = ownActs.get(ban.room());
    if (byUser == null) {
      byUser = new HashMap<>();
      for (Placed each : history.stateEvents(ban.room())) indexOwnAct(each, byUser);
      ownActs.put(ban.room(), byUser);
    }
    NavigableMap<OrderKey, OwnAct> acts =
        byUser.getOrDefault(body.subject(), Collections.emptyNavigableMap());
    EventId last = body.prior();
    Set<EventId> reached = new HashSet<>();
    for (OwnAct act : acts.headMap(ban.key()).values()) {
      EventId replaces = act.replaces();
      if (!Objects.equals(replaces, body.prior()) && !reached.contains(replaces)) continue;
      reached.add(act.id());
      if (!history.isVoid(act.id())) last = act.id();
    }
    return last;
  }
}
