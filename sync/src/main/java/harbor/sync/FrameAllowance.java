package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;

/**
 * Bounds the work that one frame may cause. An item of five bytes can call for hundreds of reads,
 * or for a pass over all that is held, and a frame has room for thousands of items. The allowance
 * is more than an honest frame needs. What is left of a frame that has spent it counts as lost.
 *
 * <p>Work is counted and not timed, so that runs replay. The unit is some 20 ns of a server's core.
 */
final class FrameAllowance {
  private static final long READ = 1_000;

  /** It goes through its stream's whole window. */
  private static final long SPAN = 25 * READ;

  /** It has each of the asker's rooms looked up. */
  private static final long RECALL = 50 * READ;

  /** It has an event and its room looked up. */
  private static final long ROOM_TIME_QUERY = 3 * READ;

  /** It has a signature checked, or up to three made. */
  private static final long SIGNATURE = 8 * READ;

  private static final long PER_FRAME = 500 * READ;

  /** A request names an event in four bytes. */
  private static final long PER_BYTE = READ / 4;

  /** Honest listings and digests in one frame do not overlap, so a few passes do for them all. */
  private static final long PER_EVENT_HELD = 40;

  private final SyncContext context;
  private long forItems;
  private long spentMax;

  FrameAllowance(SyncContext context) {
    this.context = context;
  }

  void open(int frameBytes) {
    spentMax = spent() + PER_FRAME + PER_BYTE * frameBytes + PER_EVENT_HELD * context.held.size();
  }

  /** Whether the next item of the frame may be handled. The first always may. */
  boolean admits(Item item) {
    if (spent() > spentMax) return false;
    if (item instanceof Item.Span) forItems += SPAN;
    if (item instanceof Item.Claim) forItems += READ;
    if (item instanceof Item.Recall) forItems += RECALL;
    if (item instanceof Item.RoomTimeQuery) forItems += ROOM_TIME_QUERY;
    if (item instanceof Item.ServerReceipt || item instanceof Item.Awaited) forItems += SIGNATURE;
    if (item instanceof Item.Depositing || item instanceof Item.Overdue) forItems += SIGNATURE;
    return true;
  }

  private long spent() {
    return forItems + READ * context.readCount() + context.held.stepCount();
  }
}
