package harbor.sync.lane;

import harbor.sync.frame.Item;
import harbor.sync.time.Timers;

/** How this node's store stands to one neighbour's. */
public final class PeerSyncState {
  /** As the neighbour last told it. */
  public Item.Appetite appetite = Item.Appetite.WIDEST;

  /** Whether their last comparison of whole stores was let go. */
  public boolean apart;

  /** Whether such a comparison has ever matched, so that it holds this node's enrolment. */
  public boolean hasMatched;

  /**
   * Whether it is a server whose log this one has read to the end, and keeps up with. What it names
   * is then on its way, and no gap unless the log shows one.
   */
  public boolean isLevelByLog;

  /** Whether the two are a gateway and its home server, on their stream. */
  public boolean isOnTheLine;

  /** Whether another gateway's stream carries the events that this one's would. */
  public boolean isStandby;

  /** When a sweep last showed too large a difference, and where its range began. */
  public long abandonedAt = Timers.LONG_AGO;

  public long abandonedTo;

  /** When it last asked about this node's store. */
  public long sweptAt = Timers.LONG_AGO;

  /** When it was last told that another was being given the listing. */
  public long passedOverAt = Timers.LONG_AGO;
}
