package harbor.sync.reconcile;

import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.EnumMap;
import java.util.Map;

/**
 * Whether this node has, since it started, come to hold all that some neighbour on each medium
 * does. No node can tell that its disk is an old copy, and counts cannot show it: two events gained
 * hide two lost. So it takes a matching digest of everything, or a sweep.
 */
final class InitialSyncCheck {
  /** A full neighbour never matches, and a liar need not answer. */
  private static final long PATIENCE_MILLIS = 120_000;

  private static final long MAKE_DO_MILLIS = 30_000;
  private static final int TRIES_MAX = 5;

  private final class Proof {
    final long beganAt = timers.now();
    long triedAt = beganAt;
    long heardAt;
    int tries;
    boolean isDone;
  }

  private final Timers timers;
  private final Map<Link.Medium, Proof> byMedium = new EnumMap<>(Link.Medium.class);

  InitialSyncCheck(Timers timers) {
    this.timers = timers;
  }

  /** Whether to sweep one who has just been heard. Digests come unasked, and are given time to. */
  boolean callsForSweep(Neighbour neighbour, boolean mayAsk) {
    Proof proof = on(neighbour);
    if (proof.isDone || !mayAsk) return false;
    if (timers.since(proof.heardAt) > PATIENCE_MILLIS) proof.tries = 0;
    proof.heardAt = timers.now();
    long gap = (1_000 + 3L * neighbour.lane.bulkRoundTripMillis()) * (1 + proof.tries);
    if (timers.since(proof.triedAt) < gap || proof.tries == TRIES_MAX) return false;
    proof.triedAt = timers.now();
    proof.tries++;
    return true;
  }

  /** It holds all that the neighbour does, or all of that which it is to fetch. */
  void end(Neighbour neighbour) {
    on(neighbour).isDone = true;
  }

  /**
   * The neighbour holds too little to prove anything. There may be no other, so that has an end.
   */
  void makeDo(Neighbour neighbour) {
    if (timers.since(on(neighbour).beganAt) > MAKE_DO_MILLIS) end(neighbour);
  }

  /** Whether one is done, and none is still worth waiting for. */
  boolean isLevel() {
    return !isPending() && byMedium.values().stream().anyMatch(proof -> proof.isDone);
  }

  boolean isPending() {
    return byMedium.values().stream()
        .anyMatch(proof -> !proof.isDone && timers.since(proof.beganAt) < PATIENCE_MILLIS);
  }

  private Proof on(Neighbour neighbour) {
    return byMedium.computeIfAbsent(neighbour.lane.link.medium(), medium -> new Proof());
  }
}
