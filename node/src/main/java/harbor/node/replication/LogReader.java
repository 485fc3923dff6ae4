package harbor.node.replication;

import harbor.room.identity.UserId;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the ids of another server's events in their order of arrival, a page at a time, and moves
 * its {@link Mark} past a page once they are all placed here. Sync brings the events themselves.
 */
public final class LogReader {
  /** Events are always on their way, so to be level is to hold what the other held this lately. */
  public static final long LAG_MILLIS_MAX = 3_000;

  private static final long RETRY_MILLIS_MIN = 1_000;

  /** The other does not answer until it has news, so silence mostly means that there is none. */
  private static final long RETRY_MILLIS_MAX = 30_000;

  /** On a stream that stands by, after a page that has shown it to be level. */
  private static final long PAUSE_MILLIS = 6_000;

  /** The same, after a page that skipped more than is held. */
  private static final long SKIP_GAP_MILLIS = 2_000;

  private static final long PRESSED_GAP_MILLIS = 20_000;

  LogExchange.@Nullable Standby standby;
  Claim claim = Claim.WHOLE;
  List<UserId> relayed = List.of();

  private final Log log;
  private final LogTail tail;
  private final LogExchange.Pace pace;
  private final Consumer<LogMessage> out;
  private Mark mark;
  private int serial;
  private long askAt;
  private long retryMillis;
  private boolean saidUntried;
  private Claim saidClaim = Claim.WHOLE;
  private List<UserId> saidRelayed = List.of();
  private LogMessage.@Nullable Page page;
  private int placedOfPage;
  private boolean isAnswered;
  private boolean wasLevel;

  /** Since when it has known, without a pause, of events that it has not been shown to hold. */
  private long owedSince = Timers.NEVER;

  private long progressAt;
  private long lackedAt = Timers.LONG_AGO;
  private long pageCameAt;
  private long askedAt;
  private long skippedInVainAt = Timers.LONG_AGO;

  /** When the last page came that had the end of the log, and has been read. */
  private long endCameAt = Timers.LONG_AGO;

  LogReader(
      Log log, LogTail tail, Mark mark, LogExchange.Pace pace, Consumer<LogMessage> out, long now) {
    this.log = log;
    this.tail = tail;
    this.pace = pace;
    this.mark = mark;
    this.out = out;
    this.serial = (int) now;
    doubt(now);
  }

  /** What was proved before now counts for nothing, nor does an answer that is on its way. */
  public void doubt(long now) {
    wasLevel = false;
    isAnswered = false;
    page = null;
    progressAt = now;
    askNext(now, RETRY_MILLIS_MIN);
  }

  private void askNext(long now, long firstRetryMillis) {
    serial++;
    askAt = now;
    askedAt = now;
    retryMillis = firstRetryMillis;
  }

  /** The other has started again, and may have lost the question. */
  void repeat(long now) {
    if (page == null) askAt = now;
  }

  /** Returns whether it answers the open question. */
  boolean take(LogMessage.Page next, long now) {
    if (next.serial() != serial || page != null) return false;
    if (next.skips() && !tail.completes(next.ids(), next.through().arrival(), log)) {
      askAgain(now);
      return true;
    }
    page = next;
    pageCameAt = now;
    placedOfPage = 0;
    isAnswered = true;
    askAt = Timers.NEVER;
    owedSince = Math.min(owedSince, now);
    return true;
  }

  /**
   * Something before the page's ids is lacking here, or the two orders differ by more than those.
   */
  private void askAgain(long now) {
    boolean mustWait = now - skippedInVainAt < SKIP_GAP_MILLIS;
    skippedInVainAt = now;
    isAnswered = true;
    owedSince = Math.min(owedSince, now);
    askNext(mustWait ? now + SKIP_GAP_MILLIS : now, LAG_MILLIS_MAX);
  }

  long advance(long now) {
    review(now);
    long pressedUntil = skippedInVainAt + PRESSED_GAP_MILLIS;
    if (standby != null && standby.isPressed() && now < pressedUntil) return pressedUntil;
    boolean hasNews =
        saidUntried != log.isUntried() || saidClaim != claim || !saidRelayed.equals(relayed);
    if (page == null && (now >= askAt || hasNews)) {
      askAt = now + retryMillis;
      retryMillis = Math.min(2 * retryMillis, RETRY_MILLIS_MAX);
      saidUntried = log.isUntried();
      saidClaim = claim;
      saidRelayed = relayed;
      boolean maySkip = standby != null && now - skippedInVainAt >= SKIP_GAP_MILLIS;
      long latest = log.arrivals().latestArrival();
      out.accept(
          new LogMessage.Ask(
              serial, mark, latest, !isAnswered, saidUntried, maySkip, claim, relayed));
    }
    return askAt;
  }

  /** Sends nothing. After the other has gone, what it had named may still come by way of others. */
  public void review(long now) {
    LogMessage.Page open = page;
    if (open == null) return;
    for (; placedOfPage < open.ids().size(); placedOfPage++) {
      if (!log.hasSettled(open.ids().get(placedOfPage))) {
        lackedAt = now;
        return;
      }
      progressAt = now;
    }
    page = null;
    mark = open.through();
    progressAt = now;
    if (open.hasMore()) {
      askNext(now, LAG_MILLIS_MAX);
      return;
    }
    askNext(standby == null ? now : now + PAUSE_MILLIS, RETRY_MILLIS_MAX);
    wasLevel = true;
    endCameAt = pageCameAt;
    owedSince = Timers.NEVER;
  }

  public Mark mark() {
    return mark;
  }

  /** Whether it has read to the end, of all that the other held when it was first asked. */
  public boolean wasLevel() {
    return wasLevel;
  }

  /** Whether it has read all that it has been told of, and holds all of that. */
  public boolean isLevel() {
    return wasLevel && owedSince == Timers.NEVER;
  }

  /** Whether the other has named an event that is lacking here, or has ids that are not read. */
  public boolean isBehind(long now) {
    return owedSince != Timers.NEVER && (!wasLevel || now - owedSince >= LAG_MILLIS_MAX);
  }

  /**
   * A moment at which the other held nothing that is not held here now. Only for a path that loses
   * nothing, where a question that has long had no answer shows that there is no news.
   *
   * @param heardAt when anything last came from the other
   */
  public long levelAsOf(long heardAt, long roundTripMillis) {
    // News may have just missed one hold, and then waits for the next.
    long flightMillis = 2 * pace.holdMillis() + roundTripMillis;
    boolean isQuiet = isLevel() && heardAt - askedAt > flightMillis;
    return (isQuiet ? heardAt : endCameAt) - flightMillis;
  }

  public boolean lacksNamedEvents() {
    return page != null;
  }

  public long progressAt() {
    return progressAt;
  }

  /** Since when it has waited for the open page's next event. */
  public long stalledSince() {
    return Math.max(progressAt, pageCameAt);
  }

  /** When a named event was last found to be lacking. */
  public long lackedAt() {
    return lackedAt;
  }
}
