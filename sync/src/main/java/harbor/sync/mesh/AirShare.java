package harbor.sync.mesh;

import harbor.sync.time.Timers;

/**
 * What all radios in range of each other may spend on backlogs, in bytes a second. Each peer gets
 * this divided by the size of the crowd.
 *
 * <p>The delay on a node's own connections cannot set that pace on a crowded floor. Phones at its
 * edge see no queue, while those in its middle hear them all.
 */
final class AirShare {
  /** For rooms that nobody there wants: a quarter of a Bluetooth channel, less what talk takes. */
  private static final double UNWANTED_MAX = 30_000;

  /** Each radio in range may need a copy of a busy room's talk. */
  private static final double TALK_PER_RADIO = 250;

  /** In the largest crowd those rooms still come, at a twentieth of a channel. */
  private static final double UNWANTED_MIN = 6_000;

  /** Senders are waiting to be shown their receipts. */
  private static final double RECEIPTS = 10_000;

  /** Wanted catch-up always has this much, so that nobody can stop it by feigning a queue. */
  private static final double WANTED_MIN = 8_000;

  /** With the frames around it, more than this would fill a channel. */
  private static final double WANTED_IN_A_RUSH = 50_000;

  private static final double UNLIMITED = 1e9;
  private static final double CUT = 0.7;

  /** A minute after its backlog has gone, a node again has more than a channel carries. */
  private static final double IDLE_DOUBLING_MILLIS = 10_000;

  /** Slowly, since the hubs of a jammed place fall silent, and so cease to show their queue. */
  private static final double BUSY_DOUBLING_MILLIS = 50_000;

  private static final long IDLE_AFTER_MILLIS = 10_000;

  private final Timers timers;
  private double lastWanted = WANTED_IN_A_RUSH;
  private long setAt = Timers.LONG_AGO;
  private long usedAt = Timers.LONG_AGO;

  AirShare(Timers timers) {
    this.timers = timers;
  }

  /** For each second of a rush, which leaves everyone owed a backlog. */
  void limit() {
    lastWanted = Math.min(WANTED_IN_A_RUSH, wanted());
    setAt = timers.now();
  }

  /** For each second in which a hub in earshot, or the connections, show a long queue. */
  void cut() {
    lastWanted = Math.max(WANTED_MIN, wanted() * CUT);
    setAt = timers.now();
  }

  /** How long a peer must wait after so many bytes of this rank, among so many radios. */
  long pauseMillis(int rank, int bytes, int radiosInRange) {
    if (rank == Arrears.TALK) return 0;
    if (rank < Arrears.RECEIPTS) {
      lastWanted = wanted();
      setAt = timers.now();
      usedAt = timers.now();
    }
    double spare = Math.max(UNWANTED_MIN, UNWANTED_MAX - TALK_PER_RADIO * radiosInRange);
    double rate =
        rank == Arrears.UNWANTED
            ? spare
            : rank == Arrears.RECEIPTS ? Math.max(RECEIPTS, spare) : wanted();
    return (long) (1_000.0 * bytes * radiosInRange / rate);
  }

  /** The longest that so many radios may need to send so much wanted catch-up each. */
  static long wantedMillisMax(int bytes, int radiosInRange) {
    return (long) (1_000.0 * bytes * radiosInRange / WANTED_MIN);
  }

  /** Whether wanted catch-up gets less than a channel carries. */
  boolean isShort() {
    return wanted() < 2 * WANTED_IN_A_RUSH;
  }

  private double wanted() {
    long busy = Math.max(0, Math.min(timers.now(), usedAt + IDLE_AFTER_MILLIS) - setAt);
    double doublings =
        busy / BUSY_DOUBLING_MILLIS + (timers.since(setAt) - busy) / IDLE_DOUBLING_MILLIS;
    return Math.min(UNLIMITED, lastWanted * StrictMath.pow(2, Math.min(30, doublings)));
  }
}
