package harbor.sync.pull;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Among a few phones no tree may lead from one member to another, or to a server. Two members who
 * are equally behind would then vouch for each other for ever. So after a possible loss a phone
 * sweeps its rooms and seeks its invitations once through each peer, with queries that every node
 * passes on to all of its own.
 */
final class FloodedSweeps {
  private static final long GAP_MIN_MILLIS = 120_000;
  private static final long GAP_MAX_MILLIS = 1_800_000;
  private static final int DOUBLINGS_MAX = 2;

  /** The usual sweeps have their turn first, and new peers settle. */
  private static final long DELAY_MILLIS = 20_000;

  private final Round.Means means;
  private final Timers timers;
  private final ArrayDeque<Neighbour> sources = new ArrayDeque<>();
  private final Map<Round, Interest> running = new LinkedHashMap<>();

  /** Peers that the running flood has reached by another way, and that have passed it on. */
  private final Set<DeviceId> reached = new HashSet<>();

  private boolean wasEventful;
  private long begunAt = Timers.LONG_AGO;
  private long dueAt;
  private int heldAtStart;

  /** Floods that have closely followed one another, while nothing new was stored. */
  private int repeats;

  FloodedSweeps(Round.Means means) {
    this.means = means;
    this.timers = means.local().timers;
    this.dueAt = timers.now() + GAP_MAX_MILLIS;
  }

  void hasten(boolean hasNews) {
    if (hasNews) repeats = 0;
    dueAt = Math.min(dueAt, Math.max(timers.now() + DELAY_MILLIS, begunAt + leastGapMillis()));
  }

  /** A restless hall raises alerts for as long as its parents change, though nobody talks. */
  private long leastGapMillis() {
    return GAP_MIN_MILLIS << Math.min(Math.max(0, repeats - 1), DOUBLINGS_MAX);
  }

  /** One of this node's own flooded queries has come back to it. */
  void noteEcho(Neighbour from) {
    reached.add(from.device);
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
    if (!wasEventful) sources.removeIf(peer -> reached.contains(peer.device));
    reached.clear();
    wasEventful = false;
    // By then the usual sweeps have had a server's answer.
    if (!areNeeded && timers.since(dueAt) > GAP_MIN_MILLIS) dueAt = timers.now() + GAP_MAX_MILLIS;
    if (sources.isEmpty() && areNeeded && dueAt <= timers.now()) {
      if (topics.stream().anyMatch(topic -> topic.isRunning() && topic.isBehind())) return;
      sources.addAll(means.routes().fewPeers());
      if (sources.isEmpty()) return;
      int held = means.local().held.size();
      boolean isRepeat =
          held == heldAtStart && timers.since(begunAt) < leastGapMillis() + DELAY_MILLIS;
      repeats = isRepeat ? repeats + 1 : 0;
      heldAtStart = held;
      begunAt = timers.now();
      dueAt = begunAt + GAP_MAX_MILLIS;
    }
    Neighbour source = sources.poll();
    if (source == null) return;
    if (source.lane.channel.wasLatelyFull() || !means.local().canStore()) hasten(false);
    else
      for (Interest topic : topics)
        running.put(topic.extraRound(source, Item.Query.REACH_MAX), topic);
  }

  private boolean isOver(Round round, Interest topic) {
    if (!round.advance()) return false;
    wasEventful |= round.hasFailed() || round.fetchJob.gained() + round.fetchJob.missed() > 0;
    if (round.fetchJob.gained() > 0) topic.prompt();
    // Where nobody keeps the room, every round fails.
    if ((round.hasFailed() && repeats == 0) || round.fetchJob.missed() > 0) hasten(false);
    return true;
  }
}
