package harbor.sync.mesh;

import harbor.sync.frame.AirPlan;
import harbor.sync.link.Demand;
import harbor.sync.link.Link;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Makes a root's {@link AirPlan}. All talk goes up to the root, and subscriptions count their
 * readers, so it knows what each room would cost either way.
 */
final class AirPlanner {
  /** A plan outlasts its cause by so much, since every change of it costs an election. */
  static final long HOLD_MILLIS = 60_000;

  /** A room is <i>niche</i> if fewer than one node in so many reads it. */
  private static final int NICHE_BELOW_ONE_IN = 5;

  /** With its repairs, this is about half of what a phone can broadcast. */
  private static final double NICHE_PER_SECOND_MAX = 3.5;

  /** In a crowd, dozens of hubs repeat each event, where the tree needs a few copies. */
  private static final double NICHE_PER_SECOND_MAX_IN_A_SLOW_CROWD = 1;

  /** A load ends at this share of the rate at which it begins. */
  private static final double HYSTERESIS = 0.4;

  /** What slow broadcasts carry, which long messages reach soon. */
  private static final double SLOW_BYTES_PER_SECOND_MAX = 700;

  /** No one message counts for more, so that a few long ones are no load. */
  private static final int COUNTED_BYTES_MAX = 2_000;

  /** Half of a Bluetooth channel. */
  private static final double COPIES_BYTES_PER_SECOND_MAX = 60_000;

  private static final double BUSY_COPIES_PER_SECOND = 100;
  private static final long SPAN_MILLIS = 8_000;
  private static final long BYTES_SPAN_MILLIS = 20_000;
  private static final int ROOMS_WATCHED = 32;

  /** A few announcements in a row are not worth an election. */
  private static final int BUSY_EVENTS_MIN = 5;

  private final Timers timers;
  private final DecayingCounter nicheTalk;
  private final DecayingCounter bytes;
  private final Map<Integer, DecayingCounter> popularTalk = new BoundedMap<>(ROOMS_WATCHED);
  private final Map<Integer, Long> busyAt = new BoundedMap<>(AirPlan.ROOMS_MAX);
  private long nicheAt = Timers.LONG_AGO;
  private long overrunAt = Timers.LONG_AGO;

  AirPlanner(Timers timers) {
    this.timers = timers;
    this.nicheTalk = new DecayingCounter(timers, SPAN_MILLIS);
    this.bytes = new DecayingCounter(timers, BYTES_SPAN_MILLIS);
  }

  /**
   * Something new has been said.
   *
   * @param isSteady it is not part of a rush, which is soon over
   * @param tree what this node and its descendants want
   */
  void noteTalk(int room, boolean isSteady, Demand tree, boolean inSlowCrowd) {
    int readers = tree.readersOf(room);
    if (readers * NICHE_BELOW_ONE_IN >= Math.max(1, tree.nodes())) {
      DecayingCounter talk =
          popularTalk.computeIfAbsent(room, each -> new DecayingCounter(timers, SPAN_MILLIS));
      talk.add(1);
      if (talk.count() >= BUSY_EVENTS_MIN
          && readers >= Link.DENSE_FROM
          && talk.perSecond() * readers > BUSY_COPIES_PER_SECOND) busyAt.put(room, timers.now());
    } else if (isSteady) {
      nicheTalk.add(1);
      double limit = inSlowCrowd ? NICHE_PER_SECOND_MAX_IN_A_SLOW_CROWD : NICHE_PER_SECOND_MAX;
      if (nicheTalk.perSecond() > limit * (holds(nicheAt) ? HYSTERESIS : 1)) nicheAt = timers.now();
    }
  }

  /**
   * Talk in any room can overrun slow broadcasts. Connections do better only while a copy for each
   * of the radios in range fits into the channel.
   */
  void noteSlowBroadcast(int length, int radiosInRange) {
    bytes.add(Math.min(length, COUNTED_BYTES_MAX));
    if (bytes.perSecond() > SLOW_BYTES_PER_SECOND_MAX
        && bytes.perSecond() * radiosInRange < COPIES_BYTES_PER_SECOND_MAX)
      overrunAt = timers.now();
  }

  /**
   * A node sees only part of the talk, so if it becomes a root it starts from its parent's plan.
   */
  void follow(AirPlan plan) {
    long at = timers.now() - HOLD_MILLIS / 2;
    if (plan.isSelective()) nicheAt = Math.max(nicheAt, at);
    for (int room : plan.rooms()) busyAt.merge(room, at, Math::max);
  }

  AirPlan plan(boolean isSlow) {
    if (holds(overrunAt)) return AirPlan.SILENT;
    if (!holds(nicheAt)) return isSlow ? AirPlan.ALL_ROOMS : AirPlan.LISTENERS_FEED;
    busyAt.values().removeIf(at -> !holds(at));
    List<Integer> busy = List.copyOf(new TreeSet<>(busyAt.keySet()));
    return new AirPlan(AirPlan.Mode.BUSY_ROOMS, busy);
  }

  private boolean holds(long causedAt) {
    return timers.since(causedAt) < HOLD_MILLIS;
  }
}
