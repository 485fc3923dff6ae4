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

  /** On a free channel, losses must exceed this share to outweigh the growth. */
  private static final double LOSS_BORNE = 0.25;

  /** The queue is then short beside the round trip, so any wait for a pong leaves the link idle. */
  private static final long LONG_PATH_MILLIS = 500;

  private static final int PINGS_PER_WINDOW = 4;
  private static final int PINGS_PER_LONG_WINDOW = 16;
  private static final int PING_GAP_MIN_BYTES = 1_000;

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

  /** Of the aim to the last round trip. */
  private double ratio = 2;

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
    return bytesSent - bytesConfirmed >= (isOnALongPath() ? PACE_GAIN : 1) * bytes;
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
    double gap = bytes / PINGS_PER_WINDOW;
    if (isOnALongPath())
      gap = Math.min(gap, Math.max(PING_GAP_MIN_BYTES, bytes / PINGS_PER_LONG_WINDOW));
    return bytesSent > bytesMarked && (isFull() || bytesSent - bytesMarked >= gap);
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
    excusedMillis =
        Math.min(excusedMillis, Math.max(0, roundTripMillis - roundTrips.leastMillis()));
    long aimMillis = roundTrips.unqueuedMillis() + excusedMillis * 9 / 8 + queueAimMillis;
    slowStart &= 2 * roundTripMillis < aimMillis + roundTrips.leastMillis() + excusedMillis;
    ratio = slowStart ? 2 : Math.min(2, (double) aimMillis / roundTripMillis);
    // A window that was not used has not been tested.
    double most = Math.max(bytes, Math.max(firstBytes(), 2.0 * mark.bytesInFlight()));
    if (ratio >= 1 || bytes > HELD_DOWN_BYTES) openedAt = timers.now();
    boolean isInDoubt = timers.since(openedAt) > PATIENCE_MILLIS;
    bytes += share * (GAIN * (ratio - 1) * bytes + (isInDoubt ? 0 : STEP_BYTES));
    bytes = Math.min(bytes, Math.min(most, BYTES_MAX));
    if (bytes >= BYTES_MIN) return;
    bytes = BYTES_MIN;
    excusedMillis = roundTripMillis - roundTrips.leastMillis();
    slowStart = true;
  }

  /** A short buffer overflows before it shows any delay. A poor radio keeps the first window. */
  void lost(int count) {
    boolean isLate = ratio < 1;
    double least = isLate ? 2 * BYTES_MIN : firstBytes();
    double weight = GAIN * (isLate ? 1 : ratio - 1) / LOSS_BORNE;
    bytes = Math.max(Math.min(bytes, least), bytes - weight * count);
  }

  double bytesPerSecond() {
    return 1_000 * bytes / roundTrips.smoothedMillis();
  }

  private boolean isOnALongPath() {
    return Math.min(roundTrips.smoothedMillis(), (double) roundTrips.leastMillis()) + excusedMillis
        > LONG_PATH_MILLIS;
  }

  private double firstBytes() {
    return roundTrips.usualBytesIn(queueAimMillis / 8);
  }
}
