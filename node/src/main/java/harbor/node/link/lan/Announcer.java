package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import java.util.Random;

/**
 * Makes this node known. Whoever announces itself puts off everyone else's turn, so a crowd of any
 * size makes one announcement every few seconds. A node that hears no announcements, as on a
 * network that swallows them, doubles its pause after each of its own.
 */
final class Announcer {
  private static final int AT_START = 3;

  /** A pause lasts from this long to twice as long. */
  private static final int PAUSE_MILLIS = 2_000;

  /** Where multicast works, announcements only serve to notice that it has stopped. */
  private static final int MULTICAST_PAUSE_MILLIS = 6_000;

  /** While frames go by multicast, their absence would be noticed too. */
  private static final int BUSY_PAUSE_MILLIS = 20_000;

  private static final int UNHEARD_PAUSE_MILLIS_MAX = 128_000;

  // Otherwise one node that never stops announcing could keep all the others unknown.
  private static final int SILENCE_MILLIS_MAX = 600_000;

  private static final long MEMORY_MILLIS = 30_000;

  private final Wire wire;
  private final AnnouncementLog log;
  private final Random random;
  private int owed = AT_START;
  private int pauseMillis = PAUSE_MILLIS;
  private long turnMillis;
  private long latestMillis;
  private long heardUntilMillis = Long.MIN_VALUE;
  private long busyUntilMillis = Long.MIN_VALUE;
  private boolean beaconedThisTick;

  Announcer(Wire wire, AnnouncementLog log, Random random) {
    this.wire = wire;
    this.log = log;
    this.random = random;
  }

  void restart() {
    owed = AT_START;
    pauseMillis = PAUSE_MILLIS;
  }

  void tick(boolean hearsMulticast, boolean inGroup, long nowMillis) {
    beaconedThisTick = false;
    if (owed > 0) owed--;
    else if (nowMillis < turnMillis && nowMillis < latestMillis) return;
    else pauseMillis = Math.min(2 * pauseMillis, UNHEARD_PAUSE_MILLIS_MAX);
    // Whoever hears the second and not the first has reason to try unicast.
    beacon();
    wire.broadcast(Kind.ANNOUNCE, log.compose(inGroup, nowMillis));
    // In a crowd these turns add up, so they are rare unless they are what finds peers.
    latestMillis = nowMillis + between(SILENCE_MILLIS_MAX * (hearsMulticast ? 6 : 1));
    turnMillis = nowMillis + between(pauseMillis);
  }

  void heardAnother(boolean hearsMulticast, long nowMillis) {
    heardUntilMillis = nowMillis + MEMORY_MILLIS;
    if (!hearsMulticast) pauseMillis = PAUSE_MILLIS;
    else pauseMillis = nowMillis < busyUntilMillis ? BUSY_PAUSE_MILLIS : MULTICAST_PAUSE_MILLIS;
    turnMillis = nowMillis + between(pauseMillis);
  }

  void frameWentBy(long nowMillis) {
    busyUntilMillis = nowMillis + 2 * BUSY_PAUSE_MILLIS;
  }

  boolean hearsOthers(long nowMillis) {
    return nowMillis < heardUntilMillis;
  }

  /** Gives others a chance to hear this node's multicast; once a tick at most. */
  void beacon() {
    if (!beaconedThisTick) wire.multicast(Kind.BEACON, new byte[0]);
    beaconedThisTick = true;
  }

  private int between(int leastMillis) {
    return leastMillis + random.nextInt(leastMillis);
  }
}
