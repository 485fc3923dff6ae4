package harbor.sync.pull;

import harbor.room.window.PageQuery;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** The pages that a user or a window is waiting for. Each is fetched once, whoever wants it. */
final class AwaitedPages {
  private static final long RETRY_MILLIS = 2_000;
  private static final int DOUBLINGS_MAX = 5;
  private static final int TRIES_PER_FLOOD = 3;

  /** A page that takes longer has most likely lost its source. */
  private static final long PRECEDENCE_MILLIS = 20_000;

  private static final long MEMBERS_NOTED_MILLIS = 500;

  private final SyncContext context;
  private final Map<PageQuery, SingleQueryRound> running = new LinkedHashMap<>();
  private final Map<PageQuery, Long> endedAt = new BoundedMap<>(64);

  /** How often each page has come. If it is still wanted, its holder lacked what it was for. */
  private final Map<PageQuery, Integer> times = new BoundedMap<>(64);

  private int failures;
  private long membersComingAt = Timers.LONG_AGO;

  AwaitedPages(SyncContext context) {
    this.context = context;
  }

  boolean isIdle() {
    return running.isEmpty();
  }

  /** Whether backfill should wait. */
  boolean takePrecedence() {
    if (context.timers.since(membersComingAt) < MEMBERS_NOTED_MILLIS) return true;
    return running.values().stream()
        .anyMatch(each -> context.timers.since(each.answeredAt()) < PRECEDENCE_MILLIS);
  }

  /** {@link MemberPages} say so at each step, so nothing has to end it when their sweep does. */
  void noteMembersComing() {
    membersComingAt = context.timers.now();
  }

  SingleQueryRound fetch(Round.Means means, PageQuery page, Neighbour source, int reach) {
    SingleQueryRound singleQueryRound = running.get(page);
    if (singleQueryRound == null
        || (singleQueryRound.source != source && !singleQueryRound.hasOrdered()))
      singleQueryRound =
          new SingleQueryRound(means, source, reach, new Question.PageOf(page), true);
    running.put(page, singleQueryRound);
    return singleQueryRound;
  }

  /**
   * @param counted is told of each page that has ended, and how large its holder found the room
   */
  void advance(Round.Means means, List<PageQuery> wanted, ObjIntConsumer<PageQuery> counted) {
    for (Map.Entry<PageQuery, SingleQueryRound> each : new LinkedHashMap<>(running).entrySet()) {
      PageQuery page = each.getKey();
      SingleQueryRound singleQueryRound = each.getValue();
      if (!singleQueryRound.advance()) continue;
      running.remove(page);
      endedAt.put(page, context.timers.now());
      if (!singleQueryRound.hasFailed() && page instanceof PageQuery.Before)
        times.merge(page, 1, Integer::sum);
      counted.accept(page, singleQueryRound.sourceCount());
      if (singleQueryRound.hasFailed() || times.getOrDefault(page, 0) > 1)
        means.transfers().reputation.noteUseless(singleQueryRound.source);
      failures = singleQueryRound.hasFailed() ? failures + 1 : 0;
    }
    if (context.canStore()) for (PageQuery page : wanted) askIfDue(means, page);
  }

  private void askIfDue(Round.Means means, PageQuery page) {
    int before = times.getOrDefault(page, 0);
    long rested = context.timers.since(endedAt.getOrDefault(page, Timers.LONG_AGO));
    if (rested < RETRY_MILLIS << Math.min(before / 2, DOUBLINGS_MAX)) return;
    int room = page.room().hint();
    boolean isOpening = page instanceof PageQuery.Newest && !endedAt.containsKey(page);
    Neighbour holder = isOpening ? means.holders().of(room) : null;
    if (holder != null) fetch(means, page, holder, Round.SOURCE_ONLY);
    if (running.containsKey(page) || (isOpening && means.holders().isWorthWaitingFor(room))) return;
    int tries = failures + before;
    Neighbour source = means.sourceForTry(tries);
    boolean floods =
        tries % TRIES_PER_FLOOD == TRIES_PER_FLOOD - 1 && !means.routes().fewPeers().isEmpty();
    if (source != null)
      fetch(means, page, source, floods ? Item.Query.REACH_MAX : 1 + Math.min(tries, 2));
  }
}
