package harbor.sync.relay;

import harbor.room.identity.DeviceId;
import harbor.sync.lane.NeighbourTable;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;

/**
 * Notices that a crowd is mostly made up, or has left, and then forgets its silent names.
 *
 * <p>Each leaf takes one share of the budget of beacons, so a true crowd uses all of it, and its
 * members take turns at random. If all leaves count names with nobody behind them, too few beacons
 * are heard. If only some do, the same few senders are heard too often. Each sign is summed as in a
 * CUSUM test (Page, 1954), until it is too strong for chance.
 */
final class CrowdAudit {
  /** Fewer names delay a beacon by little. */
  private static final int UNPROVED_MIN = 32;

  /** Of the budget. A true crowd is heard to use about twice as much, in spite of losses. */
  private static final double USED_SHARE_MIN = 0.4;

  /** A sender that was among so many last ones is a repeat. */
  private static final int SENDERS_KEPT = 16;

  /** Times as many repeats as a true crowd of this size would have. */
  private static final double REPEATS_TOLERATED = 3;

  /** In beacons, for either sign. */
  private static final double EVIDENCE_MAX = 6;

  /**
   * Repeats can be forged. So the names of this many beacons' time are kept, which holds a true
   * crowd to a few times its budget.
   */
  private static final int GAPS_REMEMBERED = 24;

  private final NeighbourTable neighbourTable;
  private final Timers timers;
  private final ArrayDeque<DeviceId> senders = new ArrayDeque<>();
  private double shortfall;
  private long shortSince;
  private double repeats;

  CrowdAudit(NeighbourTable neighbourTable, Timers timers) {
    this.neighbourTable = neighbourTable;
    this.timers = timers;
    this.shortSince = timers.now();
  }

  void heardLeaf(DeviceId sender) {
    if (--shortfall <= 0) endShortfall();
    // A leaf that has something to tell says it several times in a row.
    if (sender.equals(senders.peekLast())) return;
    double tolerated = REPEATS_TOLERATED * SENDERS_KEPT / Math.max(1, neighbourTable.size());
    repeats = Math.max(0, repeats + (senders.contains(sender) ? 1 : 0) - tolerated);
    senders.add(sender);
    if (senders.size() > SENDERS_KEPT) senders.remove();
  }

  /**
   * @param listenedMillis since the last review
   * @param gapMillis what the budget allows between the beacons of any two leaves
   */
  void review(long listenedMillis, long gapMillis) {
    shortfall += USED_SHARE_MIN * listenedMillis / gapMillis;
    if (shortfall >= EVIDENCE_MAX) {
      forget(timers.since(shortSince));
      endShortfall();
    }
    if (repeats >= EVIDENCE_MAX) {
      forget(GAPS_REMEMBERED * gapMillis);
      repeats = 0;
    }
  }

  /** This node has not been listening, or does not depend on its beacons. */
  void skip() {
    endShortfall();
    repeats = 0;
  }

  private void forget(long silentMillis) {
    if (neighbourTable.size() - neighbourTable.authorCount() >= UNPROVED_MIN)
      neighbourTable.forgetUnproved(silentMillis);
  }

  private void endShortfall() {
    shortfall = 0;
    shortSince = timers.now();
  }
}
