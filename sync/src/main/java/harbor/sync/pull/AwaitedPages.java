package harbor.sync.pull;

import harbor.room.window.PageQuery;
import harbor.sync.frame.Question;
import harbor.sync.held.Local;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** The pages that a user or a window is waiting for. Each is fetched once, whoever wants it. */
final class AwaitedPages {
  private static final long RETRY_MILLIS = 2_000;
  private static final int DOUBLINGS_MAX = 5;

  /** A page that takes longer has most likely lost its source. */
  private static final long PRECEDENCE_MILLIS = 20_000;

  private final Local local;
  private final Map<PageQuery, Errand> running = new LinkedHashMap<>();
  private final Map<PageQuery, Long> endedAt = new Latest<>(64);

  /** How often each page has come. If it is still wanted, its holder lacked what it was for. */
  private final Map<PageQuery, Integer> times = new Latest<>(64);

  private int failures;

  AwaitedPages(Local local) {
    this.local = local;
  }

  boolean isIdle() {
    return running.isEmpty();
  }

  /** Whether backfill should wait. */
  boolean takePrecedence() {
    return running.values().stream()
        .anyMatch(each -> local.timers.since(each.answeredAt()) < PRECEDENCE_MILLIS);
  }

  Errand fetch(Round.Means means, PageQuery page, Neighbour source, int reach) {
    Errand errand = running.get(page);
    if (errand == null || (errand.source != source && !errand.hasOrdered()))
      errand = new Errand(means, source, reach, new Question.PageOf(page), true);
    running.put(page, errand);
    return errand;
  }

  /**
   * @param counted is told of each page that has ended, and how large its holder found the room
   */
  void advance(Round.Means means, List<PageQuery> wanted, ObjIntConsumer<PageQuery> counted) {
    for (Map.Entry<PageQuery, Errand> each : new LinkedHashMap<>(running).entrySet()) {
      PageQuery page = each.getKey();
      Errand errand = each.getValue();
      if (!errand.advance()) continue;
      running.remove(page);
      endedAt.put(page, local.timers.now());
      if (!errand.hasFailed() && page instanceof PageQuery.Before)
        times.merge(page, 1, Integer::sum);
      counted.accept(page, errand.sourceCount());
      if (errand.hasFailed() || times.getOrDefault(page, 0) > 1)
        means.transfers().reputation.noteUseless(errand.source);
      failures = errand.hasFailed() ? failures + 1 : 0;
    }
    if (local.canStore()) for (PageQuery page : wanted) askIfDue(means, page);
  }

  private void askIfDue(Round.Means means, PageQuery page) {
    int before = times.getOrDefault(page, 0);
    long rested = local.timers.since(endedAt.getOrDefault(page, Timers.LONG_AGO));
    if (running.containsKey(page) || rested < RETRY_MILLIS << Math.min(before / 2, DOUBLINGS_MAX))
      return;
    int tries = failures + before;
    Neighbour source = means.routes().upstream();
    List<Neighbour> peers = means.routes().peers();
    if ((source == null || tries % 2 == 1) && !peers.isEmpty())
      source = means.transfers().reputation.anyOfTheBest(peers, local.random);
    if (source != null) fetch(means, page, source, 1 + Math.min(tries, 2));
  }
}
