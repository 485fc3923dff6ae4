package harbor.sync.lane;

import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;

/**
 * Learns a lane's round trip and capacity, and spaces frames to match.
 *
 * <p>Loss says nothing about congestion on a radio that loses a tenth of its frames anyway. Delay
 * does: queues fill before they drop. So pings ride among the data, and when they come back late
 * the rate falls to just under what the lane was seen to deliver. Delay that is still there at a
 * pace too low to fill any link is not this node's queue, and goes into a {@link RoundTripCeiling}.
 */
final class Pacer {
  private static final double BOLDNESS_MIN = 0.012;
  private static final double BOLDNESS_MAX = 0.1;

  /** Far below the usual pace, a long run of prompt pongs means that the trouble is over. */
  private static final double BOLDNESS_RECOVERING_MAX = 0.25;

  /** So many pings in a row are lost in a queue that overflows, and hardly ever on the air. */
  private static final int UNANSWERED_IN_OVERFLOW = 10;

  private static final int SAMPLES_TO_TRUST = 4;
  private static final long BURST_MILLIS = 150;
  private static final long PING_IDLE_MILLIS = 120_000;
  static final int ROUND_TRIP_MIN_MILLIS = 120;

  /** Every wait is counted in round trips, and a replayed pong or a lying hub can suggest any. */
  static final int ROUND_TRIP_MAX_MILLIS = 12_000;

  private static final long BUSY_PROCESSOR_MILLIS = 1_200;
  private static final long BASE_SPAN_MILLIS = 180_000;

  /** A longer queue than this, both ways together, is one that drops nothing. */
  private static final long UNBOUNDED_QUEUE_MILLIS = 4_500;

  /** The share of what is delivered that is sent while a long queue drains. */
  private static final double DRAINING_SHARE = 0.6;

  /** As long as a frame can stand in a queue. */
  private static final long CROWDED_MILLIS = 2_000;

  /** A round trip may be this much longer than the least, and a fifth more, without being late. */
  private static final long SLACK_MILLIS = 200;

  /** A ping and its pong each wait for a frame or two that a radio has been handed already. */
  private static final int RADIO_BUFFER_BYTES = 1_200;

  /** Anyone can call for pongs, and the frames that wait their turn must get most of the pace. */
  private static final int JUMPS_PER_TURN = 3;

  private record Probe(long sentAt, long bytesBefore, long ownQueueMaxMillis) {}

  private final Timers timers;
  private final double usualRate;
  private final boolean quick;
  private final boolean stream;
  private final Map<Integer, Probe> probes = new BoundedMap<>(32);
  private final RoundTripCeiling ceiling;

  /** In bytes a millisecond. */
  private double rate;

  private double capacity;
  private double reserved;

  /** What a slow radio adds to {@link #SLACK_MILLIS}. */
  private double radioMillis;

  private long lastSample;
  private long slowedAt = Timers.LONG_AGO;
  private double boldness = 3 * BOLDNESS_MIN;
  private double roundTrip;
  private long baseRoundTrip = Timers.NEVER;
  private long crowdedAt = Timers.LONG_AGO;
  private long baseAt = Timers.LONG_AGO;
  private double freeAt = (double) Timers.LONG_AGO;
  private long limitedAt = Timers.LONG_AGO;
  private long bytesSent;
  private Probe lastPing = new Probe(Timers.LONG_AGO, 0, 0);
  private Probe lastAnswered = lastPing;
  private long answeredAt = Timers.LONG_AGO;
  private long firstPingAt = Timers.NEVER;
  private boolean mayProbe = true;
  private int unanswered;
  private int samples;
  private int jumps;

  Pacer(Link.Medium medium, Timers timers) {
    this.timers = timers;
    this.ceiling = new RoundTripCeiling(timers);

    // First guesses only.
    usualRate =
        switch (medium) {
          case BLUETOOTH -> 11;
          case WIFI -> 100;
          case INTERNET -> 500;
        };
    quick = medium == Link.Medium.WIFI;
    stream = medium == Link.Medium.INTERNET;
    rate = usualRate;
    capacity = usualRate;
    roundTrip = medium == Link.Medium.BLUETOOTH ? 2_000 : 100;
  }

  int roundTripMillis() {
    return (int) Math.min(ROUND_TRIP_MAX_MILLIS, Math.max(ROUND_TRIP_MIN_MILLIS, roundTrip));
  }

  boolean hasMeasured() {
    return samples > 0;
  }

  double bytesIn(long millis) {
    return rate * millis;
  }

  /** How long so many bytes take at the present pace. */
  int millisFor(int bytes) {
    return (int) (bytes / rate);
  }

  /**
   * What the round trip is at least, until it has been measured well: half the time for which a
   * first pong has been awaited, and then the quickest so far. The first guess may be forty times
   * too short, and repeats at that pace can fill a channel so that no pong ever comes to correct
   * it.
   */
  int earlyRoundTripMillis() {
    if (firstPingAt == Timers.NEVER || samples >= 2 * SAMPLES_TO_TRUST) return 0;
    if (samples > 0) return (int) Math.min(baseRoundTrip, ROUND_TRIP_MAX_MILLIS);
    return (int) Math.min(timers.since(firstPingAt) / 2, ROUND_TRIP_MAX_MILLIS);
  }

  /** Takes a hub's word for the round trip, unless it was just measured here. */
  void adoptRoundTrip(int millis) {
    if (timers.since(answeredAt) > 10_000) roundTrip = millis;
  }

  /**
   * Takes a pace that it has heard for its own, if that is far lower and nothing better is known.
   */
  void expect(double bytesPerMilli) {
    if (isLimited() || bytesPerMilli > rate / 2) return;
    rate = Math.max(usualRate / 6, bytesPerMilli);
    capacity = rate;
    boldness = 3 * BOLDNESS_MIN;
  }

  /** How long until the next frame may go. */
  long waitMillis() {
    long wait = untilTurnMillis();
    if (wait > 0) limitedAt = timers.now();
    else jumps = 0;
    return Math.max(0, wait);
  }

  /**
   * Whether a ping or pong should go now, out of turn. At a low pace one frame's wait is enough to
   * make it late, and neighbours who are all slow would keep each other so on an empty channel.
   */
  boolean letsProbeJumpAhead() {
    if (untilTurnMillis() <= SLACK_MILLIS / 4 || jumps == JUMPS_PER_TURN) return false;
    jumps++;
    return true;
  }

  private long untilTurnMillis() {
    return (long) Math.ceil(freeAt - BURST_MILLIS - timers.now());
  }

  /** Probing for more builds a queue, which is worth it only for one who has much waiting. */
  void setBacklog(long bytes) {
    mayProbe = bytes > rate * 3_000 || rate < usualRate * 0.95;
  }

  /** No delay slows it below so many bytes a millisecond, since it is for others to yield. */
  void reserve(double bytesPerMilli) {
    reserved = bytesPerMilli;
  }

  /** The radio is known to send no more bytes a millisecond than this. */
  void limitTo(double rateMax) {
    rate = Math.min(rate, rateMax);
    capacity = Math.min(capacity, rateMax);
    radioMillis = Math.max(0, RADIO_BUFFER_BYTES / rateMax - SLACK_MILLIS);
  }

  void sent(int bytes) {
    bytesSent += bytes;
    ceiling.sent(bytes);
    freeAt = Math.max(freeAt, (double) timers.now()) + bytes / rate;
  }

  boolean wantsPing() {
    long since = timers.since(lastPing.sentAt());
    if (since < Math.max(100, roundTrip / 4)) return false;
    if (bytesSent - lastPing.bytesBefore() > Math.max(1_500, rate * 250)) return true;
    boolean unsure =
        samples < SAMPLES_TO_TRUST || isLate(roundTrip) || roundTrip < baseRoundTrip * 0.9;
    return since > (unsure ? 3 * roundTrip * (1 + unanswered) : PING_IDLE_MILLIS);
  }

  /** Returns its serial. One that could be guessed could be answered before it was sent. */
  int ping(Random random) {
    firstPingAt = Math.min(firstPingAt, timers.now());
    // A queue that is overrun several times over swallows the pings too.
    if (++unanswered % 16 == 0 && isLimited() && timers.since(answeredAt) > 3 * roundTrip) {
      slowTo(rate * 0.7);
    }
    // What was taken for the lane's own delay may have been the full queue of others.
    if (unanswered == UNANSWERED_IN_OVERFLOW) ceiling.forget();
    int serial = random.nextInt(1 << Byte.SIZE * Item.Ping.SERIAL_BYTES);
    lastPing = new Probe(timers.now(), bytesSent, ceiling.ownQueueMaxMillis());
    probes.put(serial, lastPing);
    return serial;
  }

  /** How long ago an unanswered ping was sent. */
  OptionalLong ageOf(int serial) {
    Probe probe = probes.get(serial);
    return probe == null ? OptionalLong.empty() : OptionalLong.of(timers.since(probe.sentAt()));
  }

  /**
   * Returns whether the answer was late.
   *
   * @param othersQueue being late is no reason to slow down
   */
  boolean pong(int answered, boolean othersQueue) {
    Probe probe = probes.remove(answered);
    if (probe == null) return false;
    long sample = timers.since(probe.sentAt());

    // A neighbour that was frozen or still starting answers late once, and that must not stick.
    // But a stream's peer has just shaken hands, and no guess fits every line.
    if (sample < roundTrip * 0.6 || (stream && samples == 0)) roundTrip = (double) sample;
    else roundTrip += (Math.min((double) sample, 4 * roundTrip + 200) - roundTrip) * 0.3;
    samples++;
    if (sample <= baseRoundTrip || (timers.since(baseAt) > BASE_SPAN_MILLIS && !isLimited())) {
      baseRoundTrip = sample;
      baseAt = timers.now();
    }
    unanswered = 0;
    ceiling.note(sample, baseRoundTrip, bytesSent - probe.bytesBefore());
    long notOwn = sample - probe.ownQueueMaxMillis();
    if (rate < RoundTripCeiling.SLOWEST_RATE && isLate((double) notOwn) && !othersQueue) {
      ceiling.raiseTo(notOwn, baseRoundTrip);
      boldness = BOLDNESS_MAX;
    }
    // Over a shorter span, jitter would swamp the measurement.
    long span = timers.since(answeredAt);
    if (span < Math.max(150, allowed(1) * 0.8)) return isLate((double) sample);
    boolean draining = sample < lastSample - 250;
    boolean piling = !quick && sample > lastSample && sample > allowed(1) + UNBOUNDED_QUEUE_MILLIS;
    lastSample = sample;
    double delivered = (double) (probe.bytesBefore() - lastAnswered.bytesBefore()) / span;
    if (isLate((double) sample)) {
      if (piling && isLimited() && delivered < rate) fallTo(delivered);
      else if (probe.sentAt() > slowedAt && !draining && !othersQueue)
        slowDown(delivered, sample - (long) allowed(1));
    } else if (rate < capacity * 0.9
        || (mayProbe && isLimited() && roundTrip < allowed(1.15) + 60)) {
      speedUp();
    }
    lastAnswered = probe;
    answeredAt = timers.now();
    return isLate((double) sample);
  }

  /**
   * While a queue stands, what is delivered is the capacity; unless it overflows, which hides it.
   */
  private void slowDown(double delivered, long queueMillis) {
    double drain = queueMillis > 1_600 ? DRAINING_SHARE : queueMillis > 1_000 ? 0.78 : 0.88;
    // A node that was not sending at its limit has learnt nothing about the capacity.
    if (!isLimited()) return;
    double share = Math.min(rate * 1.1, Math.max(delivered, rate * 0.6));
    // What a crowd leaves over for a moment is not the capacity, which is slow to unlearn.
    if (timers.since(crowdedAt) > CROWDED_MILLIS) capacity = Math.max(share, capacity * drain);
    // On a quick link a short delay is more often a busy processor than a queue, and no pace cures
    // that. A lower pace than this has shown that the link is not quick.
    boolean mayBeBusy = quick && queueMillis < BUSY_PROCESSOR_MILLIS && rate >= usualRate / 2;
    slowTo(Math.max(share * drain, mayBeBusy ? usualRate / 2 : 0));
    capacity = Math.max(capacity, rate);
    boldness = BOLDNESS_MIN;
    slowedAt = timers.now();
  }

  /** All at once, since each further cut would wait for a ping to pass through the whole queue. */
  private void fallTo(double delivered) {
    slowTo(delivered * DRAINING_SHARE);
    capacity = Math.max(delivered, rate);
    boldness = BOLDNESS_MIN;
    slowedAt = timers.now();
  }

  /** Quickly back to what worked, then past it, the more boldly the longer nothing goes wrong. */
  private void speedUp() {
    if (rate < capacity * 0.9) {
      rate = Math.min(capacity * 0.95, rate * 1.5);
    } else {
      rate *= 1 + boldness;
      double most = rate < usualRate / 4 ? BOLDNESS_RECOVERING_MAX : BOLDNESS_MAX;
      boldness = Math.min(most, boldness * 1.3);
      capacity = rate;
    }
  }

  private void slowTo(double slower) {
    rate = Math.max(Math.min(1, usualRate / 10), Math.min(rate, Math.max(slower, reserved)));
  }

  private boolean isLate(double sample) {
    return sample > allowed(1.2) + SLACK_MILLIS;
  }

  /** This multiple of the least round trip, unless the lane is known to take longer by itself. */
  private double allowed(double multiple) {
    return Math.max(baseRoundTrip * multiple + radioMillis, ceiling.millis());
  }

  private boolean isLimited() {
    return timers.since(limitedAt) < roundTrip + 200;
  }

  /** What those who do not measure the channel for themselves are putting on it. */
  void noteUnpaced(double bytesPerSecond) {
    if (bytesPerSecond >= capacity * 500) crowdedAt = timers.now();
  }
}
