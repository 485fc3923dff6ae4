package harbor.sync.lane;

import harbor.sync.time.Timers;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Broadcasts items to phones that hear only half a second in every five, at a phase that nobody
 * knows. Each item is sent once in every half second of one such period, so that each of those
 * phones hears one copy.
 */
final class Repeater {
  static final int COPIES = 10;
  private static final int WINDOW_MILLIS = 500;
  static final int PERIOD_MILLIS = COPIES * WINDOW_MILLIS;

  /** Of the lane's pace. The copies also pause while talk waits. */
  private static final double SHARE = 0.8;

  /** More would be asked for again before it was sent. */
  private static final int PERIODS_QUEUED_MAX = 4;

  /** An answer that was begun while there was room is taken whole. */
  private static final int LONGEST_ANSWER_BYTES = 8_192;

  private final Lane lane;
  private final Pacer pacer;
  private final Timers.Alarm window;

  /** Encoded items in their order, each with the number of copies that are still to go. */
  private final Map<ByteBuffer, Integer> copiesLeft = new LinkedHashMap<>();

  private int queuedBytes;

  Repeater(Lane lane, Pacer pacer, Timers timers) {
    this.lane = lane;
    this.pacer = pacer;
    this.window = timers.alarm(this::sendCopies);
  }

  boolean hasRoom() {
    return queuedBytes < PERIODS_QUEUED_MAX * bytesPerWindow();
  }

  /** Returns false if it cannot be afforded, or too much is waiting. */
  boolean add(byte[] item) {
    ByteBuffer key = ByteBuffer.wrap(item);
    if (copiesLeft.containsKey(key)) return true;
    if (queuedBytes > LONGEST_ANSWER_BYTES + PERIODS_QUEUED_MAX * bytesPerWindow()
        || !lane.budget.affordsRepeats(COPIES * item.length)) return false;
    copiesLeft.put(key, COPIES);
    queuedBytes += item.length;
    if (!window.isSet()) window.after(0);
    return true;
  }

  private void sendCopies() {
    if (copiesLeft.isEmpty() || !lane.isOpen()) return;
    window.after(WINDOW_MILLIS);
    // Copies that waited in a queue would leave together, and miss some of the windows.
    if (lane.queuedBytes(Priority.LIVE) > bytesPerWindow()) return;
    int bytes = 0;
    for (Iterator<Map.Entry<ByteBuffer, Integer>> each = copiesLeft.entrySet().iterator();
        each.hasNext(); ) {
      Map.Entry<ByteBuffer, Integer> entry = each.next();
      byte[] item = new byte[entry.getKey().remaining()];
      entry.getKey().duplicate().get(item);
      bytes += item.length;
      if (bytes > bytesPerWindow()) break;
      lane.sendOnce(Priority.LIVE, item);
      if (entry.setValue(entry.getValue() - 1) == 1) {
        queuedBytes -= item.length;
        each.remove();
      }
    }
  }

  private int bytesPerWindow() {
    return Math.max(lane.room(), (int) (SHARE * pacer.bytesIn(WINDOW_MILLIS)));
  }
}
