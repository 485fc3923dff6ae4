package harbor.room;

import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.window.LooseEnds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A room's last accepted talk, from which new talk takes its parents. See {@link LooseEnds}. */
final class RecentTalk {
  static final int EVENTS_MAX = 16;

  /** Shorter branches come of talk that crosses on the air, and are not worth four bytes. */
  private static final int BRANCH_MIN = 4;

  /** The hints that each cites. */
  private final NavigableMap<OrderKey, List<Integer>> cited = new TreeMap<>();

  void add(Placed placed) {
    if (!placed.kind().isTalk()) return;
    cited.put(placed.key(), LooseEnds.parentsOf(placed.roomEvent()));
    if (cited.size() > EVENTS_MAX) cited.pollFirstEntry();
  }

  boolean contains(Placed placed) {
    return cited.containsKey(placed.key());
  }

  boolean isEmpty() {
    return cited.isEmpty();
  }

  /** The last, and the end of the longest branch that it does not lead to, as after a split. */
  List<EventId> heads() {
    if (cited.isEmpty()) return List.of();
    EventId last = cited.lastKey().id();
    Set<Integer> reached = new HashSet<>(List.of(last.hint()));
    for (Map.Entry<OrderKey, List<Integer>> each : cited.descendingMap().entrySet())
      if (reached.contains(each.getKey().id().hint())) reached.addAll(each.getValue());
    Map<Integer, Integer> lengths = new HashMap<>();
    EventId other = null;
    int longest = BRANCH_MIN;
    for (Map.Entry<OrderKey, List<Integer>> each : cited.entrySet()) {
      EventId id = each.getKey().id();
      if (reached.contains(id.hint())) continue;
      int length = 1;
      for (int hint : each.getValue()) length = Math.max(length, 1 + lengths.getOrDefault(hint, 0));
      lengths.put(id.hint(), length);
      if (length < longest) continue;
      longest = length;
      other = id;
    }
    return other == null ? List.of(last) : List.of(last, other);
  }
}
