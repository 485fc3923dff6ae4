package harbor.node.delivery;

import harbor.node.store.OwnEvent;
import harbor.room.graph.Placed;
import java.util.List;

/** Holds a message's mark back, for as long as its file or its key has not come as far. */
public interface MarkLimit {
  /** With the mark that readers are to see. */
  default OwnEvent limit(OwnEvent own) {
    return own;
  }

  /** The own messages that are marked as only here, and whose files are. */
  default List<Placed> withFileOnlyHere() {
    return List.of();
  }
}
