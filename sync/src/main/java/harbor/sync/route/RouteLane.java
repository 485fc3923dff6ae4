package harbor.sync.route;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.link.Link;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The adverts that have been heard on one lane, and when this node owes its own there. It speaks to
 * pass a search on, to answer one who has a worse route, and to correct what it has said.
 */
final class RouteLane {
  private static final int SPEAKERS_MAX = 32;

  /** A broadcast lane does not tell who has left it, so what was said there lapses. */
  private static final long LAPSE_MILLIS = 150_000;

  /** Where frames are lost, an advert is repeated at gaps that double, as in Trickle (RFC 6206). */
  private static final long REPEAT_MIN_MILLIS = 3_000;

  private static final int DOUBLINGS_MAX = 8;

  /** Only a search is repeated more often. */
  private static final int REPEATS = 2;

  private static final long GAP_MILLIS = 500;
  private static final long ANSWER_SPREAD_MAX_MILLIS = 4_000;

  /** A liar can draw a route to itself, so each failure doubles what its way is taken to cost. */
  static final int FIRST_PENALTY = 4;

  private static final int OWNED_UP_PENALTY = 8;

  /** The fault may have been further on, and have passed. */
  private static final long MILLIS_PER_PENALTY = 2_500;

  private static final long PENALTY_MAX_MILLIS = 40_000;
  private static final long STRIKE_MEMORY_MILLIS = 300_000;
  private static final long PROOF_MILLIS = 15_000;

  /** What one neighbour has last said. */
  final class Heard {
    Neighbour from;
    Advert advert = Advert.NONE;
    private long atMillis;
    private int penalty;
    private long struckAt = Timers.LONG_AGO;
    private long provedAt = Timers.LONG_AGO;

    private Heard(Neighbour from) {
      this.from = from;
    }

    /** What this node's route would be by way of it. */
    Advert offer() {
      Advert plain = advert.plus(cost());
      return context.timers.now() < pardonedAt() ? plain.plus(penalty).doubted() : plain;
    }

    /** Once pardoned, it is within reach again, but is still taken only as a last resort. */
    Advert weight() {
      Advert offer = offer();
      if (!isSuspect() || context.timers.now() < pardonedAt() || offer.equals(Advert.NONE))
        return offer;
      return offer.plus(Math.min(penalty, Advert.INFINITY - 1 - offer.cost()));
    }

    boolean isSuspect() {
      return penalty > 0 && context.timers.since(struckAt) < STRIKE_MEMORY_MILLIS;
    }

    boolean isProved() {
      return penalty == 0 && context.timers.since(provedAt) < PROOF_MILLIS;
    }

    void prove() {
      penalty = 0;
      provedAt = context.timers.now();
      atMillis = provedAt;
    }

    void strike(int penaltyMax) {
      penalty = Math.min(penaltyMax, isSuspect() ? 2 * penalty : FIRST_PENALTY);
      struckAt = context.timers.now();
    }

    private long pardonedAt() {
      return struckAt + Math.min(PENALTY_MAX_MILLIS, MILLIS_PER_PENALTY * penalty);
    }
  }

  final Lane lane;
  private final SyncContext context;
  private final Map<Neighbour, Heard> heard = new BoundedMap<>(SPEAKERS_MAX);
  private Advert told = Advert.NONE;
  private long toldAt = Timers.LONG_AGO;
  private int repeats = REPEATS;

  /** The worst advert that nobody is known to have answered. */
  private Advert asked = Advert.home(0);

  private long answerAt;

  RouteLane(Lane lane, SyncContext context) {
    this.lane = lane;
    this.context = context;
  }

  private int cost() {
    if (lane.link.medium() == Link.Medium.WIFI) return 1;
    return lane.isBroadcast() ? 6 : 2;
  }

  void hear(Advert advert, Neighbour from) {
    // A peer does not shed its penalty by taking another name.
    Heard entry = lane.isBroadcast() || heard.isEmpty() ? null : heard.values().iterator().next();
    if (entry == null) entry = heard.computeIfAbsent(from, Heard::new);
    entry.from = from;
    entry.advert = advert;
    // It has owned up, as a phone does that wakes from a freeze, and may soon be the only way.
    if (advert.equals(Advert.NONE)) entry.penalty = Math.min(entry.penalty, OWNED_UP_PENALTY);
    entry.atMillis = context.timers.now();
    if (lane.isBroadcast() && advert.plus(cost()).beats(asked)) {
      asked = advert;
    } else if (!lane.isBroadcast() || asked.beats(advert)) {
      asked = advert;
      // All who hear it could answer, and the first spares the others.
      long spread = Math.min(ANSWER_SPREAD_MAX_MILLIS, 100L * (lane.neighbourTable.size() - 1));
      answerAt = context.timers.now() + (spread > 0 ? context.random.nextInt((int) spread) : 0);
    }
  }

  @Nullable Heard of(Neighbour side) {
    for (Heard each : heard.values()) if (each.from == side || !lane.isBroadcast()) return each;
    return null;
  }

  Collection<Heard> heard() {
    if (lane.isBroadcast())
      heard.values().removeIf(each -> context.timers.since(each.atMillis) >= LAPSE_MILLIS);
    return heard.values();
  }

  /** When something that was heard will lapse, or its penalty will. */
  long changesAt() {
    long at = Timers.NEVER;
    for (Heard each : heard.values()) {
      if (lane.isBroadcast()) at = Math.min(at, each.atMillis + LAPSE_MILLIS);
      if (each.pardonedAt() > context.timers.now()) at = Math.min(at, each.pardonedAt());
    }
    return at;
  }

  /**
   * When this node's route is to be told here.
   *
   * @param isOwn it has not come from a neighbour
   */
  long dueAt(Advert mine, boolean isOwn) {
    boolean mayBeHeeded = !lane.isBroadcast() || context.timers.since(toldAt) < LAPSE_MILLIS;
    if (!mayBeHeeded) told = Advert.NONE;
    boolean searches = mine.seeks() && (isOwn || !lane.isBroadcast() || lane.isSpeaker());
    boolean isReliable = lane.link.isLossless() && !lane.isBroadcast();
    long rested = toldAt + (lane.isBroadcast() ? REPEAT_MIN_MILLIS : GAP_MILLIS);
    if (!mine.equals(told) && (searches || !told.equals(Advert.NONE))) return rested;
    if (mine.plus(cost()).beats(asked) && !(isReliable && mine.equals(told)))
      return Math.max(rested, answerAt);
    if (isReliable || !mine.equals(told) || (repeats >= REPEATS && !searches)) return Timers.NEVER;
    long gap = REPEAT_MIN_MILLIS << repeats;
    return toldAt + (lane.isBroadcast() ? Math.min(gap, LAPSE_MILLIS / 3) : gap);
  }

  void tell(Advert mine) {
    repeats = mine.equals(told) ? Math.min(repeats + 1, DOUBLINGS_MAX) : 0;
    told = mine;
    toldAt = context.timers.now();
    if (mine.plus(cost()).beats(asked)) asked = Advert.home(0);
    lane.send(Priority.CONTROL, new Item.Extension(ServerRoute.KIND, mine.encode()));
  }
}
