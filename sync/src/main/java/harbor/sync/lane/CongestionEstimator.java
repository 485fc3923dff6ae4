package harbor.sync.lane;

import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.function.Predicate;

/**
 * How long a cycle of the {@link SlotScheduler} must be for a crowd to fill its channel and no
 * more.
 *
 * <p>Every frame says what its sender's cycle was. The right cycle is then theirs, times how far
 * they over- or underfill the channel. That is the same for all who hear the same air, and allows
 * for the seconds that the news took. What is heard while a queue stands is the capacity.
 */
final class CongestionEstimator {
  private static final long STEP_MILLIS = 250;
  private static final long LOAD_SPAN_MILLIS = 1_200;
  private static final long QUEUE_AIM_MILLIS = 200;
  private static final long QUEUE_STANDING_MILLIS = 600;
  private static final long QUEUE_ALARMING_MILLIS = 900;
  private static final long QUEUE_FULL_MILLIS = 1_600;

  /** A queue is worked off over this long. */
  private static final double DRAIN_MILLIS = 4_000;

  /** Demand may have grown since those frames left, so spare air is taken up only gradually. */
  private static final double HASTE_PER_SECOND = 0.6;

  private static final double PROBE_PER_SECOND = 0.01;
  private static final double CYCLE_MIN_MILLIS = 40;
  private static final double CYCLE_MAX_MILLIS = 24_000;

  /** A full channel hides how much more was offered, so the first guess must be a cautious one. */
  private static final double GUESS_MILLIS_PER_SENDER = 200;

  private static final int GUESS_SENDERS_MAX = 60;
  private static final long ACTIVE_MILLIS = 10_000;

  /** Signed talk is the one sign of load that cannot be forged, so the cycle must fit it. */
  private static final double MILLIS_PER_PIECE = 50;

  private static final long TALK_SPAN_MILLIS = 20_000;

  /** No radio is overloaded by less. */
  private static final double PIECES_PER_SECOND_MIN = 3;

  /** Nor is a channel full with fewer bytes a second. */
  static final double LOAD_MIN = 1_000;

  /** A hub that lives answers a rush with stamps sooner than this. */
  private static final long BLIND_MILLIS = 3_000;

  private final Timers timers;
  private final NeighbourTable neighbourTable;
  private final QueueGauge queue;
  private final DecayingCounter talk;
  private final DecayingCounter paced;
  private final DecayingCounter unpaced;

  /** Unpaced bytes, each times its sender's cycle. */
  private final DecayingCounter demand;

  private double formerQueueMillis;
  private double capacity;
  private double peakLoad;
  private double cycleMillis;
  private long adjustedAt;
  private long calmAt;

  /** The connections of the same radio show a short queue, so no stamps are needed. */
  boolean knownCalm;

  CongestionEstimator(Timers timers, NeighbourTable neighbourTable, QueueGauge queue) {
    this.timers = timers;
    this.neighbourTable = neighbourTable;
    this.queue = queue;
    this.talk = new DecayingCounter(timers, TALK_SPAN_MILLIS);
    this.paced = new DecayingCounter(timers, LOAD_SPAN_MILLIS);
    this.unpaced = new DecayingCounter(timers, LOAD_SPAN_MILLIS);
    this.demand = new DecayingCounter(timers, LOAD_SPAN_MILLIS);
    this.adjustedAt = timers.now();
    this.calmAt = timers.now();
  }

  /** A frame of one who sends much, and measures the channel for itself. */
  void countPaced(int bytes) {
    paced.add(bytes);
    adjust();
  }

  void countUnpaced(int bytes, long sendersCycleMillis) {
    unpaced.add(bytes);
    demand.add((double) bytes * sendersCycleMillis);
    adjust();
  }

  double unpacedBytesPerSecond() {
    return unpaced.perSecond();
  }

  /** The most that the channel was ever heard to carry, in bytes a second. */
  double peakLoad() {
    return peakLoad;
  }

  /** Live talk has come, and its signature was good. */
  void noteTalk(int pieces) {
    talk.add(pieces);
  }

  /** Whether there is talk enough for an overload to be believed on the word of others. */
  boolean isPlausible() {
    return talk.perSecond() >= PIECES_PER_SECOND_MIN;
  }

  /** 0 while the channel has room for all. */
  long cycleMillis() {
    adjust();
    return (long) cycleMillis;
  }

  private void adjust() {
    if (timers.since(adjustedAt) < STEP_MILLIS) return;
    double seconds = timers.since(adjustedAt) / 1_000.0;
    adjustedAt = timers.now();
    peakLoad = Math.max(peakLoad, load());
    long queueMillis = queue.millis();
    boolean full = queueMillis > QUEUE_FULL_MILLIS;
    // A queue that paced senders made is theirs to mind, unless it overflows and others can help.
    if (unpaced.count() < paced.count() / (full ? 8 : 2)) queueMillis = 0;
    boolean begins = cycleMillis == 0;
    boolean blind = isRushingBlind();
    if (begins && !blind && (queueMillis < QUEUE_ALARMING_MILLIS || load() < LOAD_MIN)) return;

    if (begins) formerQueueMillis = (double) queueMillis;
    double pressure = pressure(queueMillis, seconds);
    // The extra bytes make the cycle fade in silence.
    double fitting = pressure * demand.count() / (unpaced.count() + 100);
    // A load that does not heed the cycle must not keep it up once the queue has gone.
    double fall = Math.min(pressure, queueMillis > QUEUE_STANDING_MILLIS ? 0.95 : 0.7);
    double least = cycleMillis * StrictMath.pow(fall, HASTE_PER_SECOND * seconds);
    double guess = begins || full || blind ? guessMillis() : 0;
    double most = Math.min(CYCLE_MAX_MILLIS, MILLIS_PER_PIECE * talk.count());
    cycleMillis = Math.min(most, Math.max(fitting, Math.max(least, guess)));
    if (cycleMillis < CYCLE_MIN_MILLIS) cycleMillis = 0;
  }

  /**
   * With no hub nobody sees the queue, and a full channel could not even elect one. So the crowd
   * crawls until it has one, whose first stamps then come through an empty queue.
   */
  private boolean isRushingBlind() {
    boolean rushing = isPlausible() && (cycleMillis > 0 || unpaced.perSecond() > LOAD_MIN);
    if (!rushing || knownCalm) calmAt = timers.now();
    return queue.isBlind() && timers.since(calmAt) > BLIND_MILLIS;
  }

  private double guessMillis() {
    Predicate<Neighbour> active = each -> each.silentMillis() < ACTIVE_MILLIS;
    return GUESS_MILLIS_PER_SENDER * neighbourTable.latest(GUESS_SENDERS_MAX, active).size();
  }

  private double load() {
    return 1 + paced.perSecond() + unpaced.perSecond();
  }

  /** The load, as a multiple of what it should be. */
  private double pressure(long queueMillis, double seconds) {
    double load = load();
    if (queueMillis > QUEUE_STANDING_MILLIS) capacity = load;
    else capacity = Math.max(load, capacity * (1 + PROBE_PER_SECOND * seconds));
    // What is offered beyond the capacity is not heard, and shows only as the queue's growth.
    double growth = (queueMillis - formerQueueMillis) / LOAD_SPAN_MILLIS;
    formerQueueMillis += growth * Math.min(LOAD_SPAN_MILLIS, 1_000 * seconds);
    return Math.max(
        0.1, load / capacity + growth + (queueMillis - QUEUE_AIM_MILLIS) / DRAIN_MILLIS);
  }
}
