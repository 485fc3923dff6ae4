package harbor.sync.lane;

import harbor.sync.link.Link;
import harbor.sync.time.Timers;

/** What the pongs of one connection show of its path. */
final class RoundTrips {
  private static final int USUAL_BYTES_MAX = 22_000;

  private final SharedChannel channel;

  /** In bytes a millisecond. */
  private final int usualRate;

  private boolean isFar = true;
  private long quickestMillis = Timers.NEVER;
  private long lastMillis;
  private double smoothedMillis;

  /** How much two round trips in a row differ, as in RFC 3550. A queue changes more slowly. */
  private double jitterMillis;

  RoundTrips(Link.Medium medium, SharedChannel channel) {
    this.channel = channel;
    // First guesses only.
    boolean isSlow = medium == Link.Medium.BLUETOOTH;
    this.usualRate = isSlow ? 11 : 100;
    this.smoothedMillis = isSlow ? 2_000 : 20;
  }

  void note(long millis) {
    if (millis < quickestMillis / 2) {
      // The earlier ones were of a peer that was still starting, or of a full channel.
      smoothedMillis = (double) millis;
      jitterMillis = 0;
      isFar = channel.showsDistance(millis);
    } else {
      smoothedMillis += (millis - smoothedMillis) / 4;
      jitterMillis += (Math.abs(millis - lastMillis) - jitterMillis) / 8;
    }
    lastMillis = millis;
    quickestMillis = Math.min(quickestMillis, millis);
    channel.notePong(millis, isFar ? quickestMillis : 0);
  }

  /**
   * The round trip on a free channel. A peer that is met behind a queue would take that for its
   * distance, and add its own queue to it. So it counts as the nearest, unless it is plainly not.
   */
  long leastMillis() {
    return isFar ? quickestMillis : channel.quickestMillis();
  }

  boolean isOnACongestedChannel() {
    return channel.isCongested();
  }

  double smoothedMillis() {
    return smoothedMillis;
  }

  /** The longest that shows no queue. */
  long unqueuedMillis() {
    return leastMillis() * 5 / 4 + (long) (2 * jitterMillis);
  }

  /** A pong that has not come by then is most likely lost. */
  long timeoutMillis() {
    return (long) (smoothedMillis * 1.25 + 3 * jitterMillis) + 20;
  }

  /** What such a link usually carries in a round trip and this time. */
  double usualBytesIn(long millis) {
    return Math.min(
        USUAL_BYTES_MAX, usualRate * (Math.min(smoothedMillis, (double) leastMillis()) + millis));
  }
}
