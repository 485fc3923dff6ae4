package harbor.node.link.lan;

import harbor.node.link.Network;
import harbor.node.link.lan.Packet.Kind;
import harbor.room.identity.Venue;
import harbor.room.wire.Malformed;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds out what the local network lets through between this machine and a venue's gateways. It
 * greets them as a phone would, but never becomes their peer.
 */
public final class LanProbe {
  /**
   * @param hearsUs whether the gateway gets our multicast
   * @param isHeard whether we get the gateway's
   */
  public record Finding(boolean answers, boolean hearsUs, boolean isHeard) {}

  private final int tag;
  private final Map<InetSocketAddress, Integer> answerers = new ConcurrentHashMap<>();
  private final Set<Integer> hearUs = ConcurrentHashMap.newKeySet();
  private final Set<Integer> heard = ConcurrentHashMap.newKeySet();

  /** Asks until the network is closed. Asking also makes a gateway send multicast. */
  public LanProbe(Network network, Venue venue, List<InetSocketAddress> gateways)
      throws IOException {
    tag = Packet.tagOf(venue);
    int self = new SecureRandom().nextInt();
    byte[] beacon = new Packet(Kind.BEACON, self, new byte[0]).encode(tag);
    Greeting greeting = new Greeting(0, 0, false, false, false, null);
    byte[] ask = new Packet(Kind.ASK, self, greeting.encode()).encode(tag);
    LanSockets sockets =
        new LanSockets(network, new LocalNetwork.Settings(List.of(), 0, List.of()));
    sockets.listen(this::received);
    network.every(
        Neighbourhood.TICK_MILLIS,
        () -> {
          sockets.followInterfaces();
          sockets.multicast(beacon);
          for (InetSocketAddress gateway : gateways) sockets.send(gateway, ask);
        });
  }

  /** What has been learnt so far. */
  public Finding about(InetSocketAddress gateway) {
    Integer node = answerers.get(gateway);
    if (node == null) return new Finding(false, false, false);
    return new Finding(true, hearUs.contains(node), heard.contains(node));
  }

  private void received(InetSocketAddress from, byte[] datagram, boolean forAll) {
    try {
      Packet packet = Packet.decode(tag, datagram);
      if (forAll && packet.kind() == Kind.BEACON) heard.add(packet.sender());
      if (packet.kind() != Kind.ANSWER) return;
      if (Greeting.decode(packet.body()).hearsYou()) hearUs.add(packet.sender());
      answerers.put(from, packet.sender());
    } catch (Malformed e) {
      // Another venue's, or noise.
    }
  }
}
