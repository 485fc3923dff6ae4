package harbor.sync.pull;

import harbor.sync.link.Surroundings;
import harbor.sync.time.Timers;
import java.util.Random;

/**
 * Has the phones of a crowd take turns at backfill, so that it holds up neither talk nor the pages
 * of others. It is carrier sense with a random backoff: all stop while a radio in sight is jammed,
 * or many lack pages, and go on one by one. See journal/history-in-one-hop.md.
 */
final class BackfillTurn {
  /** About what one phone's backfill takes of a channel. */
  private static final int SLOT_MILLIS = 600;

  /** Fewer cannot fill a channel, so they begin at once. */
  private static final int BACKOFF_FROM = 10;

  /** So many are about to fill the air, and they come first. */
  private static final int PAGES_OF_A_JAM = 4;

  /**
   * Other traffic may keep the air full for good, and then backfill takes its share. With half of
   * this, the jam of {@code doors-open} may never drain, and a phone inside it waits for minutes.
   */
  private static final long JAM_WAIT_MAX_MILLIS = 60_000;

  /** Anyone with a badge can advertise a crowd. */
  private static final long WAIT_MAX_MILLIS = 120_000;

  /** One listing follows another, and one room the next. */
  private static final long PAUSE_MILLIS = 3_000;

  private final Timers timers;
  private final Random random;
  private long wantedAt = Timers.LONG_AGO;
  private long hadTurnAt;
  private long yieldedToPagesAt = Timers.LONG_AGO;
  private long resumesAt = Timers.LONG_AGO;

  BackfillTurn(Timers timers, Random random) {
    this.timers = timers;
    this.random = random;
  }

  /** To be asked again and again, for as long as there is backfill to fetch. */
  boolean take(Surroundings around) {
    long now = timers.now();
    boolean begins = timers.since(wantedAt) > PAUSE_MILLIS;
    wantedAt = now;
    if (begins) hadTurnAt = now;
    boolean arePagesFirst = around.lackingPages() >= PAGES_OF_A_JAM;
    if (arePagesFirst || around.isJammed() || (begins && around.behind() >= BACKOFF_FROM))
      resumesAt = now + 1 + random.nextInt(SLOT_MILLIS * (1 + around.behind()));
    if (now >= resumesAt) hadTurnAt = now;
    if (arePagesFirst) yieldedToPagesAt = now;
    return now >= resumesAt
        || timers.since(Math.max(hadTurnAt, yieldedToPagesAt)) >= JAM_WAIT_MAX_MILLIS
        || timers.since(hadTurnAt) >= WAIT_MAX_MILLIS;
  }
}
