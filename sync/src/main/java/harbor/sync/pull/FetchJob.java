package harbor.sync.pull;

import harbor.sync.frame.Answer;
import harbor.sync.frame.IdChecksum;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The events that one node has ordered for one purpose, until each is stored or given up. */
final class FetchJob {
  /** For so long after a start, a missing event may be one that this device must not fork. */
  private static final long RECOVERY_MILLIS = 300_000;

  private static final long ORPHAN_PATIENCE_MILLIS = 10_000;
  private static final int ORPHANS_DROPPED_MAX = 2;

  /** Long enough for the orphans' sender to give an enrolment, if it holds it. */
  private static final long PATIENCE_AFTER_LOSS_MILLIS = 3_000;

  /** A thirtieth of what a Bluetooth connection carries. */
  private static final int PACE_EVENTS = 16;

  private static final long PACE_MILLIS = 8_000;

  /** The request itself may take longer than that to leave. */
  private static final long PACE_IN_A_JAM_MILLIS = 24_000;

  private final SyncContext context;
  private final PullContext pullContext;
  private final Transfers transfers;
  private final Set<Integer> awaited = new LinkedHashSet<>();
  private final Set<Integer> leftToHost = new HashSet<>();
  private final List<IdCheck> checks = new ArrayList<>();
  private List<Neighbour> nearby = List.of();
  private @Nullable Neighbour lastSource;
  private long stuckAt = Timers.NEVER;
  private long keptPaceAt = Timers.NEVER;
  private int gainedAtPace;
  private int turn;
  private int gained;
  private int missed;
  private boolean hadUnchecked;

  FetchJob(SyncContext context, PullContext pullContext, Transfers transfers) {
    this.context = context;
    this.pullContext = pullContext;
    this.transfers = transfers;
  }

  /** Orders whatever the answer names that is not held. */
  void addLacking(Answer answer, Neighbour source, boolean urgent) {
    addLacking(answer.needs(), source, urgent);
    addLacking(answer.names(), source, urgent);
    check(answer, source, urgent);
  }

  /** Orders those of which no event is held. Only a {@link #check} proves that the rest are. */
  void addLacking(List<Integer> hints, Neighbour source, boolean urgent) {
    for (int hint : hints) if (!context.held.hasHint(hint)) add(hint, source, urgent, false);
  }

  /** The job lasts until the events that are held are proved to be those that the answer names. */
  void check(Answer answer, Neighbour source, boolean urgent) {
    if (answer.checksum().equals(IdChecksum.ZERO)) return;
    List<Integer> hints = new ArrayList<>(answer.needs());
    hints.addAll(answer.names());
    checks.add(
        new IdCheck(
            context, hints, answer.checksum(), source, hint -> add(hint, source, urgent, false)));
  }

  void add(int hint, Neighbour source, boolean urgent, boolean spreads) {
    if (context.refusedIds.contains(hint)) return;
    awaited.add(hint);
    lastSource = source;
    if (urgent && context.timers.since(context.startedAt) < RECOVERY_MILLIS)
      pullContext.noteGap(hint, source);
    if (!pullContext.isAtHand(hint)) transfers.want(hint, source, urgent, spreads);
    deal(hint);
  }

  /** For an event that has been asked for by name already. */
  void await(int hint) {
    awaited.add(hint);
    leftToHost.add(hint);
  }

  /** Has these peers take turns at giving what has yet to be asked for. */
  void dealTo(List<Neighbour> peers) {
    nearby = peers;
    awaited.forEach(this::deal);
  }

  private void deal(int hint) {
    if (!nearby.isEmpty()) transfers.divert(hint, nearby.get(Math.floorMod(turn++, nearby.size())));
  }

  /** Has a nearer peer give all that has yet to come. */
  void redirectTo(Neighbour peer) {
    for (int hint : awaited) transfers.redirect(hint, peer);
  }

  /** Gives up what a source owes that has brought only a trickle of it for some seconds. */
  void abandonIfTrickling(Neighbour source) {
    if (awaited.isEmpty() || gained - gainedAtPace >= PACE_EVENTS) {
      gainedAtPace = gained;
      keptPaceAt = Timers.NEVER;
      return;
    }
    keptPaceAt = Math.min(keptPaceAt, context.timers.now());
    boolean isJammed = source.lane.link.surroundings().isJammed();
    if (context.timers.since(keptPaceAt) > (isJammed ? PACE_IN_A_JAM_MILLIS : PACE_MILLIS))
      for (int hint : awaited) transfers.abandon(hint, source);
  }

  /** Takes back what has yet to be asked for. */
  void cancel() {
    awaited.forEach(transfers::withdraw);
    checks.clear();
  }

  /** How many have yet to be stored, with one for each answer that has yet to be checked. */
  int review() {
    seeToOrphansIfStuck();
    for (Iterator<Integer> each = awaited.iterator(); each.hasNext(); ) {
      int hint = each.next();
      boolean isAtHand = pullContext.isAtHand(hint);
      hadUnchecked |= isAtHand;
      if (transfers.awaits(hint) || isAtHand) continue;
      if (leftToHost.contains(hint) && pullContext.isFetching(hint)) continue;
      each.remove();
      if (context.held.hasHint(hint)) gained++;
      else if (!context.refusedIds.contains(hint)) missed++;
    }
    checks.removeIf(this::isOver);
    return awaited.size() + checks.size();
  }

  private boolean isOver(IdCheck check) {
    if (!check.advance(awaited::contains)) return false;
    if (check.hasFailed()) missed++;
    return true;
  }

  /** As of the last review, but exact once the last has been stored. */
  int awaitedCount() {
    return transfers.isIdle() && awaited.stream().allMatch(context.held::hasHint)
        ? 0
        : awaited.size();
  }

  int gained() {
    return gained;
  }

  /** So many of the hints are held only by other events than those that were meant. */
  void noteMistaken(int count) {
    gained -= count;
    missed += count;
  }

  /** How many did not come, or were refused. */
  int missed() {
    return missed;
  }

  /** Whether one that was missed may have come, and have waited in vain for its enrolment. */
  boolean mayHaveLostOrphans() {
    return missed > 0 && hadUnchecked;
  }

  /**
   * A relay may have passed on another event with the same hint. Nobody sends that one's enrolment,
   * and it would stand in for the right one for as long as orphans are kept. Many are no twins, and
   * their sender is asked who signed them. But a relay gives an enrolment only by its hint. So they
   * count as missed, and stay at hand for the next round, which has their enrolments named.
   */
  private void seeToOrphansIfStuck() {
    boolean isStuck = !awaited.isEmpty() && awaited.stream().allMatch(pullContext::isAtHand);
    stuckAt = isStuck ? Math.min(stuckAt, context.timers.now()) : Timers.NEVER;
    long patience = missed > 0 ? PATIENCE_AFTER_LOSS_MILLIS : ORPHAN_PATIENCE_MILLIS;
    if (!isStuck || context.timers.since(stuckAt) <= patience) return;
    stuckAt = context.timers.now();
    if (awaited.size() <= ORPHANS_DROPPED_MAX) {
      awaited.forEach(pullContext::dropOrphan);
      return;
    }
    if (lastSource != null) pullContext.askWhoSigned(awaited, lastSource);
    if (missed == 0 && context.roster.isAwaited()) return;
    missed += awaited.size();
    awaited.clear();
  }
}
