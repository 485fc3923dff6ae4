package harbor.assembly.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.MatrixServer;
import harbor.matrix.session.DeviceLedger;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.link.Network;
import harbor.node.monitor.Monitor;
import harbor.node.store.MemoryStore;
import harbor.node.store.Space;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.event.Notary;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A real node behind a real port. Only the monitor's clock is moved by hand. */
@Timeout(60)
class HealthTest implements Clock {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  private final AtomicLong now = new AtomicLong();
  private final AtomicInteger readings = new AtomicInteger();
  private final Semaphore disk = new Semaphore(0);
  private final Network network = new Network();
  private final AtomicLong leapMillis = new AtomicLong();
  private Node node;
  private MatrixServer server;

  @BeforeEach
  void start() throws IOException {
    Random random = new Random(1);
    PrintedBadge badge =
        PrintedBadge.issue(SigningKey.generate(random), new UserId(1), Role.HOME, "Home", random);
    Device device = Device.enrol(badge, SigningKey.generate(random));
    Replica replica = new Replica(device, new MemoryStore(), Notary.PLAIN, nodesClock(), random);
    replica.hasRunBefore();
    node = new Node(replica);
    Health health = new Health(new Monitor(node, this, this::space));
    server =
        MatrixServer.start(
            new InetSocketAddress(HERE, 0),
            null,
            node,
            null,
            "a long enough password",
            new DeviceLedger(),
            this,
            this,
            (routes, sessions) -> health.addTo(routes),
            network.loop());
    node.start();
  }

  @AfterEach
  void stop() {
    disk.release();
    server.close();
    node.close();
    network.close();
  }

  @Test
  void aNodeWhoseThreadHangsIsFirstUnreadyThenDeadAndComesBack() throws Exception {
    node.tell(replica -> disk.acquireUninterruptibly());

    assertThat(get("ready")).contains(" 503 ", "CHAT.HARBOR_STUCK");
    now.addAndGet(Health.STUCK_MILLIS - 1);
    assertThat(get("live")).contains(" 200 ");
    now.addAndGet(1);
    assertThat(get("live")).contains(" 503 ", "CHAT.HARBOR_STUCK");

    disk.release();
    awaitTheNode();
    assertThat(get("live")).contains(" 200 ").endsWith("{\"status\":\"ok\"}");
    assertThat(get("ready")).doesNotContain("STUCK");
  }

  @Test
  void aNodeThatHasLostItsDiskIsLiveButNotReady() throws Exception {
    assertThat(get("live")).contains(" 200 ");
    assertThat(get("ready")).contains(" 503 ", "CHAT.HARBOR_CATCHING_UP");
  }

  @Test
  void aHomeServerThatIsStillCatchingUpAfterAMinuteIsReadyForItsBalancer() throws Exception {
    leapMillis.set(61_000);

    assertThat(node.ask(replica -> replica.status().catchingUp()).get()).isTrue();
    assertThat(get("ready")).contains(" 200 ");
  }

  @Test
  void strangersWhoKeepAskingCostTheNodeOneReading() throws Exception {
    for (int i = 0; i < 50; i++) get(i % 2 == 0 ? "ready" : "live");
    assertThat(readings).hasValue(1);

    node.tell(replica -> disk.acquireUninterruptibly());
    for (int i = 0; i < 50; i++) {
      now.addAndGet(1_000);
      get("live");
    }
    disk.release();
    awaitTheNode();
    assertThat(readings).hasValue(2);
  }

  private Clock nodesClock() {
    return new Clock() {
      @Override
      public long steadyMillis() {
        return Clock.SYSTEM.steadyMillis() + leapMillis.get();
      }

      @Override
      public long wallMillis() {
        return Clock.SYSTEM.wallMillis() + leapMillis.get();
      }
    };
  }

  private void awaitTheNode() throws Exception {
    node.ask(replica -> true).get();
  }

  private String get(String check) throws IOException {
    try (Socket socket = new Socket(HERE, server.address().getPort())) {
      String request = "GET /health/" + check + " HTTP/1.1\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private Space space() {
    readings.incrementAndGet();
    return new Space(0, 1L << 30);
  }

  @Override
  public long steadyMillis() {
    return now.get();
  }

  @Override
  public long wallMillis() {
    return now.get();
  }
}
