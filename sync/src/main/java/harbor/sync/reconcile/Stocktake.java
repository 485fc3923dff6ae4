package harbor.sync.reconcile;

import harbor.sync.frame.Range;
import harbor.sync.held.Local;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Proof that this node has, since it started, come to hold all that some neighbour on one link
 * does. No node can tell that its disk is an old copy, and counts cannot show it: two events gained
 * hide two lost. So every range must be seen to match, or be listed and what it lacked have come.
 */
final class Stocktake {
  private static final int RANGES_MAX = 256;
  private static final int OWED_MAX = 4_096;

  /** What was listed may have been made up. After so long with none of it, all is proved anew. */
  private static final long STALL_MILLIS = 30_000;

  /** For a neighbour who will never match, as a full one. */
  private static final int FRUITLESS_ASKS_MAX = 5;

  private static final long ABSENCE_MILLIS = 120_000;

  private final Local local;
  private final IntPredicate isSettled;
  private final long beganAt;
  private final Set<Integer> owed = new HashSet<>();
  private List<Range> unproved = List.of(Range.ALL);
  private long progressAt;
  private long askedAt;
  private long heardAt;
  private int fruitlessAsks;

  Stocktake(Local local) {
    this(local, local.held::hasHint);
  }

  /**
   * @param isSettled whether the event with a hint is no longer waited for
   */
  Stocktake(Local local, IntPredicate isSettled) {
    this.isSettled = isSettled;
    this.local = local;
    this.beganAt = local.timers.now();
    this.progressAt = beganAt;
    this.askedAt = beganAt;
  }

  /** In this range a neighbour holds what this node does, and the {@code lacking} besides. */
  void prove(Range range, Set<Integer> lacking) {
    // Names that a liar gave must not outlast an honest neighbour's word on everything.
    if (range.equals(Range.ALL) && local.timers.since(progressAt) > STALL_MILLIS && !isDone())
      startAfresh();
    if (owed.size() + lacking.size() > OWED_MAX && !owed.containsAll(lacking)) return;
    List<Range> rest = new ArrayList<>();
    for (Range each : unproved) rest.addAll(each.without(range));
    if (rest.size() > RANGES_MAX || rest.equals(unproved)) return;
    unproved = rest;
    owed.addAll(lacking);
    if (lacking.isEmpty()) fruitlessAsks = 0;
    progressAt = local.timers.now();
  }

  /** What is left is more than this node is to fetch. */
  void waive() {
    unproved = List.of();
    owed.clear();
  }

  /** A neighbour has since counted more in this range than this node holds. */
  void reopen(Range range) {
    List<Range> rest = new ArrayList<>(List.of(range));
    for (Range each : unproved) rest.addAll(each.without(range));
    rest.sort(Comparator.comparingLong(Range::from));
    unproved = rest.size() > RANGES_MAX ? List.of(Range.ALL) : rest;
  }

  /** A neighbour has since named an event that this node lacks. */
  void owe(int hint) {
    if (owed.size() < OWED_MAX) owed.add(hint);
    else unproved = List.of(Range.ALL);
  }

  /** For a neighbour that is worth asking again, after a pause, however often that has failed. */
  void persist() {
    if (local.timers.since(askedAt) > STALL_MILLIS) fruitlessAsks = 0;
  }

  boolean isOwedAny() {
    if (owed.removeIf(isSettled::test)) progressAt = local.timers.now();
    return !owed.isEmpty();
  }

  boolean isDone() {
    return unproved.isEmpty() && !isOwedAny();
  }

  /**
   * What to ask a neighbour who has just been heard. Digests come unasked, and are given time to.
   */
  Optional<Range> question(int roundTripMillis) {
    if (local.timers.since(heardAt) > ABSENCE_MILLIS) fruitlessAsks = 0;
    heardAt = local.timers.now();
    long gap = (1_000 + 3L * roundTripMillis) * (1 + fruitlessAsks);
    if (local.timers.since(askedAt) < gap || fruitlessAsks == FRUITLESS_ASKS_MAX || isDone())
      return Optional.empty();
    if (unproved.isEmpty() && local.timers.since(progressAt) > STALL_MILLIS) startAfresh();
    if (unproved.isEmpty()) return Optional.empty();
    askedAt = heardAt;
    fruitlessAsks++;
    return Optional.of(new Range(unproved.get(0).from(), unproved.get(unproved.size() - 1).to()));
  }

  private void startAfresh() {
    owed.clear();
    unproved = List.of(Range.ALL);
  }

  long ageMillis() {
    return local.timers.since(beganAt);
  }
}
