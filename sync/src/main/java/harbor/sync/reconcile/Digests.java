package harbor.sync.reconcile;

import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldSet;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What this node tells its neighbours of its store, unasked, so that they notice a difference. */
final class Digests {
  private static final int[] NEWEST_COUNTS = {16, 64, 256, 1_024};

  private final SyncContext context;
  private final HeldSet held;
  private final ReconciliationPolicy reconciliationPolicy;

  Digests(SyncContext context, ReconciliationPolicy reconciliationPolicy) {
    this.context = context;
    this.held = context.held;
    this.reconciliationPolicy = reconciliationPolicy;
  }

  /** How long an event takes to reach everyone on a lane, repairs included. */
  static long settleMillis(Lane lane) {
    return 2_000 + 5L * lane.roundTripMillis();
  }

  /**
   * Digests of what has settled. Under steady talk a digest of everything never matches, and since
   * clocks may be anything, "old" cannot be read from them. So the ranges are the gaps between this
   * node's recent arrivals: always the first, and one more, the fuller the likelier.
   */
  Item.Summary summary(Lane lane, long unsettledMillis) {
    List<Range> gaps = new ArrayList<>();
    long from = 0;
    for (long position : held.addedWithin(Math.max(unsettledMillis, settleMillis(lane)))) {
      if (position > from) gaps.add(new Range(from, position - 1));
      from = position == Long.MAX_VALUE ? position : position + 1;
    }
    gaps.add(new Range(from, Long.MAX_VALUE));
    List<Range> chosen = new ArrayList<>(gaps.subList(0, 1));
    Range other = null;
    int total = 0;
    for (Range gap : gaps.subList(1, gaps.size())) {
      int count = held.count(gap);
      total += count;
      if (count > 0 && context.random.nextInt(total) < count) other = gap;
    }
    if (other != null) chosen.add(other);
    return summaryOf(lane, chosen, newestOf(lane, chosen.get(0)));
  }

  /** Each listener has kept up since some other time, so the length is drawn anew. */
  private @Nullable Range newestOf(Lane lane, Range settled) {
    if (!reconciliationPolicy.callsForNewest(lane, held.count(settled))) return null;
    int count = NEWEST_COUNTS[context.random.nextInt(NEWEST_COUNTS.length)];
    Range newest = held.tail(settled, count);
    return newest.equals(settled) || !reconciliationPolicy.hasKeptUpWith(count) ? null : newest;
  }

  private Item.Summary summaryOf(Lane lane, List<Range> ranges, @Nullable Range newest) {
    int salt = HeldSet.drawSalt(context.random);
    List<Item.Digest> digests = new ArrayList<>();
    for (Range range : ranges) digests.add(digestOf(range, salt));
    return new Item.Summary(
        salt,
        digests,
        newest == null ? null : digestOf(newest, salt),
        reconciliationPolicy.own(lane));
  }

  private Item.Digest digestOf(Range range, int salt) {
    int count = held.count(range);
    return new Item.Digest(
        range,
        count,
        held.hash(range, salt),
        context.isServer ? count : held.deliveredCount(range));
  }
}
