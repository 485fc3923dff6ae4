package harbor.sync.lane;

import harbor.sync.time.Timers;
import java.util.Arrays;

/**
 * The longest round trip that a lane has without any queue of this node's making. Jitter, a path
 * that has grown longer and a neighbour's busy radio all make pongs late, and no pace cures them.
 *
 * <p>The node's own queue is at most what it would be on the slowest link that must work. Whatever
 * delay is left beyond that is the lane's. {@code PacerTest} needs it.
 */
final class RoundTripCeiling {
  /** In bytes a millisecond. */
  static final double SLOWEST_RATE = 2;

  private static final int SAMPLES = 16;

  /** Of the delay beyond the least round trip: the next sample may be longer than any so far. */
  private static final double MARGIN_LEARNT = 0.25;

  private static final double MARGIN_KEPT = 0.6;

  private final Timers timers;
  private final long[] latest = new long[SAMPLES];
  private int next;
  private double millis;

  /** When the slowest link would have carried all that was sent. */
  private double drainedAt = (double) Timers.LONG_AGO;

  RoundTripCeiling(Timers timers) {
    this.timers = timers;
  }

  /** 0 until some delay has been shown not to be this node's. */
  double millis() {
    return millis;
  }

  void sent(int bytes) {
    drainedAt = Math.max(drainedAt, (double) timers.now()) + bytes / SLOWEST_RATE;
  }

  /** The longest that a frame sent now can wait behind this node's earlier ones. */
  long ownQueueMaxMillis() {
    return (long) Math.max(0, drainedAt - timers.now());
  }

  /**
   * A pong has come, so all before its ping has been carried. And since a queue only adds to a
   * round trip, the ceiling is not far above the latest ones.
   */
  void note(long roundTripMillis, long leastMillis, long bytesSincePing) {
    drainedAt = Math.min(drainedAt, timers.now() - leastMillis + bytesSincePing / SLOWEST_RATE);
    latest[next] = roundTripMillis;
    next = (next + 1) % SAMPLES;
    long longest = Arrays.stream(latest).max().orElse(0);
    millis = Math.min(millis, longest + MARGIN_KEPT * (longest - leastMillis));
  }

  void raiseTo(long roundTripMillis, long leastMillis) {
    millis = Math.max(millis, roundTripMillis + MARGIN_LEARNT * (roundTripMillis - leastMillis));
  }

  void forget() {
    millis = 0;
  }
}
