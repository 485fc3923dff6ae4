package harbor.node.recovery;

import harbor.node.time.OrderMarks;

/**
 * Whether the store that a node starts with lacks something that the node has shown. The order
 * marks count its events, evicted ones included, and stay behind when it is put back from a copy.
 *
 * <p>The count is written after the commit and is not synced, so a power cut can only leave it too
 * low. Nothing can show that a store is current: an image of the disk takes the marks back too.
 */
public enum StoreAge {
  /** Nothing speaks against the store. */
  UNKNOWN,

  /** The device began with an empty store, and has not caught up since. */
  NEW,

  /** The store was lost or is an old copy, and the node has not caught up since. */
  OLD;

  private static final long NEW_MARK = -1;

  static StoreAge of(OrderMarks marks, long heldCount) {
    long marked = marks.get(OrderMarks.HELD_COUNT);
    if (marks.isCopy() || heldCount < marked) return OLD;
    return heldCount == 0 || marked == NEW_MARK ? NEW : UNKNOWN;
  }

  /** Leaves word for the next start, so that a restart does not end a doubt. */
  void mark(OrderMarks marks, long heldCount) {
    long count =
        switch (this) {
          case UNKNOWN -> heldCount;
          case NEW -> NEW_MARK;
          case OLD -> Long.MAX_VALUE;
        };
    if (count != marks.get(OrderMarks.HELD_COUNT)) marks.put(OrderMarks.HELD_COUNT, count);
  }
}
