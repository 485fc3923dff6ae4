package harbor.node;

/**
 * Whether the store that a node starts with lacks something that the node has shown. The order
 * marks count the events in it, and stay behind when it is put back from a copy.
 */
enum StoreAge {
  /** The machine has run on, and the store and the marks are as the last run left them. */
  CURRENT,

  /** The machine may have started from an image of its whole disk, and nothing would show that. */
  UNKNOWN,

  /** The store is empty or an old copy, and the node has not caught up since. */
  OLD;

  /** A file's time of change and the write that set it are no further apart. */
  private static final long WRITE_MILLIS = 1_000;

  /** A power cut can keep that time, and lose the write. */
  private static final long UNSYNCED_MILLIS = 60_000;

  static StoreAge of(OrderMarks marks, long heldCount, boolean machineRanOn) {
    long marked = marks.get(OrderMarks.HELD_COUNT);
    boolean copied = marks.changedLaterByMillis() > (machineRanOn ? WRITE_MILLIS : UNSYNCED_MILLIS);
    if (copied || heldCount == 0 || heldCount < marked) return OLD;
    return machineRanOn && heldCount == marked ? CURRENT : UNKNOWN;
  }

  /** Leaves word for the next start, so that a restart does not end a doubt. */
  void mark(OrderMarks marks, long heldCount) {
    long count = this == CURRENT ? heldCount : this == OLD ? Long.MAX_VALUE : 0;
    if (count != marks.get(OrderMarks.HELD_COUNT)) marks.put(OrderMarks.HELD_COUNT, count);
  }
}
