package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import java.net.InetSocketAddress;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Answers one probe a second at most, since a probe with a forged source may have been broadcast,
 * and every node then answers it. Those that come too soon draw lots for the next answer. If the
 * first were always answered, a stranger who kept the beat could hide this node from every search.
 */
final class ProbeAnswers {
  private static final long GAP_MILLIS = 1_000;

  private record Probe(InetSocketAddress from, byte[] cookie) {}

  private final Wire wire;
  private final Random random;
  private long freeFromMillis = Long.MIN_VALUE;
  private @Nullable Probe drawn;
  private int waiting;

  ProbeAnswers(Wire wire, Random random) {
    this.wire = wire;
    this.random = random;
  }

  void heard(InetSocketAddress from, byte[] cookie, long nowMillis) {
    if (cookie.length != Cookies.BYTES) return;
    if (++waiting == 1 || random.nextInt(waiting) == 0) drawn = new Probe(from, cookie);
    tick(nowMillis);
  }

  void tick(long nowMillis) {
    if (drawn == null || nowMillis < freeFromMillis) return;
    wire.send(drawn.from(), Kind.HERE, drawn.cookie());
    freeFromMillis = nowMillis + GAP_MILLIS;
    drawn = null;
    waiting = 0;
  }
}
