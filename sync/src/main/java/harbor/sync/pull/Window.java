package harbor.sync.pull;

import harbor.sync.lane.Lane;
import harbor.sync.time.Timers;

/**
 * How many events one neighbour may owe this node at a time. The delay of the frames that come sets
 * it, as in LEDBAT (RFC 6817). Backfill aims at a shorter queue than pages that someone is waiting
 * for, so it yields to those of everyone in range. Both leave the queue short enough for talk.
 */
final class Window {
  /** As multiples of the queue that the channel's own controller aims at. */
  private static final double URGENT_LOAD = 3;

  private static final double BACKFILL_LOAD = 1.2;
  private static final double CUT = 0.7;
  private static final double GROWTH = 3;

  private static final int ROOMY_FIRST = 512;
  private static final int URGENT_FIRST = 24;
  private static final int BACKFILL_FIRST = 4;

  /** Several hops make a round trip seconds long, and a relay asks for several at once. */
  private static final int CALM_FACTOR = 4;

  /** What a Bluetooth link carries in two seconds. */
  private static final int BLUETOOTH_MAX = 128;

  private static final int NETWORK_MAX = 2_048;

  /** Each event goes ten times to a phone that hardly listens. */
  private static final int ASLEEP_MAX = 8;

  /** A channel that a few phones can jam carries only a few events a second. */
  private static final int JAMMED_MAX = 2;

  private static final int FEW_NEIGHBOURS = 4;

  /** A radio with fixed links sights no crowd. With more than these, it may well be in one. */
  private static final int PEERS_IN_A_ROW = 2;

  private final Lane lane;
  private final Timers timers;
  private final boolean urgent;
  private double size;
  private long cutAt = Timers.LONG_AGO;

  Window(Lane lane, Timers timers, boolean urgent) {
    this.lane = lane;
    this.timers = timers;
    this.urgent = urgent;
    int first =
        (urgent ? URGENT_FIRST : BACKFILL_FIRST) * (lane.channel.wasLatelyFull() ? 1 : CALM_FACTOR);
    this.size = isRoomy(lane) || lane.isBroadcast() ? ROOMY_FIRST : first;
  }

  /** Whether so few share the lane's air that a round trip costs more than a spare frame. */
  static boolean isRoomy(Lane lane) {
    return lane.crowd.size() <= FEW_NEIGHBOURS
        && (lane.link.isLossless()
            || lane.isHurried()
            || lane.channel.laneCount() <= PEERS_IN_A_ROW)
        && !lane.link.isInDenseCrowd()
        && !lane.channel.isFull()
        && !lane.channel.wasLatelyJammed();
  }

  int size() {
    return (int) Math.min(size, sizeMax());
  }

  /** An event has come, while so many were owed. */
  void delivered(int owed) {
    if (isRoomy(lane) || lane.channel.load() <= (urgent ? URGENT_LOAD : BACKFILL_LOAD)) {
      boolean slowStart = cutAt == Timers.LONG_AGO;
      if (2 * owed >= size) size = Math.min(sizeMax(), size + (slowStart ? 1 : GROWTH / size));
    } else if (timers.since(cutAt) > lane.bulkRoundTripMillis()) {
      cutAt = timers.now();
      size = Math.max(urgent ? 6 : 1, CUT * Math.min(size, sizeMax()));
    }
  }

  private int sizeMax() {
    if (lane.isAsleep()) return ASLEEP_MAX;
    if (lane.channel.wasLatelyJammed() && !lane.link.isInDenseCrowd()) return JAMMED_MAX;
    if (lane.isHurried()) return NETWORK_MAX;
    if (lane.isBroadcast() && lane.isSlow()) return BLUETOOTH_MAX / 2;
    return BLUETOOTH_MAX * Math.max(1, Math.min(6, lane.roundTripMillis() / 350));
  }
}
