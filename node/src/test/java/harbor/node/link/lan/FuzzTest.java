package harbor.node.link.lan;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.Damage;
import harbor.node.link.lan.Packet.Kind;
import harbor.room.wire.Malformed;
import harbor.sync.link.Link;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One node among strangers who learn its cookies, and send every kind of packet, half damaged. */
class FuzzTest implements Wire, Peers.Observer {
  private static final int TAG = 77;

  private final Random random = new Random(Damage.SEED);
  private final Neighbourhood node =
      new Neighbourhood(0, Peers.Capacity.PHONE, this, this, random, 0);
  private final Map<InetSocketAddress, Long> cookies = new HashMap<>();
  private final Set<Long> peers = new HashSet<>();
  private long bytesSent;
  private int mostPeers;
  private int framesOfPeers;

  @Test
  void noDatagramBreaksANodeOrEarnsALargerAnswer() {
    long nowMillis = 0;
    int malformed = 0;
    for (int i = 0; i < 200_000 * Damage.TIMES; i++) {
      if (i % 100 == 0) node.tick(nowMillis += Neighbourhood.TICK_MILLIS);
      int stranger = random.nextInt(60);
      InetSocketAddress from = Hall.address(stranger);
      byte[] bytes = packetOf(stranger).encode(TAG);
      if (random.nextBoolean()) bytes = Damage.to(bytes, random);
      bytesSent = 0;
      try {
        Packet packet = Packet.decode(TAG, bytes);
        assertThat(packet.encode(TAG)).isEqualTo(bytes);
        if (random.nextInt(20) == 0) node.heardInCommon(from, packet, nowMillis);
        else node.heardAlone(from, packet, nowMillis);
      } catch (Malformed dropped) {
        malformed++;
      }
      assertThat(bytesSent).isLessThanOrEqualTo(bytes.length);
    }
    assertThat(Math.min(malformed, framesOfPeers)).isGreaterThan(100);
    assertThat(mostPeers).isBetween(12, 48);

    for (int i = 0; i < 120; i++) node.tick(nowMillis += Neighbourhood.TICK_MILLIS);
    assertThat(peers).isEmpty();
  }

  private Packet packetOf(int stranger) {
    Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
    Greeting greeting =
        new Greeting(
            random.nextLong(),
            cookies.getOrDefault(Hall.address(stranger), 0L),
            random.nextBoolean(),
            random.nextInt(4) > 0,
            false,
            random.nextBoolean() ? null : Hall.address(random.nextInt(70)));
    return new Packet(kind, stranger, random.nextInt(4) > 0 ? greeting.encode() : new byte[0]);
  }

  @Override
  public void send(InetSocketAddress to, Kind kind, byte[] body) {
    bytesSent += Packet.HEADER_BYTES + body.length;
    if (kind == Kind.ASK || kind == Kind.ANSWER) cookies.put(to, Greeting.decode(body).cookie());
  }

  @Override
  public void multicast(Kind kind, byte[] body) {}

  @Override
  public void broadcast(Kind kind, byte[] body) {}

  @Override
  public void came(long peer) {
    assertThat(peers.add(peer)).isTrue();
    mostPeers = Math.max(mostPeers, peers.size());
  }

  @Override
  public void left(long peer) {
    assertThat(peers.remove(peer)).isTrue();
  }

  @Override
  public void heard(long peer, byte[] frame) {
    if (peer == Link.EVERYONE) return;
    assertThat(peers).contains(peer);
    framesOfPeers++;
  }
}
