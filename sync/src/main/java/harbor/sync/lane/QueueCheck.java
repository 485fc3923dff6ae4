package harbor.sync.lane;

import harbor.sync.time.Timers;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks a queue that most peers' time stamps show and one peer's do not.
 *
 * <p>Stamps can be forged either way, so no count of them settles it. But nobody can make a round
 * trip shorter than the queues on its way. So the peer that disagrees is pinged, and for as long as
 * it answers promptly, its stamps count instead of the majority's. That begins once the queue has
 * stood for a few seconds, or the peer has a {@link DenialRecord record} of denying short ones.
 */
final class QueueCheck {
  /** Under jitter, one pong is prompt by chance. */
  private static final int PONGS_TO_TRUST = 2;

  private static final int UNANSWERED_MAX = 4;
  private static final int DISSENTERS_MAX = 64;
  private static final long STANDING_MILLIS = 5_000;
  private static final long PING_GAP_MIN_MILLIS = 1_000;

  private final Timers timers;
  private final DenialRecord denials;

  /** They take turns, so that liars cannot keep an honest peer from being asked. */
  private final Set<Lane> dissenters = new LinkedHashSet<>();

  private long claimedMillis;
  private boolean disputed;
  private long undisputedAt;
  private long firstsMillis;
  private int promptPongs;
  private int unanswered;
  private long pingedAt = Timers.LONG_AGO;
  private long trustedUntil = Timers.LONG_AGO;

  QueueCheck(Timers timers) {
    this.timers = timers;
    this.denials = new DenialRecord(timers);
    this.undisputedAt = timers.now();
  }

  /**
   * Returns the delay to act on.
   *
   * @param ownMillis the delay of the frame that has just come over the lane
   * @param medianMillis the majority's
   * @param pathMillis the part of both that is known to be no queue
   */
  long note(Lane lane, long ownMillis, long medianMillis, long pathMillis, double aimMillis) {
    claimedMillis = medianMillis - pathMillis;
    if (!disputed && claimedMillis > aimMillis) denials.disputeBegan();
    disputed = claimedMillis > aimMillis;
    if (!disputed) undisputedAt = timers.now();
    boolean dissents = ownMillis - pathMillis < claimedMillis / 4;
    if (disputed) denials.note(lane, dissents);
    // While a queue builds up or drains, honest peers disagree too.
    if (!(isStanding() && dissents) && !denials.keepsDenying(lane)) forgetUnlessProved(lane);
    else if (dissenters.size() < DISSENTERS_MAX) dissenters.add(lane);
    if (lane == first()) firstsMillis = ownMillis;
    return timers.now() < trustedUntil ? Math.min(medianMillis, firstsMillis) : medianMillis;
  }

  /** Whether the majority shows a queue. */
  boolean isDisputed() {
    return disputed;
  }

  /** Whether it does, and one peer's stamps count instead. */
  boolean isOverruling() {
    return disputed && timers.now() < trustedUntil;
  }

  /** The peer that should be pinged now, if any. */
  @Nullable Lane takeLaneToPing(long stepMillis) {
    boolean isDue = disputed && (isStanding() || promptPongs >= PONGS_TO_TRUST);
    if (!isDue && (dissenters.isEmpty() || !denials.keepsDenying(dissenters.iterator().next())))
      return null;
    if (timers.since(pingedAt) < gapMillis(stepMillis)) return null;
    if (unanswered == UNANSWERED_MAX) dropFirst();
    Lane lane = first();
    if (lane == null) return null;
    pingedAt = timers.now();
    unanswered++;
    return lane;
  }

  /**
   * @param excessMillis how much longer the round trip took than it does with no queue
   */
  void answered(Lane lane, long excessMillis, long stepMillis) {
    if (lane != first()) return;
    unanswered = 0;
    // While liars pause, the queue may be true. A proved peer need then only have shown it too.
    boolean staysProved = promptPongs >= PONGS_TO_TRUST && denials.keepsDenying(lane);
    if (!disputed && !staysProved) return;
    long shownMillis = staysProved ? 2 * firstsMillis : 0;
    // A true queue delays the ping, the pong or both.
    if (disputed && excessMillis > shownMillis + claimedMillis / 2) dropFirst();
    else if (++promptPongs >= PONGS_TO_TRUST)
      trustedUntil = timers.now() + (UNANSWERED_MAX + 1) * gapMillis(stepMillis);
  }

  private void forgetUnlessProved(Lane lane) {
    if (lane != first()) dissenters.remove(lane);
    else if (promptPongs < PONGS_TO_TRUST) dropFirst();
  }

  private boolean isStanding() {
    return timers.since(undisputedAt) > STANDING_MILLIS;
  }

  private static long gapMillis(long stepMillis) {
    return Math.max(PING_GAP_MIN_MILLIS, stepMillis);
  }

  private @Nullable Lane first() {
    while (!dissenters.isEmpty() && !dissenters.iterator().next().isOpen()) dropFirst();
    return dissenters.isEmpty() ? null : dissenters.iterator().next();
  }

  private void dropFirst() {
    if (!dissenters.isEmpty()) dissenters.remove(dissenters.iterator().next());
    firstsMillis = Long.MAX_VALUE;
    promptPongs = 0;
    unanswered = 0;
    trustedUntil = Timers.LONG_AGO;
  }
}
