package harbor.node.time;

import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the order clock keeps beside the device's keys, so that it outlives a lost or restored
 * store: for each room, a time that no event signed here has passed. This class keeps it in memory,
 * for simulations; {@link harbor.node.folder.OrderFile} keeps it on a disk.
 */
public class OrderMarks {
  // Other things that must outlive the store, under keys that are no room's id.
  static final EventId CORRECTION = key(1);
  static final EventId STEADY_EPOCH = key(2);
  static final EventId STEADY_OFFSET = key(3);
  static final EventId TIME_BASIS = key(4);
  static final EventId LAST_VENUE_TIME = key(5);
  static final EventId LEADS_UNCONFIRMED = key(6);
  public static final EventId HELD_COUNT = key(7);
  protected static final EventId FILE_IDENTITY = key(8);
  // Earlier releases have left a time under number 9.
  static final EventId LOST_TIME = key(10);
  protected static final EventId FILE_BIRTH = key(11);
  public static final EventId LOG_END = key(12);
  protected static final EventId FILE_STAMPED = key(13);
  public static final EventId SERVERS_LISTED = key(14);

  private static final int FIRST_LEFT_KEY = 256;

  private final Map<EventId, Long> marks = new HashMap<>();

  /** The marks under those keys once more, by number, since every turn of the node reads them. */
  private final long[] numbered = new long[16];

  private static EventId key(int number) {
    return new EventId(0, 0, number);
  }

  /** See {@link LeftMarks}. */
  public static EventId leftKey(int index) {
    return key(FIRST_LEFT_KEY + index);
  }

  /** For what is known of another server's badge. */
  public static EventId serverKey(int badge) {
    return new EventId(0, 1, badge);
  }

  /** For a device of another server's badge. */
  public static EventId deviceKey(DeviceId device) {
    return new EventId((long) device.user().number() << Integer.SIZE | device.tag(), 2, 0);
  }

  /** The badges that have a {@link #serverKey}. */
  public final List<Integer> serverBadges() {
    List<Integer> badges = new ArrayList<>();
    for (EventId key : marks.keySet()) if (key.equals(serverKey(key.low()))) badges.add(key.low());
    return badges;
  }

  /** Zero if nothing was ever put there. */
  public final long get(EventId key) {
    return isNumbered(key) ? numbered[key.low()] : marks.getOrDefault(key, 0L);
  }

  private boolean isNumbered(EventId key) {
    return key.high() == 0 && key.middle() == 0 && key.low() >= 0 && key.low() < numbered.length;
  }

  public final boolean has(EventId key) {
    return marks.containsKey(key);
  }

  final List<EventId> keys() {
    return new ArrayList<>(marks.keySet());
  }

  public void put(EventId key, long value) {
    marks.put(key, value);
    if (isNumbered(key)) numbered[key.low()] = value;
  }

  /**
   * Returns once all that was put would survive a power cut. Free if there is nothing new.
   *
   * @throws harbor.node.store.StorageException if the disk refuses. The next call tries again
   */
  public void sync() {}

  /** As {@link #sync}, but only so that all would survive the end of the process. */
  public void flush() {}

  /** Whether they were copied, so that the store beside them may have been put back with them. */
  public boolean isCopy() {
    return false;
  }
}
