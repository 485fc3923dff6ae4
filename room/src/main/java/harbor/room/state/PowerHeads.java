package harbor.room.state;

import harbor.room.event.EventId;
import harbor.room.graph.Placed;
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
    for (Placed head : headsAmong(walk::stands, Set.of(), latestFirst, graph)) {
      // Every event needs the creation anyway.
      if (contenders.contains(head)) heads.add(head.id());
    }
    for (Placed head : headsAmong(contenders::contains, Set.of(), latestFirst, graph)) {
      if (!walk.stands(head)) heads.add(head.id());
    }
    return heads;
  }

  /** Of the standing events that count, those that neither another nor a cited event follows. */
  static List<Placed> among(
      Predicate<Placed> counts,
      Set<EventId> cited,
      StateGraph graph,
      Contenders contenders,
      List<Placed> order,
      Walk walk) {
    List<Placed> latestFirst = new ArrayList<>(order);
    Collections.reverse(latestFirst);
    return headsAmong(
        each -> contenders.contains(each) && walk.stands(each) && counts.test(each),
        cited,
        latestFirst,
        graph);
  }

  private static List<Placed> headsAmong(
      Predicate<Placed> counts, Set<EventId> known, List<Placed> latestFirst, StateGraph graph) {
    List<Placed> heads = new ArrayList<>();
    Set<EventId> followed = new HashSet<>(known);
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
