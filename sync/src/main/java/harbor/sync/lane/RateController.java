package harbor.sync.lane;

import harbor.sync.link.Link;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;

/**
 * Congestion control for all the connections of one radio together. Loss says nothing on a radio
 * that loses a tenth of its frames anyway, so the rate follows the queue that the {@link
 * SharedChannel} shows, by a proportional and derivative rule.
 */
final class RateController {
  /** Of the aim: a shorter queue is only jitter. */
  private static final double EMPTY_SHARE = 0.6;

  /** Frames are dropped at 2 s, after which a queue no longer shows how much is too much. */
  private static final long OVERFLOW_MILLIS = 1_600;

  private static final double QUEUE_GAIN = 0.2;
  private static final double GROWTH_GAIN = 0.4;
  private static final double FACTOR_MIN = 0.6;
  private static final double BLIND_FACTOR = 0.8;
  private static final double PROBE_FACTOR = 1.08;
  private static final double SLOW_START_FACTOR = 1.25;

  /** Talk must not wait for probing on a long path, where steps are few. */
  private static final double HASTE_PER_SECOND = 0.25;

  private static final double HASTE_FACTOR_MAX = 1.5;

  /** Each step favours the slower a little, so that rates come to match the numbers of peers. */
  private static final double FAIRNESS = 0.5;

  private static final int SHARES_MAX = 8;

  /** In bytes a second. */
  private static final double RATE_MIN = 100;

  /** Half of what the slowest link that must work carries. */
  private static final double HARMLESS_RATE = 1_000;

  private static final long BURST_MILLIS = 100;

  private final SharedChannel channel;
  private final PathDelay path;
  private final Timers timers;
  private final boolean awaited;
  private final DecayingCounter sentLately;
  private final DecayingCounter sentUsually;
  private double rate;

  /** What was being sent before the delay rose. */
  private double provenRate;

  /** Half of what was being sent when the channel last became congested, as TCP's ssthresh. */
  private double threshold;

  private boolean wasCongested;
  private boolean slowStart = true;
  private double freeAt = (double) Timers.LONG_AGO;
  private long formerQueueMillis;
  private long adjustedAt = Timers.LONG_AGO;
  private long limitedAt = Timers.LONG_AGO;
  private int shares = 1;

  RateController(
      SharedChannel channel, PathDelay path, Link.Medium medium, Timers timers, boolean awaited) {
    this.awaited = awaited;
    this.channel = channel;
    this.path = path;
    this.timers = timers;
    this.sentLately = new DecayingCounter(timers, 3_000);
    this.sentUsually = new DecayingCounter(timers, 30_000);
    // A first guess only, and low enough for a crowd that all starts at once.
    this.rate = medium == Link.Medium.BLUETOOTH ? 1_000 : 50_000;
  }

  /** How long until more may be sent, with so many peers waiting. */
  long waitMillis(int peers) {
    shares = Math.min(peers, awaited ? SHARES_MAX : 1);
    adjust();
    long wait = (long) Math.ceil(freeAt - BURST_MILLIS - timers.now());
    if (wait <= 0) return 0;
    limitedAt = timers.now();
    return Math.min(wait, channel.stepMillis());
  }

  /** For every frame, paced or not. */
  void sent(int bytes) {
    sentLately.add(bytes);
    sentUsually.add(bytes);
    // What did not wait is paid for afterwards, but not for ever.
    double latest = timers.now() + Math.max(2.0 * channel.stepMillis(), 2_000 * bytes / rate);
    freeAt = Math.min(latest, Math.max(freeAt, (double) timers.now()) + 1_000 * bytes / rate);
  }

  /** Whether it has just held something back. */
  boolean isLimiting() {
    return timers.since(limitedAt) < 2 * channel.stepMillis();
  }

  /** Whether this node sends as fast as it may, and fast enough to keep a queue standing. */
  boolean isPressing() {
    return isLimiting() && rate > HARMLESS_RATE;
  }

  /** For every sample of the queue. */
  void review() {
    if (path.isTolerable()) provenRate = sentUsually.perSecond();
    if (channel.isCongested() && !wasCongested) threshold = sentLately.perSecond() / 2;
    wasCongested = channel.isCongested();
    if (wasCongested) adjust();
  }

  /** The cuts were made for a queue that was none, and on a long path steps are few. */
  void undoCuts(RateController other) {
    rate = Math.max(Math.max(rate, HARMLESS_RATE), provenRate + other.provenRate);
    // Jitter would hide the queue that ends a slow start.
    slowStart = path.deviationMillis() < channel.aimMillis();
  }

  private void adjust() {
    long step = channel.stepMillis();
    if (timers.since(adjustedAt) < step || !channel.hasNewsSince(adjustedAt)) return;
    if (timers.since(adjustedAt) > 4 * step) formerQueueMillis = channel.queueMillis(awaited);
    adjustedAt = timers.now();
    double before = rate;
    double factor = factor(channel.queueMillis(awaited), channel.aimMillis(), step);
    formerQueueMillis = channel.queueMillis(awaited);
    if (channel.queueMillis(awaited) > channel.aimMillis()) slowStart = false;
    // A rate that was not used has not been tested, and cutting it would change nothing.
    if (channel.isCongested() && factor < 1) rate = Math.min(rate, 1.5 * sentLately.perSecond());
    if (factor < 1 || isLimiting()) rate = rate * factor + Math.sqrt(FAIRNESS * shares * rate);
    // The step for fairness can balance the cuts at any rate, and so would never let a queue drain.
    if (path.isInDoubt()) {
      double most = path.hasJustEased() ? before : before * FACTOR_MIN;
      rate = Math.min(rate, Math.max(HARMLESS_RATE, most));
    }
    rate = Math.max(RATE_MIN, rate);
  }

  private double factor(long queueMillis, double aimMillis, long stepMillis) {
    if (channel.isBlind()) return isLimiting() ? BLIND_FACTOR : 1;
    if (queueMillis > OVERFLOW_MILLIS) return FACTOR_MIN;
    if (queueMillis < aimMillis * EMPTY_SHARE) {
      boolean hastens =
          (awaited || (rate < threshold && threshold > 2 * HARMLESS_RATE)) && path.millis() == 0;
      double haste =
          hastens
              ? Math.min(
                  HASTE_FACTOR_MAX, 1 + HASTE_PER_SECOND * channel.usualRoundTripMillis() / 1_000)
              : 1;
      return Math.max(haste, slowStart || isRecovering() ? SLOW_START_FACTOR : PROBE_FACTOR);
    }

    double pressure =
        QUEUE_GAIN * (queueMillis - aimMillis) + GROWTH_GAIN * (queueMillis - formerQueueMillis);
    return Math.max(FACTOR_MIN, 1 - pressure / stepMillis);
  }

  /**
   * One overflow can leave the rate at its minimum, and on a long path probing would then take over
   * a minute to reach one that is of use. Under jitter, though, a prompt frame is only chance.
   */
  private boolean isRecovering() {
    return rate < HARMLESS_RATE && path.isTolerable();
  }
}
