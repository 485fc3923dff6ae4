package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Which contenders each state event follows: cites, directly or not. It is the transitive closure,
 * with one bit for each contender, and is only made if a cut has to be held against a contender.
 */
final class Precedence {
  private final StateGraph graph;
  private final Contenders contenders;
  private final Map<EventId, Integer> bits = new HashMap<>();
  private final Map<EventId, BitSet> followed = new HashMap<>();

  Precedence(StateGraph graph, Contenders contenders) {
    this.graph = graph;
    this.contenders = contenders;
  }

  boolean follows(Placed later, Placed contender) {
    if (followed.isEmpty()) graph.all().forEach(this::add);
    return requireNonNull(followed.get(later.id())).get(requireNonNull(bits.get(contender.id())));
  }

  private void add(Placed event) {
    BitSet past = new BitSet(0);
    for (Placed cited : graph.citedBy(event)) past.or(requireNonNull(followed.get(cited.id())));
    if (contenders.contains(event)) {
      past.set(bits.size());
      bits.put(event.id(), bits.size());
    }
    followed.put(event.id(), past);
  }
}
