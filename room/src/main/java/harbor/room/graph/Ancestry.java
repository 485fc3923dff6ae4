package harbor.room.graph;

import harbor.room.event.EventId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The links from each event to its device's previous one, for the chains that some cut names. A
 * device can fork, so a lower sequence proves nothing: the links must be followed. Each is read
 * from the store once, however many cuts share it, and takes about 100 bytes.
 *
 * <p>The links form a tree. Each node has a jump pointer (Myers, "An applicative random-access
 * stack", 1983), so that any ancestor is reached in a logarithmic number of steps.
 */
final class Ancestry {
  /** An event, or the root that is above the first event of every chain. */
  static final class Node {
    private final Node parent;
    private final Node jump;
    private final int depth;
    private final int serial;

    private Node() {
      parent = this;
      jump = this;
      depth = 0;
      serial = 0;
    }

    private Node(Node parent, int serial) {
      this.parent = parent;
      this.serial = serial;
      depth = parent.depth + 1;
      Node over = parent.jump;
      jump = parent.depth - over.depth == over.depth - over.jump.depth ? over.jump : parent;
    }

    /** Whether this is the other node, or is reached from it by following previous events. */
    boolean leadsTo(Node other) {
      return other.ancestorAt(depth).serial == serial;
    }

    private Node ancestorAt(int wanted) {
      Node node = this;
      while (node.depth > wanted) node = node.jump.depth >= wanted ? node.jump : node.parent;
      return node;
    }
  }

  private final Function<EventId, @Nullable EventId> previousOf;
  private final Node root = new Node();
  private final Map<EventId, Node> nodes = new HashMap<>();

  Ancestry(Function<EventId, @Nullable EventId> previousOf) {
    this.previousOf = previousOf;
  }

  /** Reads a placed event's chain, back to the first event that is known already. */
  Node load(EventId tip) {
    Deque<EventId> unknown = new ArrayDeque<>();
    EventId id = tip;
    for (; id != null && !nodes.containsKey(id); id = previousOf.apply(id)) {
      unknown.push(id);
    }
    Node node = nodes.getOrDefault(id, root);
    for (EventId each : unknown) {
      node = new Node(node, nodes.size() + 1);
      nodes.put(each, node);
    }
    return node;
  }

  /** Null if the event leads to no tip that was loaded. */
  @Nullable Node find(EventId id) {
    return nodes.get(id);
  }

  /** Pre-order, in which a node is directly followed by all that it leads to. */
  static int compare(Node one, Node other) {
    Node left = one.ancestorAt(other.depth);
    Node right = other.ancestorAt(one.depth);
    if (left.serial == right.serial) return Integer.compare(one.depth, other.depth);
    while (left.parent.serial != right.parent.serial) {
      boolean apartAbove = left.jump.serial != right.jump.serial;
      left = apartAbove ? left.jump : left.parent;
      right = apartAbove ? right.jump : right.parent;
    }
    return Integer.compare(left.serial, right.serial);
  }
}
