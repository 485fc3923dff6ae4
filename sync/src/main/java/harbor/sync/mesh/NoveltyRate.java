package harbor.sync.mesh;

import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Iterator;
import java.util.Map;

/**
 * Whether events of each sort have tended to be news to one peer, and so are worth pushing. Without
 * it, phones that share a Wi-Fi each upload all its talk: see {@code OnlineOnOneWifiTest}.
 */
final class NoveltyRate {
  private static final double WORTH_PUSHING = 0.35;
  private static final double LEARNING_RATE = 0.15;

  private record Trial(int sort, boolean pushed, long endsAt) {}

  private final Lane lane;
  private final Timers timers;
  private final Map<Integer, Double> shares = new BoundedMap<>(64);
  private final Map<Integer, Trial> trials = new BoundedMap<>(512);

  NoveltyRate(Lane lane, Timers timers) {
    this.lane = lane;
    this.timers = timers;
  }

  /** Whether to push the event rather than name it. What the peer then says is learnt from. */
  boolean tryPushing(int hint, int sort, double firstGuess) {
    // The gateways have chosen this stream, or say so little that copies do not matter.
    Neighbour peer = lane.isStream() ? lane.neighbourTable.lastHeard() : null;
    if (peer != null && peer.standing().isOnTheLine) return true;
    endTrials();
    boolean push = shares.computeIfAbsent(sort, each -> firstGuess) >= WORTH_PUSHING;
    trials.put(hint, new Trial(sort, push, timers.now() + 5L * lane.roundTripMillis()));
    return push;
  }

  /** Returns whether an answer was awaited. */
  boolean settle(int hint, boolean wasNews) {
    Trial trial = trials.remove(hint);
    if (trial != null) learn(trial, wasNews);
    return trial != null;
  }

  /** On a radio, silence after a push may mean overload, which more pushes would make worse. */
  private void endTrials() {
    for (Iterator<Trial> each = trials.values().iterator(); each.hasNext(); ) {
      Trial trial = each.next();
      if (trial.endsAt() > timers.now()) return;
      each.remove();
      learn(trial, trial.pushed() && lane.isStream());
    }
  }

  private void learn(Trial trial, boolean wasNews) {
    shares.computeIfPresent(
        trial.sort(), (sort, share) -> share + LEARNING_RATE * ((wasNews ? 1 : 0) - share));
  }
}
