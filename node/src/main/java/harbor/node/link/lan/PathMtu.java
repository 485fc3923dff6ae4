package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.net.InetSocketAddress;

/**
 * Finds out whether the path to one peer silently drops large datagrams, as a tunnel may (a "black
 * hole", RFC 8899). The sender reports the largest that it has sent. The receiver answers only if
 * it has missed that, and is then sent padding of the same size, to tell a limit from chance. After
 * six misses in a row, the sender turns to {@link Fragmenter fragments}.
 */
final class PathMtu {
  /** With its headers, this is the datagram that every IPv4 network must carry. */
  static final int DATAGRAM_BYTES_MIN = 548;

  /** Takes half of the largest frame. A frame is lost with any fragment, so two beat three. */
  private static final int HALF_BYTES = 712;

  private static final int MESSAGE_BYTES = 3;
  private static final int MISSES_MAX = 6;
  private static final long REPORT_EVERY_MILLIS = 10_000;

  /** After so long the path may have been mended. If it has not, one more miss shows that. */
  private static final long RETRY_MILLIS = 300_000;

  /** The first byte of a {@link Kind#SIZE}. The order is part of the wire format. */
  private enum Message {
    SENT,
    MISSED,
    TOO_LARGE,
    PADDING
  }

  private final Wire wire;
  private final InetSocketAddress peer;

  // As the sender.
  private int bytesMax = Integer.MAX_VALUE;
  private long retryMillis;
  private int largestSent;
  private int reported;
  private long reportDueMillis = Long.MIN_VALUE;
  private int probeBytes;
  private int probesLeft;

  // As the receiver.
  private int largestHeard;
  private int smallestMissed = Integer.MAX_VALUE;
  private int misses;

  PathMtu(Wire wire, InetSocketAddress peer) {
    this.wire = wire;
    this.peer = peer;
  }

  int datagramBytesMax() {
    return bytesMax;
  }

  void sent(int datagramBytes) {
    if (datagramBytes > wire.datagramBytesAssured())
      largestSent = Math.max(largestSent, datagramBytes);
  }

  void tick(long nowMillis) {
    if (nowMillis >= retryMillis) bytesMax = Integer.MAX_VALUE;
    if (probeBytes > 0) {
      send(Message.PADDING, probeBytes, probeBytes - Packet.HEADER_BYTES - MESSAGE_BYTES);
      report(probeBytes);
      probeBytes = 0;
    } else if (largestSent > 0 && nowMillis >= reportDueMillis) {
      report(largestSent);
      largestSent = 0;
      probesLeft = MISSES_MAX;
      reportDueMillis = nowMillis + REPORT_EVERY_MILLIS;
    }
  }

  /** Takes every packet of the peer's. */
  void heard(Packet packet, long nowMillis) {
    largestHeard = Math.max(largestHeard, packet.length());
    if (packet.length() >= smallestMissed) {
      smallestMissed = Integer.MAX_VALUE;
      misses = 0;
    }
    if (packet.kind() != Kind.SIZE) return;
    WireReader in = new WireReader(packet.body());
    Message message = in.choice(Message.values());
    int bytes = (int) in.fixed(2);
    if (message == Message.SENT) answer(bytes);
    else if (message != Message.PADDING) missed(bytes, message == Message.TOO_LARGE, nowMillis);
  }

  private void answer(int bytes) {
    boolean arrived = largestHeard >= bytes;
    largestHeard = 0;
    if (arrived) return;
    // That larger datagrams were missed is no evidence against the fragments that replaced them.
    if (bytes <= HALF_BYTES && smallestMissed > HALF_BYTES) misses = 0;
    smallestMissed = Math.min(smallestMissed, bytes);
    misses = Math.min(misses + 1, MISSES_MAX);
    send(misses == MISSES_MAX ? Message.TOO_LARGE : Message.MISSED, bytes, 0);
  }

  private void missed(int bytes, boolean tooLarge, long nowMillis) {
    if (reported == 0 || bytes != reported) return;
    reported = 0;
    if (tooLarge) {
      bytesMax = Math.min(bytesMax, bytes > HALF_BYTES ? HALF_BYTES : DATAGRAM_BYTES_MIN);
      retryMillis = nowMillis + RETRY_MILLIS;
      largestSent = 0;
      // Sync may by now wait long before it tries again, so the new size is checked without it.
      if (bytesMax > DATAGRAM_BYTES_MIN) probeBytes = bytesMax;
      probesLeft = MISSES_MAX;
    } else if (probesLeft-- > 0) {
      probeBytes = bytes;
    }
  }

  private void report(int bytes) {
    reported = bytes;
    send(Message.SENT, bytes, 0);
  }

  private void send(Message message, int bytes, int paddingBytes) {
    WireWriter out = new WireWriter().u8(message.ordinal()).fixed(2, bytes);
    wire.send(peer, Kind.SIZE, out.bytes(new byte[paddingBytes]).toBytes());
  }
}
