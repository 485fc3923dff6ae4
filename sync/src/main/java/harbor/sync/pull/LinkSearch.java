package harbor.sync.pull;

import harbor.sync.frame.Item;
import harbor.sync.lane.Neighbour;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A server asks no room's members for anything, but for this: a message waits there for its
 * sender's earlier ones. Whoever has answered it holds those, and may be several strangers away.
 */
final class LinkSearch {
  private static final int ROOMS_AT_ONCE = 4;

  private final Round.Means means;
  private final Map<Integer, RoomSweep> byRoom = new LinkedHashMap<>();

  LinkSearch(Round.Means means) {
    this.means = means;
  }

  void start(int room, @Nullable Neighbour bringer) {
    if (byRoom.size() >= ROOMS_AT_ONCE || byRoom.containsKey(room)) return;
    Routes routes = means.routes();
    List<Neighbour> sides = routes.subscribers(room);
    if (bringer != null && bringer.lane.isOpen()) sides = List.of(bringer);
    else if (sides.isEmpty()) sides = routes.peers();
    if (sides.isEmpty()) return;
    Neighbour side = sides.get(means.local().random.nextInt(sides.size()));
    if (side.saysServer() || side.lane.channel.wasLatelyFull()) return;
    byRoom.put(room, new RoomSweep(means, side, Item.Query.REACH_MAX, room));
  }

  boolean isRunning() {
    return !byRoom.isEmpty();
  }

  void advance() {
    byRoom.values().removeIf(RoomSweep::advance);
  }
}
