package harbor.room.state;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The joins that a server had before a closing was made, and that the closing therefore keeps:
 * section 5.4 of the protocol. A joiner can choose her date, but not when a server heard of her.
 */
final class WitnessedJoins {
  private final List<Placed> keeps = new ArrayList<>();
  private final Map<EventId, List<Body.Keep>> byListed = new HashMap<>();

  /** For an accepted {@code KEEP} that {@linkplain Placed#vouchesForJoins vouches for joins}. */
  void add(Placed keep) {
    keeps.add(keep);
    Body.Keep body = (Body.Keep) keep.roomEvent().body();
    for (EventId id : body.talk())
      byListed.computeIfAbsent(id, same -> new ArrayList<>(1)).add(body);
  }

  boolean cameBefore(Placed join, Placed closing) {
    EventId id = closing.id();
    return byListed.getOrDefault(join.id(), List.of()).stream().anyMatch(keep -> keep.lists(id));
  }

  List<Placed> keeps() {
    return keeps;
  }
}
