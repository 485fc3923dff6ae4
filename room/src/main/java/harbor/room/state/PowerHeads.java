package harbor.room.state;

import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** What an honest power event names in {@code after}: section 7 of the protocol. */
final class PowerHeads {
  private PowerHeads() {}

  /** Standing events that no standing one follows, then losers that no contender follows. */
  static List<EventId> of(StateGraph graph, Contenders contenders, List<Placed> order, Walk walk) {
    List<Placed> latestFirst = new ArrayList<>(order);
    Collections.reverse(latestFirst);
    List<EventId> heads = new ArrayList<>();
    for (Placed head : headsAmong(walk::stands, latestFirst, graph)) {
      // Every event needs the creation anyway.
      if (contenders.contains(head)) heads.add(head.id());
    }
    for (Placed head : headsAmong(contenders::contains, latestFirst, graph)) {
      if (!walk.stands(head)) heads.add(head.id());
    }
    return heads;
  }

  /** The standing events of these users that no other of them follows. */
  static List<EventId> by(
      Predicate<UserId> users,
      StateGraph graph,
      Contenders contenders,
      List<Placed> order,
      Walk walk) {
    List<Placed> latestFirst = new ArrayList<>(order);
    Collections.reverse(latestFirst);
    Predicate<Placed> counts =
        each ->
            contenders.contains(each) && walk.stands(each) && users.test(each.roomEvent().sender());
    List<EventId> heads = new ArrayList<>();
    for (Placed head : headsAmong(counts, latestFirst, graph)) heads.add(head.id());
    return heads;
  }

  private static List<Placed> headsAmong(
      Predicate<Placed> counts, List<Placed> latestFirst, StateGraph graph) {
    List<Placed> heads = new ArrayList<>();
    Set<EventId> followed = new HashSet<>();
    for (Placed event : latestFirst) {
      if (!followed.contains(event.id())) {
        if (!counts.test(event)) continue;
        heads.add(event);
      }
      for (Placed cited : graph.citedBy(event)) followed.add(cited.id());
    }
    return heads;
  }
}
