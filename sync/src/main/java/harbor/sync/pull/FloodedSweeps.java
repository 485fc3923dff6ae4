package harbor.sync.pull;

import harbor.sync.frame.Item;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Among a few phones no tree may lead from one member to another, or to a server. Two members who
 * are equally behind would then vouch for each other for ever. So after a possible loss a phone
 * sweeps its rooms once through each peer, with queries that every node passes on to all of its
 * own.
 */
final class FloodedSweeps {
  private static final long GAP_MIN_MILLIS = 120_000;
  private static final long GAP_MAX_MILLIS = 1_800_000;

  /** The usual sweeps have their turn first, and new peers settle. */
  private static final long DELAY_MILLIS = 20_000;

  private final Round.Means means;
  private final Timers timers;
  private final ArrayDeque<Neighbour> sources = new ArrayDeque<>();
  private final Map<Round, Interest> running = new LinkedHashMap<>();
  private long begunAt = Timers.LONG_AGO;
  private long dueAt;

  FloodedSweeps(Round.Means means) {
    this.means = means;
    this.timers = means.local().timers;
    this.dueAt = timers.now() + GAP_MAX_MILLIS;
  }

  void hasten() {
    dueAt = Math.min(dueAt, Math.max(timers.now() + DELAY_MILLIS, begunAt + GAP_MIN_MILLIS));
  }

  boolean isRunning() {
    return !running.isEmpty();
  }

  /**
   * @param areNeeded the phone is partial, and its usual queries find no server
   */
  void advance(Collection<Interest> topics, boolean areNeeded) {
    running.entrySet().removeIf(each -> isOver(each.getKey(), each.getValue()));
    if (isRunning()) return;
    if (sources.isEmpty() && areNeeded && dueAt <= timers.now()) {
      if (topics.stream().anyMatch(topic -> topic.isRunning() && topic.isBehind())) return;
      sources.addAll(means.routes().fewPeers());
      if (sources.isEmpty()) return;
      begunAt = timers.now();
      dueAt = begunAt + GAP_MAX_MILLIS;
    }
    Neighbour source = sources.poll();
    if (source == null) return;
    if (source.lane.channel.wasLatelyFull() || !means.local().canStore()) hasten();
    else
      for (Interest topic : topics)
        running.put(topic.extraRound(source, Item.Query.REACH_MAX), topic);
  }

  private boolean isOver(Round round, Interest topic) {
    if (!round.advance()) return false;
    if (round.fetchJob.gained() > 0) topic.prompt();
    if (round.hasFailed() || round.fetchJob.missed() > 0) hasten();
    return true;
  }
}
