package harbor.lab.sim;

import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.setup.OwnRooms;
import harbor.lab.setup.Setup;
import harbor.node.store.MemoryStore;
import java.util.HashMap;
import java.util.Map;

/**
 * What each simulated node holds of the set-up when it first starts: a server all of it, and a
 * phone its own rooms.
 */
final class StartingDisks {
  private final OwnRooms ownRooms;

  /** By {@link NodeSpec#holdsUntil}. */
  private final Map<Double, MemoryStore> wholeUntil = new HashMap<>();

  private final MemoryStore empty = new MemoryStore();

  /**
   * @param whole holds all of the set-up
   */
  StartingDisks(Scenario scenario, Setup setup, MemoryStore whole) {
    ownRooms = new OwnRooms(setup, whole.events());
    wholeUntil.put(0.0, whole);
    MemoryStore part = new MemoryStore();
    double from = Double.NEGATIVE_INFINITY;
    for (double until : scenario.offTimes()) {
      setup.replay(from, until, part);
      wholeUntil.put(until, part.copy());
      from = until;
    }
    wholeUntil.values().forEach(MemoryStore::freeze);
    empty.freeze();
  }

  MemoryStore of(NodeSpec node) {
    MemoryStore whole = wholeUntil.get(node.holdsUntil());
    if (whole == null) return new MemoryStore();
    if (!ownRooms.areAllFor(node)) return whole.copy();
    MemoryStore disk = empty.copy();
    ownRooms.copy(node, whole.events(), disk);
    return disk;
  }
}
