package harbor.node.link.internet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import harbor.node.link.Network;
import harbor.node.link.Organiser;
import harbor.node.link.Recorder;
import harbor.room.event.Device;
import harbor.room.identity.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HomeDiallerTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  /** An address of this process alone, so a port that it holds elsewhere is free here. */
  private static final String UNSHARED = addressOf(ProcessHandle.current().pid());

  private final Organiser organiser = new Organiser(1);
  private final Device gateway = organiser.device(Role.GATEWAY);
  private final Device home = organiser.device(Role.HOME);
  private final Network network = new Network();
  private final Recorder atGateway = new Recorder();

  private static String addressOf(long pid) {
    return "127.%d.%d.%d".formatted(1 + (pid >> 16), pid >> 8 & 255, pid & 255);
  }

  @AfterEach
  void close() {
    network.close();
  }

  @Test
  void framesGoBothWaysAndEachStreamHasANewNumber() throws Exception {
    Recorder atHome = new Recorder();
    HomeListener listener = new HomeListener(network, atHome, home, new InetSocketAddress(HERE, 0));
    listener.start();
    HomeDialler dialler = diallerOf(listener.port());

    for (long peer = 0; peer < 2; peer++) {
      dialler.dial();
      assertThat(List.of(atGateway.next(), atHome.next())).containsOnly(peer + " came");
      dialler.send(peer, "up".getBytes(UTF_8));
      listener.send(peer, "down".getBytes(UTF_8));
      assertThat(atHome.next()).isEqualTo(peer + ": up");
      assertThat(atGateway.next()).isEqualTo(peer + ": down");
      dialler.hangUp(peer);
      assertThat(List.of(atGateway.next(), atHome.next())).containsOnly(peer + " left");
    }
  }

  @Test
  void onlyAHomeBadgeOfThisVenueIsAHomeServer() throws Exception {
    for (Impostor impostor :
        List.of(
            Impostor.honestAs(organiser.device(Role.GATEWAY)),
            Impostor.honestAs(organiser.device(Role.ORGANISER)),
            Impostor.honestAs(new Organiser(2).device(Role.HOME)),
            Impostor.showing(home.venue(), key -> new byte[] {1, 2, 3}),
            Impostor.copying(home),
            Impostor.relaying(home))) {
      assertThatIOException().isThrownBy(() -> shakeHandsWith(impostor));
    }
    assertThat(atGateway.unread()).isEmpty();

    shakeHandsWith(Impostor.honestAs(home));
    assertThat(atGateway.next()).isEqualTo("0 came");
  }

  @Test
  void anAttemptThatGetsNoAnswerEndsAndACallAtItsStartDoesNothing() throws Exception {
    try (ServerSocket mute = new ServerSocket(0, 5, HERE)) {
      HomeDialler dialler = diallerOf(mute.getLocalPort());
      dialler.dial();
      dialler.dial();
      try (Socket first = mute.accept()) {
        assertThat(first.getInputStream().readAllBytes()).as("a hello, then the end").isNotEmpty();
      }
      mute.setSoTimeout(100);
      assertThatIOException().isThrownBy(mute::accept).isInstanceOf(SocketTimeoutException.class);

      mute.setSoTimeout(0);
      dialler.dial();
      mute.accept().close();
    }
    assertThat(atGateway.unread()).isEmpty();
  }

  @Test
  void aSlowAttemptSucceedsAfterTheNextHasBegunAndEndsIt() throws Exception {
    try (ServerSocket server = Impostor.honestAs(home).listen()) {
      HomeDialler dialler = diallerOf(server.getLocalPort());
      dialler.dial();
      try (SSLSocket slow = (SSLSocket) server.accept();
          Socket next = dialUntilAccepted(dialler, server)) {
        slow.startHandshake();
        assertThat(atGateway.next()).isEqualTo("0 came");
        assertThatIOException().isThrownBy(((SSLSocket) next)::startHandshake);
      }
    }
  }

  private static Socket dialUntilAccepted(HomeDialler dialler, ServerSocket server)
      throws IOException {
    server.setSoTimeout(500);
    while (true) {
      try {
        return server.accept();
      } catch (SocketTimeoutException notYet) {
        dialler.dial();
      }
    }
  }

  @Test
  void aFrozenHomeServerDoesNotDelayTheCallToItsStandby() throws Exception {
    HomeListener standby =
        new HomeListener(network, new Recorder(), home, new InetSocketAddress(HERE, 0));
    standby.start();
    try (ServerSocket frozen = new ServerSocket(0, 5, HERE)) {
      diallerOf(frozen.getLocalPort(), standby.port()).dial();
      assertThat(atGateway.next()).isEqualTo("0 came");
    }
  }

  @Test
  void aServerThatIsLeftOnPurposeComesLastButIsNotGivenUp() throws Exception {
    Recorder atFull = new Recorder();
    HomeListener full = new HomeListener(network, atFull, home, new InetSocketAddress(HERE, 0));
    full.start();
    try (ServerSocket other = Impostor.honestAs(home).listen()) {
      int[] ports = {full.port(), other.getLocalPort()};
      int first = gateway.user().number() % 2;
      HomeDialler dialler = diallerOf(ports[first], ports[1 - first]);
      dialler.dial();
      assertThat(atGateway.next()).isEqualTo("0 came");
      dialler.hangUp(0);
      assertThat(atGateway.next()).isEqualTo("0 left");

      long began = System.nanoTime();
      dialler.dial();

      assertThat(atGateway.next()).isEqualTo("1 came");
      assertThat(Duration.ofNanos(System.nanoTime() - began))
          .as("the other's head start")
          .isGreaterThan(Duration.ofSeconds(7));
    }
  }

  @Test
  void aStreamThatRestsIsNotLeftForItsSilence() throws Exception {
    Recorder atSecond = new Recorder();
    HomeListener first =
        new HomeListener(network, new Recorder(), home, new InetSocketAddress(HERE, 0));
    first.start();
    InetSocketAddress second = new InetSocketAddress(UNSHARED, first.port());
    List<InetSocketAddress> homes = List.of(new InetSocketAddress(HERE, first.port()), second);
    HomeDialler dialler = new HomeDialler(network, atGateway, gateway, homes, 600_000);
    dialler.dial();
    assertThat(atGateway.next()).isEqualTo("0 came");
    dialler.setResting(0, true);
    new HomeListener(network, atSecond, organiser.device(Role.HOME), second).start();

    Thread.sleep(4_000);
    assertThat(atSecond.unread()).isEmpty();

    dialler.setResting(0, false);
    assertThat(atSecond.next()).isEqualTo("0 came");
  }

  @Test
  void aGatewayGoesBackToItsOwnHomeServerOnceThatHasReturned() throws Exception {
    Recorder atOwn = new Recorder();
    Recorder atOther = new Recorder();
    HomeListener other = new HomeListener(network, atOther, home, new InetSocketAddress(HERE, 0));
    other.start();
    InetSocketAddress own = new InetSocketAddress(UNSHARED, other.port());
    List<InetSocketAddress> homes = List.of(own, new InetSocketAddress(HERE, other.port()));
    List<InetSocketAddress> ownFirst = HomeDialler.inOrderFor(gateway.user().number(), homes);
    HomeDialler dialler = new HomeDialler(network, atGateway, gateway, ownFirst, 500);
    dialler.dial();
    assertThat(List.of(atGateway.next(), atOther.next())).containsOnly("0 came");

    Device returned = organiser.device(Role.HOME);
    new HomeListener(network, atOwn, returned, own).start();
    dialler.setOtherHomes(Set.of(returned.user().number()));

    // A silent server would be left anyway.
    do {
      Thread.sleep(100);
      other.send(0, "alive".getBytes(UTF_8));
    } while (!atGateway.next().equals("1 came"));
    assertThat(atOther.next()).isEqualTo("0 left");
    assertThat(atOwn.next()).isEqualTo("0 came");
  }

  @Test
  void butNotToOneThatIsCutOffFromItsPresentOne() throws Exception {
    Recorder atOwn = new Recorder();
    HomeListener other =
        new HomeListener(network, new Recorder(), home, new InetSocketAddress(HERE, 0));
    other.start();
    var unused =
        network
            .loop()
            .scheduleWithFixedDelay(
                () -> other.send(0, new byte[1]), 0, 100, TimeUnit.MILLISECONDS);
    InetSocketAddress own = new InetSocketAddress(UNSHARED, other.port());
    List<InetSocketAddress> homes = List.of(own, new InetSocketAddress(HERE, other.port()));
    List<InetSocketAddress> ownFirst = HomeDialler.inOrderFor(gateway.user().number(), homes);
    new HomeDialler(network, atGateway, gateway, ownFirst, 300).dial();
    assertThat(atGateway.next()).isEqualTo("0 came");

    new HomeListener(network, atOwn, organiser.device(Role.HOME), own).start();

    for (int frames = 0; frames < 30; frames++) assertThat(atGateway.next()).startsWith("0:");
  }

  @Test
  void twoNamesOfOneHomeServerGiveOneStream() throws Exception {
    Recorder atHome = new Recorder();
    HomeListener listener = new HomeListener(network, atHome, home, new InetSocketAddress(HERE, 0));
    listener.start();
    HomeDialler dialler = diallerOf(listener.port(), listener.port());
    dialler.dial();
    assertThat(atGateway.next()).isEqualTo("0 came");
    Thread.sleep(1_000);
    assertThat(atGateway.unread()).isEmpty();
  }

  /** Sync goes on dialling until it has heard of the stream, which a busy node does late. */
  @Test
  void aCallWhileAStreamIsOpenDoesNothing() throws Exception {
    try (ServerSocket server = Impostor.honestAs(home).listen()) {
      HomeDialler dialler = diallerOf(server.getLocalPort());
      dialler.dial();
      try (SSLSocket first = (SSLSocket) server.accept()) {
        first.startHandshake();
        assertThat(atGateway.next()).isEqualTo("0 came");

        dialler.dial();

        server.setSoTimeout(1_000);
        assertThatIOException()
            .isThrownBy(server::accept)
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  void aHomeServerThatMayNotSpeakHangsUpInsteadOfSending() throws Exception {
    AtomicBoolean maySpeak = new AtomicBoolean(true);
    try (Network homes = new Network(maySpeak::get)) {
      Recorder atHome = new Recorder();
      HomeListener listener = new HomeListener(homes, atHome, home, new InetSocketAddress(HERE, 0));
      listener.start();
      diallerOf(listener.port()).dial();
      assertThat(List.of(atGateway.next(), atHome.next())).containsOnly("0 came");

      maySpeak.set(false);
      listener.send(0, "I have it".getBytes(UTF_8));
      assertThat(atGateway.next()).isEqualTo("0 left");
    }
  }

  private void shakeHandsWith(Impostor impostor) throws IOException {
    try (ServerSocket server = impostor.listen()) {
      diallerOf(server.getLocalPort()).dial();
      try (SSLSocket socket = (SSLSocket) server.accept()) {
        socket.startHandshake();
      }
    }
  }

  private HomeDialler diallerOf(int... ports) {
    List<InetSocketAddress> names = new ArrayList<>();
    for (int port : ports)
      names.add(InetSocketAddress.createUnresolved(HERE.getHostAddress(), port));
    return new HomeDialler(network, atGateway, gateway, names);
  }
}
