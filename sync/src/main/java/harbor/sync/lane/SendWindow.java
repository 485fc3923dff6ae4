package harbor.sync.lane;

import harbor.sync.time.Timers;

/**
 * How many bytes of one kind may be on their way to one peer. As in FAST TCP and Swift, the window
 * is scaled by how the round trip compares with an aim, which settles it at what the path carries
 * in that time. Loss says little on a radio. Frames are spread over the round trip, so a window can
 * be smaller than a frame.
 */
final class SendWindow {
  private static final int BYTES_MAX = 256 * 1024;

  /** What each round trip adds, so that windows on one channel come to be alike. */
  private static final int STEP_BYTES = 100;

  /** The share of the way to the aim that a round trip goes. With more, the queue swings. */
  private static final double GAIN = 0.5;

  /** For each byte that is lost. Growth makes up for the tenth that a radio loses anyway. */
  private static final int LOSS_WEIGHT = 2;

  private static final double PACE_GAIN = 1.25;
  private static final long BURST_MIN_MILLIS = 20;
  private static final long PAUSE_MILLIS = 2_000;

  /**
   * A window that has been held below this for so long is let fall to its least. A queue then
   * drains, since all who keep it do the same. What stays is the path's own delay.
   */
  private static final int HELD_DOWN_BYTES = 700;

  private static final long PATIENCE_MILLIS = 4_000;
  private static final int BYTES_MIN = 100;

  /** The state at a ping. */
  record Mark(long bytesSent, long bytesInFlight, double window) {}

  private final RoundTrips roundTrips;
  private final Timers timers;
  private final long queueAimMillis;
  private double bytes;
  private long bytesSent;
  private long bytesMarked;
  private long bytesConfirmed;
  private long sentAt = Timers.LONG_AGO;
  private double freeAt = (double) Timers.LONG_AGO;
  private long openedAt;
  private long excusedMillis;
  private boolean slowStart = true;
  private boolean isTested;
  private boolean isLate;

  /**
   * @param queueAimMillis the queue that it may keep standing
   */
  SendWindow(RoundTrips roundTrips, Timers timers, long queueAimMillis) {
    this.roundTrips = roundTrips;
    this.timers = timers;
    this.queueAimMillis = queueAimMillis;
    this.bytes = firstBytes();
    this.openedAt = timers.now();
  }

  /** Whether only a pong can make room. */
  boolean isFull() {
    return bytesSent - bytesConfirmed >= bytes;
  }

  /** How long until the next frame may go. */
  long waitMillis() {
    if (isFull()) return Timers.NEVER;
    double burstMillis = Math.max(BURST_MIN_MILLIS, roundTrips.smoothedMillis() / 8);
    return (long) Math.max(0, Math.ceil(freeAt - burstMillis - timers.now()));
  }

  void sent(int count) {
    if (count == 0) return;
    if (timers.since(sentAt) > PAUSE_MILLIS + 4 * roundTrips.smoothedMillis() && !isFull()) {
      // All has arrived or is lost, and what the path carried then says little now.
      bytesConfirmed = bytesSent;
      bytesMarked = bytesSent;
      bytes = Math.min(bytes, firstBytes());
      slowStart = true;
      isTested = false;
    }
    if (!isTested && roundTrips.isOnACongestedChannel()) bytes = Math.min(bytes, HELD_DOWN_BYTES);
    sentAt = timers.now();
    bytesSent += count;
    freeAt =
        Math.max(freeAt, (double) sentAt) + count * roundTrips.smoothedMillis() / PACE_GAIN / bytes;
  }

  boolean wantsPing() {
    return bytesSent > bytesMarked && (isFull() || bytesSent - bytesMarked >= bytes / 4);
  }

  Mark mark() {
    bytesMarked = bytesSent;
    return new Mark(bytesSent, bytesSent - bytesConfirmed, bytes);
  }

  /** All that was sent before the mark has left the path. */
  void confirm(Mark mark, long roundTripMillis) {
    double share = Math.min(1, (mark.bytesSent() - bytesConfirmed) / mark.window());
    if (share <= 0) return;
    bytesConfirmed = mark.bytesSent();
    isTested |= 2 * mark.bytesInFlight() >= mark.window();
    long plainAimMillis = roundTrips.unqueuedMillis() + queueAimMillis;
    excusedMillis =
        Math.min(excusedMillis, Math.max(0, roundTripMillis - roundTrips.leastMillis()));
    long aimMillis = plainAimMillis + excusedMillis;
    slowStart &= 2 * roundTripMillis < aimMillis + roundTrips.leastMillis() + excusedMillis;
    double ratio = slowStart ? 2 : Math.min(2, (double) aimMillis / roundTripMillis);
    // A window that was not used has not been tested.
    double most = Math.max(bytes, Math.max(firstBytes(), 2.0 * mark.bytesInFlight()));
    isLate = ratio < 1;
    if (!isLate || bytes > HELD_DOWN_BYTES) openedAt = timers.now();
    boolean isInDoubt = timers.since(openedAt) > PATIENCE_MILLIS;
    bytes += share * (GAIN * (ratio - 1) * bytes + (isInDoubt ? 0 : STEP_BYTES));
    bytes = Math.min(bytes, Math.min(most, BYTES_MAX));
    if (bytes >= BYTES_MIN) return;
    bytes = BYTES_MIN;
    excusedMillis = roundTripMillis * 5 / 4 - plainAimMillis;
    slowStart = true;
  }

  /** A short buffer overflows before it shows any delay. A poor radio keeps the first window. */
  void lost(int count) {
    double least = isLate ? 2 * BYTES_MIN : firstBytes();
    bytes = Math.max(Math.min(bytes, least), bytes - LOSS_WEIGHT * count);
  }

  double bytesPerSecond() {
    return 1_000 * bytes / roundTrips.smoothedMillis();
  }

  private double firstBytes() {
    return roundTrips.usualBytesIn(queueAimMillis / 8);
  }
}
