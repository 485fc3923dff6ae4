package harbor.node;

import harbor.room.event.EventId;
import java.util.HashMap;
import java.util.Map;

/**
 * What the order clock keeps beside the device's keys, so that it outlives a lost or restored
 * store: for each room, a time that no event signed here has passed. This class keeps it in memory,
 * for simulations; {@link harbor.node.folder.OrderFile} keeps it on a disk.
 */
public class OrderMarks {
  private final Map<EventId, Long> marks = new HashMap<>();

  /** Zero if nothing was ever put there. */
  public final long get(EventId key) {
    return marks.getOrDefault(key, 0L);
  }

  public void put(EventId key, long value) {
    marks.put(key, value);
  }

  /**
   * Returns once all that was put would survive a power cut. Free if there is nothing new.
   *
   * @throws harbor.node.store.StorageException if the disk refuses. The next call tries again
   */
  public void sync() {}
}
