package harbor.lab.check;

import harbor.lab.record.Line;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What the survivors show at the end. A room's first view stands for all, since all must agree. */
final class FinalViews {
  private final Map<String, Map<String, Line.View>> byRoom = new LinkedHashMap<>();
  private final Map<String, Integer> places = new HashMap<>();

  FinalViews(List<Line.View> views, double end, World world) {
    for (Line.View view : views) {
      if (view.t() >= end && world.survives(view.node())) {
        byRoom.computeIfAbsent(view.room(), unused -> new LinkedHashMap<>()).put(view.node(), view);
      }
    }
    for (String room : byRoom.keySet()) {
      List<String> messages = messages(room);
      for (int i = 0; i < messages.size(); i++) places.put(messages.get(i), i);
    }
  }

  /** By node. */
  Map<String, Line.View> of(String room) {
    return byRoom.getOrDefault(room, Map.of());
  }

  Optional<Line.View> first(String room) {
    return of(room).values().stream().findFirst();
  }

  /** In order; empty if the room has no final view. */
  List<String> messages(String room) {
    return first(room).map(Line.View::messages).orElse(List.of());
  }

  Set<String> messages() {
    return places.keySet();
  }

  boolean list(String id) {
    return places.containsKey(id);
  }

  /** The message's place in its room; negative if it has none. */
  int place(String id) {
    return places.getOrDefault(id, -1);
  }
}
