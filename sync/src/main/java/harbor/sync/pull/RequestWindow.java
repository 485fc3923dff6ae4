package harbor.sync.pull;

import harbor.sync.lane.Lane;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;

/**
 * How many events one neighbour may owe this node at a time: about what it brings in a few round
 * trips. That keeps it busy, and leaves the rest free to be asked of another. How much of the air
 * they take is for the sender's radio to decide.
 */
final class RequestWindow {

  private static final int ROUND_TRIPS = 2;
  private static final int ROOMY_FIRST = 512;
  private static final int URGENT_FIRST = 24;
  private static final int BACKFILL_FIRST = 4;

  /** Several hops make a round trip seconds long, and a relay asks for several at once. */
  private static final int CALM_FACTOR = 4;

  /** What a Bluetooth link carries in two seconds. */
  private static final int BLUETOOTH_MAX = 128;

  private static final int NETWORK_MAX = 2_048;

  /** Each event goes ten times to a phone that hardly listens. */
  private static final int ASLEEP_MAX = 24;

  /** A channel that a few phones can jam carries only a few events a second. */
  private static final int JAMMED_MAX = 2;

  private static final int FEW_NEIGHBOURS = 4;

  /** A radio with fixed links sights no crowd. With more than these, it may well be in one. */
  private static final int PEERS_IN_A_ROW = 2;

  private final Lane lane;
  private final boolean urgent;
  private final DecayingCounter delivered;

  RequestWindow(Lane lane, Timers timers, boolean urgent) {
    this.lane = lane;
    this.urgent = urgent;
    this.delivered = new DecayingCounter(timers, (long) ROUND_TRIPS * lane.bulkRoundTripMillis());
  }

  /** Whether so few share the lane's air that a round trip costs more than a spare frame. */
  static boolean isRoomy(Lane lane) {
    return lane.neighbourTable.size() <= FEW_NEIGHBOURS
        && (lane.link.isLossless()
            || lane.isHurried()
            || lane.channel.laneCount() <= PEERS_IN_A_ROW)
        && !lane.link.isInDenseCrowd()
        && !lane.channel.wasLatelyFull()
        && !lane.channel.isCongested()
        && !lane.channel.wasLatelyJammed();
  }

  int size() {
    // A link that loses nothing cannot be overrun, and in a jam each request takes seconds.
    boolean isSparing = lane.channel.wasLatelyFull() && !(urgent && lane.link.isLossless());
    int first = (urgent ? URGENT_FIRST : BACKFILL_FIRST) * (isSparing ? 1 : CALM_FACTOR);
    if (isRoomy(lane) || lane.isBroadcast()) first = ROOMY_FIRST;
    return (int) Math.min(first + 2 * delivered.count(), sizeMax());
  }

  void delivered() {
    delivered.add(1);
  }

  private int sizeMax() {
    if (lane.isAsleep()) return ASLEEP_MAX;
    if (lane.channel.wasLatelyJammed() && !lane.link.isInDenseCrowd()) return JAMMED_MAX;
    if (lane.isHurried()) return NETWORK_MAX * (lane.isStream() ? 2 : 1);
    if (lane.isBroadcast() && lane.isSlow()) return BLUETOOTH_MAX / 2;
    return BLUETOOTH_MAX * Math.max(1, Math.min(6, lane.roundTripMillis() / 350));
  }
}
