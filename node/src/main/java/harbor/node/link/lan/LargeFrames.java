package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/**
 * Notices a network that passes small multicast and drops large, as a tunnel between access points
 * may. Now and then a node follows a large frame with a beacon that names its size. One that keeps
 * hearing such beacons, and never the frames, takes multicast to be blocked.
 *
 * <p>The beacon goes straight behind its frame, so that a full queue drops both or neither. Sent
 * apart, they would make a full channel look like a limit on size.
 */
final class LargeFrames {
  private static final int SMALL_BYTES_MAX = PathMtu.DATAGRAM_BYTES_MIN - Packet.FRAME_HEADER_BYTES;

  /** A report follows so many bytes, or else waits so long, which keeps its cost near 1%. */
  private static final int REPORT_AFTER_BYTES = 4_000;

  private static final long REPORT_AFTER_MILLIS = 10_000;
  private static final long MEMORY_MILLIS = 2 * REPORT_AFTER_MILLIS;
  private static final int MISSES_MAX = 6;

  /**
   * Once all use unicast, nothing would show that the network has been mended, or that the reports
   * were forged. So multicast is tried again after this long, and one more miss ends that trial.
   */
  private static final long RETRY_MILLIS = 60_000;

  private static final long FORGET_MILLIS = 300_000;

  private final Wire wire;
  private int largestSent;
  private int bytesSent;
  private long nowMillis;
  private long reportedMillis = Long.MIN_VALUE / 2;
  private int largestHeard;
  private long largestHeardMillis;
  private int smallestMissed = Integer.MAX_VALUE;
  private int misses;
  private long missedMillis;

  LargeFrames(Wire wire) {
    this.wire = wire;
  }

  /** Call this straight after a frame has been multicast. */
  void sent(int bytes) {
    if (bytes <= SMALL_BYTES_MAX) return;
    largestSent = Math.max(largestSent, bytes);
    bytesSent += bytes;
    // The largest frames tell most, so a report waits as long again for one of them.
    int patience = bytes == largestSent ? 1 : 2;
    if (bytesSent < patience * REPORT_AFTER_BYTES
        && nowMillis - reportedMillis < patience * REPORT_AFTER_MILLIS) return;
    wire.multicast(Kind.BEACON, new WireWriter().fixed(2, bytes).toBytes());
    largestSent = 0;
    bytesSent = 0;
    reportedMillis = nowMillis;
  }

  void tick(long nowMillis) {
    this.nowMillis = nowMillis;
    if (areDropped() && nowMillis - missedMillis >= RETRY_MILLIS) misses--;
    if (misses > 0 && nowMillis - missedMillis >= FORGET_MILLIS) forgetMisses();
  }

  /** Takes a frame or a beacon that came by multicast. */
  void heard(Packet packet, long nowMillis) {
    int length = packet.body().length;
    if (nowMillis - largestHeardMillis > MEMORY_MILLIS) largestHeard = 0;
    if (packet.kind() == Kind.GROUP_FRAME) {
      if (length >= smallestMissed) forgetMisses();
      if (length < largestHeard) return;
      largestHeard = length;
      largestHeardMillis = nowMillis;
    } else if (length == 2) {
      int reported = (int) new WireReader(packet.body()).fixed(2);
      if (reported <= largestHeard) return;
      smallestMissed = Math.min(smallestMissed, reported);
      misses = Math.min(misses + 1, MISSES_MAX);
      missedMillis = nowMillis;
    }
  }

  boolean areDropped() {
    return misses == MISSES_MAX;
  }

  private void forgetMisses() {
    misses = 0;
    smallestMissed = Integer.MAX_VALUE;
  }
}
