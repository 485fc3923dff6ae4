package harbor.node.link.lan;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.LinkListener;
import harbor.node.link.Network;
import harbor.node.link.Organiser;
import harbor.node.link.UdpSocket;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.Role;
import harbor.sync.link.Link;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Real sockets on loopback. The phones all share one address, as they do behind a NAT. */
class GatewaySocketsTest {
  private static final int PHONES = 1_000;
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final Organiser organiser = new Organiser(1);
  private final Set<Long> answered = ConcurrentHashMap.newKeySet();
  private final Set<Long> peers = ConcurrentHashMap.newKeySet();
  private final CountDownLatch everyoneHasAnswered = new CountDownLatch(1);

  @Test
  void aGatewayTalksWithAThousandPhonesThatKnowOnlyItsAddress() throws Exception {
    try (Network gateway = new Network();
        Network phones = new Network()) {
      var loopback = new LocalNetwork.Settings(List.of("lo"), 0, List.of());
      LocalNetwork lan =
          new LocalNetwork(gateway, new Gateway(), organiser.device(Role.GATEWAY), loopback);
      lan.start();
      Link unicast = lan.links().get(1);
      gateway.every(
          500,
          () ->
              peers.stream()
                  .filter(peer -> !answered.contains(peer))
                  .forEach(peer -> unicast.send(peer, new byte[200])));
      Device phone = organiser.device(Role.ATTENDEE);
      for (int i = 0; i < PHONES; i++) startPhone(phones, phone, new Random(i), lan.port());

      assertThat(everyoneHasAnswered.await(2, TimeUnit.MINUTES))
          .as("all are peers at once, and have answered")
          .isTrue();
    }
  }

  /** Both are asked from loopback, and only the second was told to use that. */
  @Test
  void aGatewayIsDeafToWhoeverAsksOnAnInterfaceThatItWasNotToldToUse() throws Exception {
    try (Network network = new Network()) {
      Device device = organiser.device(Role.GATEWAY);
      List<InetSocketAddress> gateways = new ArrayList<>();
      for (String name : List.of("hall", "lo")) {
        var settings = new LocalNetwork.Settings(List.of(name), 0, List.of());
        LocalNetwork lan = new LocalNetwork(network, new Echo(), device, settings);
        lan.start();
        gateways.add(new InetSocketAddress(LOOPBACK, lan.port()));
      }
      Set<InetSocketAddress> answerers = ConcurrentHashMap.newKeySet();
      CountDownLatch answers = new CountDownLatch(10);
      UdpSocket stranger = new UdpSocket(network, new InetSocketAddress(LOOPBACK, 0), false, 100);
      stranger.listen(
          (from, datagram) -> {
            answerers.add(from);
            answers.countDown();
          });
      byte[] junk = new Packet(Packet.Kind.PEER_FRAME, 0, new byte[20]).encode(0);
      network.every(10, () -> gateways.forEach(each -> stranger.send(each, junk)));

      assertThat(answers.await(2, TimeUnit.MINUTES)).isTrue();
      assertThat(answerers).containsExactly(gateways.get(1));
    }
  }

  private static void startPhone(Network network, Device device, Random random, int gatewayPort)
      throws IOException {
    int bytesMax = LocalNetwork.DATAGRAM_BYTES_MAX;
    UdpSocket socket = new UdpSocket(network, new InetSocketAddress(LOOPBACK, 0), false, bytesMax);
    Lan lan =
        new Lan(
            new UnicastOnly(socket),
            bytesMax,
            new Echo(),
            device,
            network.loop(),
            Clock.SYSTEM,
            random);
    lan.configure(List.of(new InetSocketAddress(LOOPBACK, gatewayPort)));
    socket.listen((from, datagram) -> lan.received(from, datagram, false));
    network.every(Lan.TICK_MILLIS, lan::tick);
  }

  private record UnicastOnly(UdpSocket socket) implements Datagrams {
    @Override
    public void multicast(byte[] datagram) {}

    @Override
    public void broadcast(byte[] datagram) {}

    @Override
    public void send(InetSocketAddress to, byte[] datagram) {
      socket.send(to, datagram);
    }
  }

  private static final class Echo implements LinkListener {
    @Override
    public void peerCame(Link link, long peer) {}

    @Override
    public void peerLeft(Link link, long peer) {}

    @Override
    public void heard(Link link, long peer, byte[] frame) {
      link.send(peer, frame);
    }
  }

  private final class Gateway implements LinkListener {
    @Override
    public void peerCame(Link link, long peer) {
      peers.add(peer);
    }

    @Override
    public void peerLeft(Link link, long peer) {
      peers.remove(peer);
    }

    @Override
    public void heard(Link link, long peer, byte[] frame) {
      answered.add(peer);
      if (peers.size() == PHONES && answered.containsAll(peers)) everyoneHasAnswered.countDown();
    }
  }
}
