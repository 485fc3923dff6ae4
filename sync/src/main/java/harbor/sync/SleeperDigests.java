package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.link.Attachments;
import harbor.sync.link.Link;
import harbor.sync.reconcile.AntiEntropy;
import harbor.sync.time.Timers;

/**
 * Starts comparisons with phones that hear a tenth of the broadcasts, and have no connection to
 * make up for it. Such a phone would seldom hear a digest, so it gives its own, and those who hold
 * something else answer with theirs, repeated until it must have been heard.
 */
final class SleeperDigests {
  private static final long REVIEW_MILLIS = 1_000;

  /** A phone that can connect has done so by then. */
  private static final long CONNECTING_MILLIS = 30_000;

  private static final long BRISK_GAP_MILLIS = 10_000;
  private static final long CALM_GAP_MILLIS = 20_000;

  /** For so long after a change, its digests are repeated for other sleepers. */
  private static final long NEWS_MILLIS = 45_000;

  /** And so seldom otherwise, for one that has just come near. */
  private static final long REPEAT_GAP_MILLIS = 90_000;

  /** About so many neighbours answer one digest. */
  private static final int ANSWERS = 2;

  private final Lane lane;
  private final SyncContext context;
  private final Attachments attachments;
  private final AntiEntropy antiEntropy;
  private final Timers.Alarm review;
  private long servedAt;
  private long nextAt = Timers.LONG_AGO;
  private long changedAt = Timers.LONG_AGO;
  private long repeatedAt = Timers.LONG_AGO;
  private int count;

  SleeperDigests(Lane lane, SyncContext context, Attachments attachments, AntiEntropy antiEntropy) {
    this.lane = lane;
    this.context = context;
    this.attachments = attachments;
    this.antiEntropy = antiEntropy;
    this.review = context.timers.alarm(this::review);
    this.servedAt = context.timers.now();
    if (lane.link.medium() == Link.Medium.BLUETOOTH) review.after(REVIEW_MILLIS);
  }

  void heard(Item.Summary summary, Neighbour from, boolean isHub) {
    if (!from.isAsleep() || context.timers.since(repeatedAt) < BRISK_GAP_MILLIS) return;
    boolean holdsMore =
        summary.digests().stream()
            .anyMatch(each -> context.held.count(each.range()) > each.count());
    if (holdsMore && (isHub || context.random.nextInt(lane.neighbourTable.size() + 1) < ANSWERS))
      repeat();
  }

  private void review() {
    review.after(REVIEW_MILLIS);
    long now = context.timers.now();
    if (context.power().listens() || attachments.hasConnections()) servedAt = now;
    lane.setAsleep(context.timers.since(servedAt) > CONNECTING_MILLIS);
    if (count != context.held.size()) changedAt = now;
    count = context.held.size();
    if (!lane.isAsleep() || now < nextAt || !context.canStore()) return;

    boolean hasNews = context.timers.since(changedAt) < NEWS_MILLIS;
    nextAt = now + context.about((double) (hasNews ? BRISK_GAP_MILLIS : CALM_GAP_MILLIS));
    if (hasNews || context.timers.since(repeatedAt) > REPEAT_GAP_MILLIS) repeat();
    else lane.send(Priority.CONTROL, antiEntropy.summary(lane, 0));
  }

  private void repeat() {
    repeatedAt = context.timers.now();
    lane.repeatForSleepers(() -> lane.send(Priority.CONTROL, antiEntropy.summary(lane, 0)));
  }
}
