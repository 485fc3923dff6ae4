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
  private final List<InetSocketAddress> gateways;
  private final Map<InetSocketAddress, Integer> answerers = new ConcurrentHashMap<>();
  private final Set<Integer> hearUs = ConcurrentHashMap.newKeySet();
  private final Set<Integer> heard = ConcurrentHashMap.newKeySet();

  /** Asks until the network is closed. Asking also makes a gateway send multicast. */
  public LanProbe(Network network, Venue venue, List<InetSocketAddress> gateways)
      throws IOException {
    this.gateways = gateways;
    tag = Packet.tagOf(venue);
    int self = new SecureRandom().nextInt();
    byte[] beacon = new Packet(Kind.BEACON, self, new byte[0]).encode(tag);
    LanSockets sockets = new LanSockets(network, new LocalNetwork.Settings(List.of(), 0, gateways));
    sockets.listen((from, datagram, forAll) -> received(datagram, forAll));
    network.every(
        Neighbourhood.TICK_MILLIS,
        () -> {
          sockets.followInterfaces();
          sockets.multicast(beacon);
          for (int i = 0; i < gateways.size(); i++) {
            // The echo tells who was asked, since a gateway may answer from another address.
            Greeting ask = new Greeting(i, 0, false, false, false, null);
            sockets.send(gateways.get(i), new Packet(Kind.ASK, self, ask.encode()).encode(tag));
          }
        });
  }

  /** What has been learnt so far. */
  public Finding about(InetSocketAddress gateway) {
    Integer node = answerers.get(gateway);
    if (node == null) return new Finding(false, false, false);
    return new Finding(true, hearUs.contains(node), heard.contains(node));
  }

  private void received(byte[] datagram, boolean forAll) {
    try {
      Packet packet = Packet.decode(tag, datagram);
      if (forAll && packet.kind() == Kind.BEACON) heard.add(packet.sender());
      if (packet.kind() != Kind.ANSWER) return;
      Greeting answer = Greeting.decode(packet.body());
      if (answer.echo() < 0 || answer.echo() >= gateways.size()) return;
      if (answer.hearsYou()) hearUs.add(packet.sender());
      answerers.put(gateways.get((int) answer.echo()), packet.sender());
    } catch (Malformed e) {
      // Another venue's, or noise.
    }
  }
}
