package harbor.room;

import harbor.room.Branches.Branch;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.window.LooseEnds;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** A room's last accepted talk, from which new talk takes its parents. See {@link LooseEnds}. */
final class RecentTalk {
  private static final int EVENTS_MAX = 16;
  private static final long RUSH_MILLIS = 5_000;

  private final NavigableSet<OrderKey> keys = new TreeSet<>();

  void add(Placed talk) {
    keys.add(talk.key());
    if (keys.size() > EVENTS_MAX) keys.pollFirst();
  }

  boolean contains(Placed placed) {
    return keys.contains(placed.key());
  }

  /**
   * The last talk, and the end of the longest other branch. Three parents warn a reader that
   * citations prove too little here, so they are given only after a rush, or where two would leave
   * much talk uncited.
   *
   * @param branches the longest first
   * @param taken how many of the new talk's parents are no talk
   */
  List<EventId> headsAt(long time, List<Branch> branches, int taken) {
    if (keys.isEmpty()) return List.of();
    OrderKey last = keys.last();
    if (keys.size() == EVENTS_MAX
        && last.time() - keys.first().time() < RUSH_MILLIS
        && time - last.time() > RUSH_MILLIS)
      return keys.descendingSet().stream()
          .limit(RoomEvent.PARENTS_MAX)
          .map(OrderKey::id)
          .collect(Collectors.toList());
    List<Branch> others = new ArrayList<>(branches);
    others.removeIf(branch -> branch.end().equals(last));
    int cited = RoomEvent.PARENTS_MAX - 2 - taken;
    if (others.stream().skip(cited).mapToInt(Branch::length).sum() >= EVENTS_MAX)
      cited = RoomEvent.PARENTS_MAX - 1;
    List<EventId> heads = new ArrayList<>(List.of(last.id()));
    others.stream().limit(cited).forEach(branch -> heads.add(branch.end().id()));
    return heads;
  }
}
