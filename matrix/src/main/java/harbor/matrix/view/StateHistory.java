package harbor.matrix.view;

import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which state event each one replaced. On the node's thread. */
final class StateHistory {
  /**
   * A setting does not name the one that it replaces, so they are indexed: by room, by key, in
   * order.
   */
  private final Map<EventId, Map<String, NavigableSet<OrderKey>>> settings = new HashMap<>();

  /** For each event of a room that is open. */
  void note(Placed placed) {
    Map<String, NavigableSet<OrderKey>> byKey = settings.get(placed.room());
    if (byKey != null) index(placed, byKey);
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
    if (body instanceof Body.SetMembership change) return change.prior();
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
}
