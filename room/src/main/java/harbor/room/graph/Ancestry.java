package harbor.room.graph;

import harbor.room.event.EventId;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The links from each event to its device's previous one, for the chains that some cut names. A
 * device can fork, so a lower sequence proves nothing: the links must be followed. Each is read
 * from the store once, however many cuts share it, and takes 12 bytes beside its id.
 *
 * <p>The links form a tree, whose nodes are {@link IdNumbers numbers}. Its root, {@link
 * IdNumbers#NONE}, is above the first event of every chain. Each node has a jump pointer (Myers,
 * "An applicative random-access stack", 1983), so that any ancestor is reached in a logarithmic
 * number of steps.
 */
final class Ancestry {
  private static final int ROOT = IdNumbers.NONE;

  private final IdNumbers numbers;
  private final IntUnaryOperator previousOf;
  private final PagedInts parents = new PagedInts();
  private final PagedInts jumps = new PagedInts();

  /** 0 for the root, and for what is not loaded. */
  private final PagedInts depths = new PagedInts();

  Ancestry(IdNumbers numbers, IntUnaryOperator previousOf) {
    this.numbers = numbers;
    this.previousOf = previousOf;
  }

  /** Reads a placed event's chain, back to the first event that is known already. */
  int load(EventId tip) {
    PagedInts unknown = new PagedInts();
    int count = 0;
    int node = numbers.add(tip);
    for (; node != ROOT && depths.get(node) == 0; node = previousOf.applyAsInt(node)) {
      unknown.set(count++, node);
    }
    while (count > 0) {
      int parent = node;
      int over = jumps.get(parent);
      int beyond = jumps.get(over);
      int depth = depths.get(parent);
      int depthOver = depths.get(over);
      node = unknown.get(--count);
      parents.set(node, parent);
      depths.set(node, depth + 1);
      jumps.set(node, depth - depthOver == depthOver - depths.get(beyond) ? beyond : parent);
    }
    return node;
  }

  /** {@link IdNumbers#NONE} if the event leads to no tip that was loaded. */
  int find(EventId id) {
    int node = numbers.find(id);
    return depths.get(node) > 0 ? node : IdNumbers.NONE;
  }

  /** Whether an event is one of these tips, which are in pre-order, or is reached from one. */
  boolean leadsToAny(EventId id, List<Integer> tips) {
    int node = find(id);
    if (node == IdNumbers.NONE) return false;
    if (tips.size() == 1) return leadsTo(node, tips.get(0));
    int found = Collections.binarySearch(tips, node, this::compare);
    int next = -found - 1;
    return found >= 0 || (next < tips.size() && leadsTo(node, tips.get(next)));
  }

  /** Keeps the tips in pre-order. */
  void insert(int node, List<Integer> tips) {
    int found = Collections.binarySearch(tips, node, this::compare);
    if (found < 0) tips.add(-found - 1, node);
  }

  /** Whether one node is the other, or is reached from it by following previous events. */
  boolean leadsTo(int one, int other) {
    return ancestorAt(other, depths.get(one)) == one;
  }

  private int ancestorAt(int node, int wanted) {
    for (int depth = depths.get(node); depth > wanted; ) {
      int jump = jumps.get(node);
      int depthThere = depths.get(jump);
      node = depthThere >= wanted ? jump : parents.get(node);
      depth = depthThere >= wanted ? depthThere : depth - 1;
    }
    return node;
  }

  /** Pre-order, in which a node is directly followed by all that it leads to. */
  int compare(int one, int other) {
    int left = ancestorAt(one, depths.get(other));
    int right = ancestorAt(other, depths.get(one));
    if (left == right) return Integer.compare(depths.get(one), depths.get(other));
    while (parents.get(left) != parents.get(right)) {
      PagedInts up = jumps.get(left) != jumps.get(right) ? jumps : parents;
      left = up.get(left);
      right = up.get(right);
    }
    return Integer.compare(left, right);
  }
}
