package harbor.sync.reconcile;

import harbor.room.identity.Role;
import harbor.sync.frame.Range;
import harbor.sync.held.Local;
import harbor.sync.lane.Neighbour;
import harbor.sync.pull.Pull;
import harbor.sync.time.Timers;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether the home server holds events that this node lacks. What others say of gaps is soon
 * forgotten, since anyone may lie. The home server's word comes over TLS, so it stands until a
 * {@link Stocktake} with that server, begun afterwards, is done. Every new stream begins one too.
 */
public final class HomeLag {
  private static final long REVIEW_MILLIS = 1_000;

  /** For a comparison that has shown no lack, and does not end. */
  private static final long PATIENCE_MILLIS = 120_000;

  private final Local local;
  private final BiConsumer<Neighbour, Range> ask;
  private final BooleanSupplier isIdle;
  private final Timers.Alarm review;
  private final boolean atHome;
  private @Nullable Neighbour home;
  private @Nullable Stocktake stocktake;
  private @Nullable Pull pull;
  private boolean isLeftToPull;
  private long streamAt;
  private boolean behind;
  private Tally tally = Tally.NONE;

  /**
   * @param isIdle whether no question is open and no catch-up is on order
   */
  HomeLag(Local local, BooleanSupplier isIdle, BiConsumer<Neighbour, Range> ask) {
    this.isIdle = isIdle;
    this.local = local;
    this.ask = ask;
    this.review = local.timers.alarm(this::review);
    this.atHome = local.device.enrolment().badge().role() == Role.HOME;
  }

  /** Whether the home server has shown that it holds more, and that is not proved to have come. */
  public boolean isBehind() {
    return pending() != null && behind;
  }

  /** Whether a new stream is open, and has yet to show if this node is behind. */
  public boolean isComparing() {
    Stocktake pending = pending();
    return pending != null && hearsHome() && pending.ageMillis() < PATIENCE_MILLIS;
  }

  /** Whether a stream is open on which the home server has spoken. */
  public boolean hearsHome() {
    return home != null && home.lane.isOpen();
  }

  /** The most that the home server has counted since this node fell behind. */
  public Tally tally() {
    return tally;
  }

  /** Whether the home server has named an event that has not come. */
  public boolean lacksNamedEvents() {
    return stocktake != null && stocktake.isOwedAny();
  }

  /** An earlier run was behind. */
  public void resume(Tally counted) {
    fallBehind();
    tally = counted;
  }

  /** The owner has other proof, or waits no longer. */
  public void clear() {
    stocktake = null;
    behind = false;
    isLeftToPull = false;
    tally = Tally.NONE;
  }

  /** Catch-up can come before any count. */
  public void fedBy(Neighbour speaker) {
    if (isHome(speaker) && !behind) fallBehind().reopen(Range.ALL);
  }

  void heard(Neighbour speaker) {
    if (!isHome(speaker) || speaker == home) return;
    behind = isBehind();
    home = speaker;
    streamAt = local.timers.now();
    isLeftToPull = false;
    begin();
  }

  void counted(Tally count, Neighbour speaker) {
    if (isHome(speaker) && behind && count.saysMoreThan(tally)) tally = count;
  }

  void lacksSomeIn(Range range, Neighbour speaker) {
    if (isHome(speaker)) fallBehind().reopen(range);
  }

  void named(int hint, Neighbour speaker) {
    if (isHome(speaker) && !isSettled(hint)) fallBehind().owe(hint);
  }

  void prove(Neighbour speaker, Range range, Set<Integer> lacking) {
    if (isHome(speaker) && stocktake != null) stocktake.prove(range, lacking);
  }

  /** From now on, the pull gives the proof wherever the whole stores are too far apart. */
  public void relyOn(Pull rooms) {
    pull = rooms;
  }

  void waive(Neighbour speaker) {
    if (!isHome(speaker)) return;
    if (stocktake == null) begin();
    Objects.requireNonNull(stocktake).waive();
    isLeftToPull = true;
  }

  private boolean awaitsPull() {
    if (!isLeftToPull || pull == null || home == null || !home.isApart()) return false;
    behind |= hearsHome() && pull.isBehind();
    return pull.isBehind() || !hearsHome() || !pull.isSettledSince(streamAt);
  }

  private Stocktake fallBehind() {
    Stocktake open = stocktake == null ? begin() : stocktake;
    behind = true;
    review.within(REVIEW_MILLIS);
    return open;
  }

  private Stocktake begin() {
    Stocktake fresh = new Stocktake(local, this::isSettled);
    stocktake = fresh;
    review.within(REVIEW_MILLIS);
    return fresh;
  }

  /** A void event is never stored, and a home server that is full cannot learn that it is void. */
  private boolean isSettled(int hint) {
    return local.held.hasHint(hint) || local.spurned.contains(hint);
  }

  private @Nullable Stocktake pending() {
    if (stocktake != null && stocktake.isDone() && !awaitsPull()) clear();
    return stocktake;
  }

  private void review() {
    Stocktake pending = pending();
    Neighbour server = home;
    if (pending == null || server == null || !server.lane.isOpen()) return;
    if (!behind && !isComparing()) return;
    review.after(REVIEW_MILLIS);
    pending.persist();
    if (local.canStore() && isIdle.getAsBoolean())
      pending
          .question(server.lane.bulkRoundTripMillis())
          .ifPresent(range -> ask.accept(server, range));
  }

  private boolean isHome(Neighbour speaker) {
    return !atHome && speaker.lane.isStream();
  }
}
