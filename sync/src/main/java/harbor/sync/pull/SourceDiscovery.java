package harbor.sync.pull;

import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.RoomHints;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the peers that hold much of what a sweep lacks. Only a keeper can say which events there
 * are, but anyone can give them, and each hop that they are spared is a copy less on the air.
 */
final class SourceDiscovery {
  private static final int MISSING_FROM = 16;
  private static final long ASK_GAP_MILLIS = 20_000;

  /** What has yet to be asked for is dealt out anew this often, so no slow peer keeps its share. */
  private static final long DEAL_GAP_MILLIS = 2_000;

  /** A dial takes some seconds, so it pays only for so many. */
  private static final int DIALLED_FROM = 100;

  private final Round.Means means;
  private final SyncContext context;
  private final int topic;
  private final Map<Neighbour, Long> askedAt = new HashMap<>();
  private final Set<Neighbour> holders = new LinkedHashSet<>();
  private long dealtAt = Timers.LONG_AGO;

  SourceDiscovery(Round.Means means, int topic) {
    this.means = means;
    this.context = means.local();
    this.topic = topic;
  }

  void advance(int missing, FetchJob fetchJob) {
    RoomHints mine = context.rooms.of(topic);
    if (missing < MISSING_FROM || mine == null || context.timers.since(dealtAt) < DEAL_GAP_MILLIS)
      return;
    dealtAt = context.timers.now();
    holders.removeIf(peer -> !peer.lane.isOpen() || means.transfers().reputation.isDoubted(peer));
    fetchJob.dealTo(List.copyOf(holders));
    if (holders.isEmpty() && !askedAt.isEmpty() && missing >= DIALLED_FROM)
      means.routes().seekPeers();
    int enough = mine.size() + missing / 2;
    for (Neighbour peer : means.routes().peers()) {
      if (peer.lane.isBroadcast()
          || context.timers.since(askedAt.getOrDefault(peer, Timers.LONG_AGO)) < ASK_GAP_MILLIS)
        continue;
      askedAt.put(peer, context.timers.now());
      means
          .queries()
          .askOnly(
              peer,
              new Question.Compare(topic, Range.ALL, 0, List.of(0), 0, false),
              answer -> {
                if (answer == null || answer.count() < enough) holders.remove(peer);
                else if (holders.add(peer)) dealtAt = Timers.LONG_AGO;
              });
    }
  }
}
