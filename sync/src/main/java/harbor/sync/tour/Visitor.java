package harbor.sync.tour;

import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * Finds a {@link Guide} when this node is far behind. A {@link Tour} only changes the order of
 * catch-up. Reconciliation brings the rest, and alone decides when the node has caught up.
 */
public final class Visitor {
  private static final long REST_MILLIS = 15_000;

  /** Anyone can claim to hold much, and so keep reconciliation waiting: but this rarely. */
  private static final long TRUST_GAP_MILLIS = 300_000;

  private final Local local;
  private final Fetcher fetcher;

  private @Nullable Tour tour;

  private long beganAt = Timers.LONG_AGO;
  private long trustedAt = Timers.LONG_AGO;

  public Visitor(Local local, Fetcher fetcher) {
    this.local = local;
    this.fetcher = fetcher;
  }

  /** For a neighbour who is the one to turn to. An empty node need not wait to hear its count. */
  public void met(Neighbour neighbour) {
    if (local.startedEmpty && beganAt == Timers.LONG_AGO) follow(neighbour);
  }

  public void heard(Item.Summary summary, Neighbour from) {
    long theirs = 0;
    long mine = 0;
    for (Item.Digest digest : summary.digests()) {
      theirs += digest.count();
      mine += local.held.count(digest.range());
    }
    boolean isFree = tour == null || (tour.isOver() && local.timers.since(beganAt) > REST_MILLIS);
    if (!Guide.isWorthATour(mine, theirs)) return;
    if (local.startedEmpty) from.lane.noteStartedFarBehind();
    if (!local.startedEmpty && Guide.isSoonOver(theirs - mine, from.lane)) return;
    if (isFree) follow(from);
    trust(from);
  }

  public void heard(Item.Stops page, Neighbour from) {
    if (tour != null && tour.heard(page, from)) trust(from);
  }

  /** Whether a tour has a lane to itself, so that reconciliation cannot tell what is missing. */
  public boolean isLed() {
    return tour != null && tour.leads();
  }

  private void trust(Neighbour neighbour) {
    if (tour == null || !tour.follows(neighbour)) return;
    if (local.timers.since(trustedAt) < TRUST_GAP_MILLIS) return;
    trustedAt = local.timers.now();
    tour.lead();
  }

  private void follow(Neighbour guide) {
    beganAt = local.timers.now();
    tour = new Tour(local, fetcher, guide);
  }
}
