package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;

/**
 * Keeps out the multicast frames of another venue whose key begins with the same byte, which is all
 * that a frame says of its venue. Every other packet has a longer tag, and so shows whose an
 * address is.
 *
 * <p>A node that drops such frames has a roll call made, and whoever hears one sends a beacon
 * before its next frame. That shows newcomers who is who, and clears a node whose address was
 * forged. A venue that is alone on its network sends none of this.
 */
final class OtherVenues {
  /** Any further address is given the benefit of the doubt. */
  private static final int ADDRESSES_MAX = 4_096;

  private static final long MEMORY_MILLIS = 600_000;

  /** Each of these pauses lasts from so long to twice as long. */
  private static final int CALL_PAUSE_MILLIS = 5_000;

  /** Others' calls put this node's off, but they may be forged, and heard by nobody else. */
  private static final int CALL_PAUSE_MILLIS_MAX = 60_000;

  private static final long BEACON_GAP_MILLIS = 5_000;
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * @param isRepeated a tag that has come only once may have been damaged
   */
  private record Sighting(int tag, boolean isRepeated, long atMillis) {}

  private final int tag;
  private final int venueByte;
  private final Random random;

  /** The addresses from which another tag has come, the longest silent first. */
  private final Map<InetSocketAddress, Sighting> sightings = new LinkedHashMap<>();

  private long callMillis = NEVER;
  private long latestCallMillis = NEVER;
  private boolean owesBeacon;
  private long nextBeaconMillis = Long.MIN_VALUE;

  OtherVenues(int tag, int venueByte, Random random) {
    this.tag = tag;
    this.venueByte = venueByte;
    this.random = random;
  }

  /** Takes note of any datagram at all. Returns false if it is a frame to be dropped. */
  boolean admits(InetSocketAddress from, byte[] datagram, long nowMillis) {
    Kind kind = Packet.kindOf(datagram);
    if (kind == Kind.GROUP_FRAME) return admitsFrame(from, datagram, nowMillis);
    if (kind == null || kind.isFrame() || datagram.length < Packet.HEADER_BYTES) return true;
    note(from, Packet.tagIn(datagram), nowMillis);
    if (kind == Kind.ROLL_CALL && datagram.length == Packet.HEADER_BYTES) {
      owesBeacon = true;
      if (callMillis != NEVER)
        callMillis = Math.min(latestCallMillis, nowMillis + between(CALL_PAUSE_MILLIS));
    }
    return true;
  }

  private boolean admitsFrame(InetSocketAddress from, byte[] datagram, long nowMillis) {
    Sighting last = sightings.get(from);
    if (last == null || last.tag == tag || !last.isRepeated) return true;
    // The venue is a frame's second byte. Sync drops by itself a frame in which that differs.
    int venueAt = Packet.FRAME_HEADER_BYTES + 1;
    if (datagram.length <= venueAt || (datagram[venueAt] & 0xff) != venueByte) return true;
    if (callMillis == NEVER) {
      callMillis = nowMillis + between(CALL_PAUSE_MILLIS);
      latestCallMillis = nowMillis + between(CALL_PAUSE_MILLIS_MAX);
    }
    return false;
  }

  private void note(InetSocketAddress from, int shown, long nowMillis) {
    Sighting last = sightings.get(from);
    if (last == null && (shown == tag || sightings.size() >= ADDRESSES_MAX)) return;
    // This venue's tag outweighs any other, or a forger could undo each beacon at once.
    if (last != null && last.tag == tag && shown != tag) return;
    sightings.remove(from);
    sightings.put(from, new Sighting(shown, last != null && last.tag == shown, nowMillis));
  }

  /** Returns whether to make a roll call now. */
  boolean tick(long nowMillis) {
    Iterator<Sighting> oldestFirst = sightings.values().iterator();
    while (oldestFirst.hasNext() && nowMillis - oldestFirst.next().atMillis > MEMORY_MILLIS)
      oldestFirst.remove();
    if (nowMillis < callMillis) return false;
    callMillis = NEVER;
    return true;
  }

  /** Returns whether a beacon must go before the frame that is about to be multicast. */
  boolean takeBeacon(long nowMillis) {
    if (!owesBeacon || nowMillis < nextBeaconMillis) return false;
    owesBeacon = false;
    nextBeaconMillis = nowMillis + BEACON_GAP_MILLIS;
    return true;
  }

  private int between(int leastMillis) {
    return leastMillis + random.nextInt(leastMillis);
  }
}
