package harbor.sync.lane;

import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * How much catch-up may be on its way in a stream. A stream drops nothing and keeps order, so what
 * is written too soon stands in front of talk and pongs, on a thin line for minutes.
 *
 * <p>A pong confirms all that was written before its ping. As in FAST TCP, the window is scaled by
 * how the round trip compares with a target, which settles it at what the line carries in that
 * time.
 */
final class StreamWindow {
  /** Two seconds of the slowest line that must work, beyond what that holds in a round trip. */
  private static final int BYTES_MIN = 4_000;

  private static final int BYTES_FIRST = 2 * BYTES_MIN;
  private static final long PAUSE_MILLIS = 15_000;

  /** Well below the unsent bytes at which a link closes its stream. */
  private static final int BYTES_MAX = 1 << 20;

  private static final long QUEUE_AIM_MILLIS = 600;

  /** A lost segment holds up the stream for a round trip, which must not pass for a queue. */
  private static final long LOSS_ALLOWANCE_MAX_MILLIS = 2_000;

  /**
   * A base that is not seen again for so long is measured anew, since the path may have changed.
   */
  private static final long BASE_LASTS_MILLIS = 30_000;

  /** The other end may have had no room for a pong. */
  static final long PING_AGAIN_MILLIS = 2_000;

  private record Mark(long atMillis, long bytesSent, long bytesInFlight) {}

  private final Timers timers;
  private final Map<Integer, Mark> marks = new BoundedMap<>(64);
  private double bytes = BYTES_FIRST;
  private long sentAt = Timers.LONG_AGO;
  private long bytesSent;
  private long bytesConfirmed;
  private Mark lastMark = new Mark(Timers.LONG_AGO, 0, 0);
  private long baseMillis = Timers.NEVER;
  private long baseSeenAt;
  private boolean measuringBase;

  StreamWindow(Timers timers) {
    this.timers = timers;
  }

  boolean isOpen() {
    return !measuringBase && bytesInFlight() < bytes;
  }

  void sent(int catchUpBytes) {
    if (catchUpBytes == 0) return;
    // What the line carried before a pause says little of what it carries now.
    if (timers.since(sentAt) > PAUSE_MILLIS) bytes = Math.min(bytes, BYTES_FIRST);
    sentAt = timers.now();
    bytesSent += catchUpBytes;
  }

  boolean wantsPing() {
    long unmarked = bytesSent - lastMark.bytesSent();
    if (isOpen()) return unmarked >= bytes / 4;
    return unmarked > 0
        || (bytesInFlight() == 0 && lastMark.bytesInFlight() > 0)
        || timers.since(lastMark.atMillis()) >= PING_AGAIN_MILLIS;
  }

  void pinged(int serial) {
    lastMark = new Mark(timers.now(), bytesSent, bytesInFlight());
    marks.put(serial, lastMark);
  }

  /**
   * @param peerIsSending the pong may have waited behind the peer's own catch-up
   */
  void pong(int serial, boolean peerIsSending) {
    Mark mark = marks.remove(serial);
    if (mark == null) return;
    long roundTripMillis = Math.max(1, timers.since(mark.atMillis()));
    bytesConfirmed = Math.max(bytesConfirmed, mark.bytesSent());
    noteBase(roundTripMillis, mark.bytesInFlight() == 0, peerIsSending);

    long aimMillis =
        baseMillis + Math.min(baseMillis, LOSS_ALLOWANCE_MAX_MILLIS) + QUEUE_AIM_MILLIS;
    double fitting = mark.bytesInFlight() * Math.min(2, (double) aimMillis / roundTripMillis);
    // Little may have been in flight because there was little to send, which is no reason to
    // shrink.
    bytes = roundTripMillis > aimMillis ? Math.min(bytes, fitting) : Math.max(bytes, fitting);
    bytes = Math.max(bytesMin(), Math.min(BYTES_MAX, bytes));
  }

  private void noteBase(long roundTripMillis, boolean wasEmpty, boolean peerIsSending) {
    boolean stale = timers.since(baseSeenAt) > BASE_LASTS_MILLIS && !peerIsSending;
    if (roundTripMillis <= baseMillis || (stale && wasEmpty)) {
      baseMillis = roundTripMillis;
      baseSeenAt = timers.now();
      stale = false;
    }
    // Only a window that is held down can be the victim of a base that is too low.
    measuringBase = stale && (measuringBase || bytes <= bytesMin());
  }

  private double bytesMin() {
    return BYTES_MIN + RoundTripCeiling.SLOWEST_RATE * baseMillis;
  }

  private long bytesInFlight() {
    return bytesSent - bytesConfirmed;
  }
}
