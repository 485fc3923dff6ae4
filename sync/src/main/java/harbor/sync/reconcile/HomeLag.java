package harbor.sync.reconcile;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.pull.Pull;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Whether the home server holds events that this node lacks. What others say of gaps is soon
 * forgotten, since anyone may lie. The home server's word comes over TLS, so it stands until a
 * sweep of that server, begun afterwards, has brought all, or its log shows that all has come.
 * Every new stream calls for such a proof too.
 */
public final class HomeLag {
  private static final long REVIEW_MILLIS = 1_000;
  private static final long RETRY_MAX_MILLIS = 30_000;
  private static final int OWED_MAX = 4_096;

  /** For a comparison that has shown no lack, and does not end. */
  private static final long PATIENCE_MILLIS = 120_000;

  /** The same of every server, for a short while. */
  public final ServerLeads leads;

  private final SyncContext context;
  private final Pull pull;
  private final Predicate<Neighbour> sweep;
  private final Map<Integer, Boolean> owed = new BoundedMap<>(OWED_MAX);
  private final Timers.Alarm review;
  private @Nullable Neighbour home;
  private boolean isLeftToPull;
  private long streamAt;
  private boolean behind;

  /** It fell behind on an earlier stream, which may have led to another home server. */
  private boolean isInherited;

  private boolean homeIsBehind;
  private boolean isProved = true;
  private long doubtedAt;
  private long sweptAt = Timers.LONG_AGO;
  private int tries;
  private Tally tally = Tally.NONE;

  /**
   * @param sweep begins one with the home server, unless a catch-up is under way. Tells which
   */
  HomeLag(SyncContext context, Pull pull, Predicate<Neighbour> sweep) {
    this.pull = pull;
    this.context = context;
    this.sweep = sweep;
    this.leads = new ServerLeads(context);
    this.review = context.timers.alarm(this::review);
  }

  /** Whether the home server has shown that it holds more, and that is not proved to have come. */
  public boolean isBehind() {
    return isPending() && behind;
  }

  /** Whether a new stream is open, and has yet to show if this node is behind. */
  public boolean isComparing() {
    return isPending() && hearsHome() && context.timers.since(doubtedAt) < PATIENCE_MILLIS;
  }

  /** Whether a stream is open on which the home server has spoken. */
  public boolean hearsHome() {
    return home != null && home.lane.isOpen();
  }

  /** Whether the last stream led there and has closed, and that server was not behind another. */
  public boolean hasLostTheLineTo(Neighbour server) {
    return server == home && !hearsHome() && !homeIsBehind;
  }

  /** For how long the home server has not been heard, in this run. */
  public long silentMillis() {
    return home == null ? context.timers.since(context.startedAt) : home.silentMillis();
  }

  /** The most that the home server has counted since this node fell behind. */
  public Tally tally() {
    return tally;
  }

  /** Whether the home server has named an event that has not come. */
  public boolean lacksNamedEvents() {
    owed.keySet().removeIf(this::isSettled);
    return !owed.isEmpty();
  }

  /** An earlier run was behind. */
  public void resume(Tally counted) {
    fallBehind();
    tally = counted;
  }

  /** The owner has other proof, or waits no longer. */
  public void clear() {
    isProved = true;
    owed.clear();
    behind = false;
    isInherited = false;
    isLeftToPull = false;
    tally = Tally.NONE;
  }

  /** A home server that is behind another cannot make good what that one has shown. */
  public void setHomeIsBehind(boolean isBehind) {
    if (awaitsAnotherHome() && !isBehind) {
      streamAt = context.timers.now();
      doubt();
    }
    homeIsBehind = isBehind;
  }

  public boolean isHomeBehind() {
    return homeIsBehind;
  }

  private boolean awaitsAnotherHome() {
    return isInherited && homeIsBehind;
  }

  /** Catch-up can come before any count. */
  public void fedBy(Neighbour speaker) {
    if (speaker.isLevelByLog()) return;
    leads.shownBy(speaker);
    if (isHome(speaker) && !behind) fallBehind();
  }

  void heard(Neighbour speaker) {
    if (!isHome(speaker) || speaker == home) return;
    behind = isBehind();
    isInherited = behind;
    homeIsBehind = false;
    home = speaker;
    streamAt = context.timers.now();
    isLeftToPull = false;
    sweptAt = streamAt;
    tries = 0;
    doubt();
  }

  void counted(Item.Summary summary, Neighbour speaker) {
    boolean isAhead =
        summary.digests().stream()
            .anyMatch(digest -> digest.count() > context.held.count(digest.range()));
    if (isAhead) leads.shownBy(speaker);
    if (!isHome(speaker) || awaitsAnotherHome()) return;
    if (isAhead) fallBehind();
    Tally count = Tally.of(summary);
    if (behind && count.saysMoreThan(tally)) tally = count;
  }

  /**
   * @param isSwept a sweep has found it, and will not end well without it
   */
  void named(int hint, Neighbour speaker, boolean isSwept) {
    if (isSettled(hint)) return;
    leads.shownBy(speaker);
    if (!isHome(speaker)) return;
    owed.put(hint, true);
    if (isSwept) foundBehind(speaker);
    else fallBehind();
  }

  /** A sweep has shown it, whose own end will be proof enough. */
  void foundBehind(Neighbour speaker) {
    leads.shownBy(speaker);
    long before = doubtedAt;
    if (isHome(speaker)) fallBehind();
    doubtedAt = before;
  }

  /** This node holds all that the speaker held at that time. */
  void prove(Neighbour speaker, long atMillis) {
    leads.madeGood(speaker);
    if (!isHome(speaker)) return;
    tries = 0;
    isProved |= atMillis >= doubtedAt;
  }

  /** The whole stores are too far apart, so the sweeps of single rooms give the proof. */
  void waive(Neighbour speaker) {
    if (!isHome(speaker)) return;
    if (!isPending()) doubtedAt = context.timers.now();
    isProved = true;
    owed.clear();
    isLeftToPull = true;
  }

  private boolean awaitsPull() {
    if (!isLeftToPull || home == null || !home.isApart()) return false;
    behind |= hearsHome() && pull.isBehind();
    if (pull.isBehind()) return true;
    if (hearsHome()) return !pull.isSettledSince(streamAt);
    return !pull.isLevelWithServersSince(context.timers.now() - home.silentMillis());
  }

  private void fallBehind() {
    behind = true;
    doubt();
  }

  private void doubt() {
    isProved = false;
    doubtedAt = context.timers.now();
    review.within(REVIEW_MILLIS);
  }

  /** A void event is never stored, and a home server that is full cannot learn that it is void. */
  private boolean isSettled(int hint) {
    return context.held.hasHint(hint) || context.refusedIds.contains(hint);
  }

  /** The server behind the phones may be a gateway that is behind too, so the count must be met. */
  private boolean wasLevelledThroughPhones() {
    return !hearsHome()
        && pull.wasLevelledThroughPhonesSince(doubtedAt, tally.events())
        && !lacksNamedEvents();
  }

  private boolean isPending() {
    isProved = isProved || wasLevelledThroughPhones();
    if (!isProved || awaitsPull()) return true;
    if (behind || isLeftToPull) clear();
    return false;
  }

  private void review() {
    if (isProved || home == null || !hearsHome() || !(behind || isComparing())) return;
    review.after(REVIEW_MILLIS);
    long gap =
        Math.min(RETRY_MAX_MILLIS, (long) home.lane.bulkRoundTripMillis() * (1 + 5L * tries));
    if (context.timers.since(sweptAt) < gap || !context.canStore() || !sweep.test(home)) return;
    sweptAt = context.timers.now();
    tries++;
  }

  boolean isHome(Neighbour speaker) {
    return !context.isHome && speaker.lane.isStream();
  }
}
