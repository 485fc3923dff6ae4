package harbor.room;

import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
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
import java.util.stream.Collectors;

/** A room's last accepted talk, from which new talk takes its parents. See {@link LooseEnds}. */
final class RecentTalk {
  private static final int EVENTS_MAX = 16;

  /** Shorter branches come of talk that crosses on the air, and are not worth four bytes. */
  private static final int BRANCH_MIN = 4;

  private static final long RUSH_MILLIS = 5_000;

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

  /**
   * The last, and the end of the longest branch that it does not lead to, as after a split. The
   * first words after a rush cite the last three instead, which warns a reader who has missed it.
   */
  List<EventId> headsAt(long time) {
    if (cited.isEmpty()) return List.of();
    long endedAt = cited.lastKey().time();
    if (cited.size() == EVENTS_MAX
        && endedAt - cited.firstKey().time() < RUSH_MILLIS
        && time - endedAt > RUSH_MILLIS)
      return cited.descendingKeySet().stream()
          .limit(RoomEvent.PARENTS_MAX)
          .map(OrderKey::id)
          .collect(Collectors.toList());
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
