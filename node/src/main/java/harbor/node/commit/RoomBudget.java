package harbor.node.commit;

/** How much of the rooms that nobody has opened may stay in memory. */
final class RoomBudget {
  /** What a decoded state event takes, with its part of the room's resolution. */
  private static final int BYTES_PER_EVENT = 1_100;

  /** What a server's indexes and the rest take in a venue of two million events. */
  private static final long OTHER_BYTES = 200L << 20;

  private static final int SHARES_OF_THE_REST = 5;
  private static final int EVENTS_MIN = 10_000;

  private RoomBudget() {}

  /** In state events. */
  static long forThisHeap() {
    long spareBytes = Runtime.getRuntime().maxMemory() - OTHER_BYTES;
    return Math.max(EVENTS_MIN, spareBytes / SHARES_OF_THE_REST / BYTES_PER_EVENT);
  }
}
