package harbor.node.link.internet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.ThreadMXBean;
import harbor.node.link.Network;
import harbor.node.link.Organiser;
import harbor.node.link.Recorder;
import harbor.room.event.Device;
import harbor.room.identity.Role;
import harbor.room.identity.Venue;
import harbor.sync.link.Link;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetric;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.DataOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HomeListenerTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();
  private static final String TLS = "TLSv1.3";
  private static final int UNSENT_IN_ALL_BYTES_MAX = 8 << 20;

  private final Organiser organiser = new Organiser(1);
  private final Device ana = organiser.device(Role.ATTENDEE);
  private final Venue venue = ana.venue();
  private final Network network = new Network();
  private final Recorder node = new Recorder();
  private final List<Socket> sockets = new ArrayList<>();
  private final HomeListener home;

  HomeListenerTest() throws IOException {
    Device device = organiser.device(Role.HOME);
    home =
        new HomeListener(
            network,
            node,
            device,
            new InetSocketAddress(HERE, 0),
            new UnsentLimit(UNSENT_IN_ALL_BYTES_MAX));
    home.start();
  }

  @AfterEach
  void close() throws IOException {
    network.close();
    for (Socket socket : sockets) socket.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
  void anEnrolledDeviceBecomesAPeer(String protocol) throws Exception {
    Socket socket = dial(Impostor.honestAs(ana), protocol);
    send(socket, "hello".getBytes(UTF_8));
    assertThat(List.of(node.next(), node.next())).containsExactly("0 came", "0: hello");

    home.send(0, new byte[] {7, 8, 9});
    assertThat(socket.getInputStream().readNBytes(5)).containsExactly(0, 3, 7, 8, 9);

    home.hangUp(0);
    assertHungUp(socket);
    assertThat(node.next()).isEqualTo("0 left");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
  void nobodyElseGetsAWordIn(String protocol) throws Exception {
    Device foreigner = new Organiser(2).device(Role.ATTENDEE);
    Device foreignerAtOurs = new Device(venue, foreigner.enrolment(), foreigner.key());
    Device thief = new Device(venue, ana.enrolment(), foreigner.key());
    for (Impostor impostor :
        List.of(
            Impostor.showingNothing(venue),
            Impostor.showing(venue, key -> new byte[] {1, 2, 3}),
            Impostor.showing(venue, key -> DeviceCertificate.proof(foreigner, key)),
            Impostor.honestAs(foreignerAtOurs),
            Impostor.honestAs(thief),
            Impostor.copying(ana),
            Impostor.relaying(ana))) {
      Socket socket = dial(impostor, protocol);
      try {
        send(socket, "let me in".getBytes(UTF_8));
      } catch (IOException refusedAlready) {
        // Under TLS 1.3 the client learns of it only later.
      }
      assertHungUp(socket);
    }
    assertThat(node.unread()).isEmpty();
  }

  @Test
  void garbageAndSilenceAreHungUpOn() throws Exception {
    connect(HERE);
    Random random = new Random(1);
    for (int i = 0; i < 50; i++) {
      byte[] garbage = new byte[300];
      random.nextBytes(garbage);
      // Half of it passes for a handshake record.
      if (i % 2 == 0) System.arraycopy(new byte[] {22, 3, 3, 1, 39}, 0, garbage, 0, 5);
      connect(HERE).getOutputStream().write(garbage);
    }
    for (Socket socket : sockets) assertHungUp(socket);
    assertThat(node.unread()).isEmpty();
  }

  /** Under TLS 1.3, each further handshake of the client is a key update. */
  @Test
  void aPeerThatKeepsUpdatingItsKeysIsDropped() throws Exception {
    SSLSocket socket = (SSLSocket) dial(Impostor.honestAs(ana), TLS);
    for (int i = 0; i < 3; i++) socket.startHandshake();
    send(socket, "hello".getBytes(UTF_8));
    assertThat(List.of(node.next(), node.next())).containsExactly("0 came", "0: hello");

    try {
      for (int i = 0; i < 100; i++) socket.startHandshake();
      send(socket, "still here".getBytes(UTF_8));
    } catch (IOException droppedAlready) {
      // It may learn of it at any of them.
    }

    assertThat(node.next()).isEqualTo("0 left");
  }

  /** Key updates that are sent close behind a handshake count as this padding does. */
  @Test
  void aBadgeThatKeepsRediallingWithRecordsThatCarryNoDataIsTurnedAway() throws Exception {
    int streams = 0;
    while (streams < 200 && isAdmittedWithAPaddedHello(ana)) streams++;

    assertThat(streams).isBetween(10, 199);
    assertThat(isAdmittedWithAPaddedHello(organiser.device(Role.ATTENDEE))).isTrue();
  }

  private boolean isAdmittedWithAPaddedHello(Device device) throws Exception {
    SSLSocket socket = (SSLSocket) dial(Impostor.honestAs(device), TLS);
    SSLParameters padded = socket.getSSLParameters();
    padded.setApplicationProtocols(Collections.nCopies(30, "x".repeat(200)).toArray(String[]::new));
    socket.setSSLParameters(padded);
    try {
      // The length of too long a frame, which ends a stream that was admitted.
      socket.getOutputStream().write(new byte[] {-1, -1});
    } catch (IOException refusedAlready) {
      // Under TLS 1.3 the client learns of it only later.
    }
    assertHungUp(socket);
    if (node.unread().isEmpty()) return false;
    assertThat(node.next()).endsWith("came");
    assertThat(node.next()).endsWith("left");
    return true;
  }

  /** TLS reads such a record to its end before anyone hears that the handshake is over. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyUpdatesInAHandshakesLastRecordAreNotWorkedOut(boolean withTheBadge) throws Exception {
    shakeHands(ana, withTheBadge, 0);
    assertThat(node.next()).isEqualTo("0 came");
    long before = tlsThreadsAllocatedBytes();

    for (int i = 0; i < 4; i++) shakeHands(ana, withTheBadge, 3_000);
    shakeHands(organiser.device(Role.ATTENDEE), withTheBadge, 0);
    assertThat(node.next()).isEqualTo("1 came");

    // One such record would take 27 MB.
    assertThat(tlsThreadsAllocatedBytes() - before).isLessThan(20_000_000);
  }

  private void shakeHands(Device device, boolean inOneRecord, int keyUpdates) throws Exception {
    HandmadeClient client = new HandmadeClient(connect(HERE));
    client.showBadge(device);
    if (!inOneRecord) {
      client.sendRecord();
      // The server gives no sign that it has checked the badge. If it has not, the attack is
      // weaker.
      Thread.sleep(100);
    }
    client.finishWith(keyUpdates);
    client.sendRecord();
  }

  private long tlsThreadsAllocatedBytes() throws Exception {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytes = network.loop().submit(threads::getCurrentThreadAllocatedBytes).get();
    for (Thread each : Thread.getAllStackTraces().keySet())
      if (each.getName().endsWith("handshakes"))
        bytes += Math.max(0, threads.getThreadAllocatedBytes(each.getId()));
    return bytes;
  }

  /** The arithmetic is counted in the bytes that it allocates. */
  @Test
  void aHandshakeIsNotWorkedOutOnTheThreadThatServesAllLinks() throws Exception {
    Set<Thread> before = Thread.getAllStackTraces().keySet();

    ((SSLSocket) dial(Impostor.honestAs(ana), TLS)).startHandshake();

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    assertThat(Thread.getAllStackTraces().keySet())
        .filteredOn(each -> !before.contains(each) && each.getName().endsWith("handshakes"))
        .anyMatch(each -> threads.getThreadAllocatedBytes(each.getId()) > 50_000);
  }

  @Test
  void aCostlyKeyExchangeIsRefused() throws Exception {
    int handshake = 22;
    int alert = 21;
    assertThat(answerToAHelloFor("001d")).as("X25519").isEqualTo(handshake);
    assertThat(answerToAHelloFor("0019")).as("P-521").isIn(alert, -1);
  }

  /** The type of the first record. The hello is of TLS 1.3, with one group and no key share. */
  private int answerToAHelloFor(String group) throws IOException {
    String extensions =
        "002b0003020304" + "000d000400020403" + "000a00040002" + group + "003300020000";
    String hello = "0303" + "00".repeat(32) + "00" + "00021301" + "0100" + "001d" + extensions;
    Socket socket = connect(HERE);
    socket.getOutputStream().write(HexFormat.of().parseHex("160301004c" + "01000048" + hello));
    return socket.getInputStream().read();
  }

  @Test
  void aFrameOverTheLimitEndsTheStream() throws Exception {
    Socket socket = dial(Impostor.honestAs(ana), TLS);
    send(socket, new byte[Link.STREAM_MTU]);
    new DataOutputStream(socket.getOutputStream()).writeShort(Link.STREAM_MTU + 1);

    assertThat(node.next()).isEqualTo("0 came");
    assertThat(node.next()).hasSize("0: ".length() + Link.STREAM_MTU);
    assertThat(node.next()).isEqualTo("0 left");
  }

  @Test
  void aPeerThatDoesNotReadIsDropped() throws Exception {
    send(dial(Impostor.honestAs(ana), TLS), new byte[0]);
    assertThat(List.of(node.next(), node.next())).containsExactly("0 came", "0: ");

    // Each frame is written out before the next, so it is the peer that is slow, not our thread.
    for (int sent = 0; sent < 32 * Stream.UNSENT_BYTES_MAX; sent += Link.STREAM_MTU) {
      network.loop().submit(() -> home.send(0, new byte[Link.STREAM_MTU])).get();
    }
    assertThat(node.next()).isEqualTo("0 left");
  }

  /** TLS asks for room for the longest record, however short the frame. */
  @Test
  void shortFramesThatAPeerDoesNotReadTakeNoMoreMemoryThanLongOnes() throws Exception {
    stall(ana);
    long before = bufferBytes();
    long most = 0;

    for (int frames = 0; node.unread().isEmpty() && most < 32 << 20; frames += 100) {
      sendAtOnce(0, 100, 100);
      most = Math.max(most, bufferBytes() - before);
      assertThat(frames).isLessThan(1_000_000);
    }

    assertThat(most).isLessThan(2L * Stream.UNSENT_BYTES_MAX);
    assertThat(node.next()).isEqualTo("0 left");
  }

  @Test
  void peersThatDoNotReadAreBoundedInSumAndOneThatReadsIsKept() throws Exception {
    Socket reader = dial(Impostor.honestAs(ana), TLS);
    send(reader, new byte[0]);
    assertThat(List.of(node.next(), node.next())).containsExactly("0 came", "0: ");
    int stalled = 24;
    for (int i = 0; i < stalled; i++) stall(organiser.device(Role.ATTENDEE));
    long before = bufferBytes();
    long most = 0;

    for (int round = 0; node.unread().size() < stalled; round++) {
      for (int peer = 0; peer <= stalled; peer++) sendAtOnce(peer, 1, Link.STREAM_MTU);
      most = Math.max(most, bufferBytes() - before);
      assertThat(reader.getInputStream().readNBytes(2 + Link.STREAM_MTU))
          .hasSize(2 + Link.STREAM_MTU);
      assertThat(round).isLessThan(10_000);
    }

    assertThat(most).isLessThan(UNSENT_IN_ALL_BYTES_MAX + (1 << 20));
    assertThat(node.unread()).doesNotContain("0 left");
  }

  private void stall(Device device) throws Exception {
    send(dial(Impostor.honestAs(device), TLS), new byte[0]);
    assertThat(node.next()).endsWith("came");
    assertThat(node.next()).endsWith(": ");
  }

  private void sendAtOnce(long peer, int frames, int frameBytes) throws Exception {
    network
        .loop()
        .submit(
            () -> {
              for (int i = 0; i < frames; i++) home.send(peer, new byte[frameBytes]);
            })
        .get();
  }

  private static long bufferBytes() {
    ByteBufAllocatorMetric metric =
        ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
    return metric.usedHeapMemory() + metric.usedDirectMemory();
  }

  @Test
  void aBusyNodeHoldsAStreamUpAndLosesNothing() throws Exception {
    node.setBusy(true);
    Socket socket = dial(Impostor.honestAs(ana), TLS);
    int frames = 200;
    Thread writer =
        new Thread(
            () -> {
              try {
                for (int i = 0; i < frames; i++)
                  send(socket, (i + " ".repeat(9_000)).getBytes(UTF_8));
              } catch (IOException e) {
                throw new AssertionError(e);
              }
            });
    writer.start();
    assertThat(node.next()).isEqualTo("0 came");
    Thread.sleep(1_000);
    assertThat(node.unread().size() * 9_000).isLessThan(3 * Stream.UNTAKEN_BYTES_MAX);

    node.setBusy(false);
    for (int i = 0; i < frames; i++) assertThat(node.next().trim()).isEqualTo("0: " + i);
  }

  /** Were they all one crowd, a quarter of these calls would be turned away. */
  @Test
  void anAddressThatKeepsTheLobbyFullShutsOutNoOther() throws Exception {
    Impostor honest = Impostor.honestAs(ana);
    InetAddress elsewhere = InetAddress.getByName("127.0.0.2");
    for (int call = 0; call < 20; call++) {
      for (int i = 0; i < HandshakeQueue.CALLERS_MAX; i++) connect(elsewhere).close();
      try (Socket socket = dial(honest, TLS)) {
        send(socket, new byte[0]);
        assertThat(List.of(node.next(), node.next())).containsExactly(call + " came", call + ": ");
      }
      assertThat(node.next()).isEqualTo(call + " left");
    }
  }

  /** A slow machine only makes this take longer, which passes. */
  @ParameterizedTest
  @ValueSource(ints = {0, Link.STREAM_MTU})
  void aFloodIsReadAtFourMegabytesASecondAtMost(int frameBytes) throws Exception {
    Socket socket = dial(Impostor.honestAs(ana), TLS);
    send(socket, new byte[0]);
    assertThat(List.of(node.next(), node.next())).containsExactly("0 came", "0: ");
    int frames = 8_000_000 / (frameBytes + 64);
    ByteBuffer flood = ByteBuffer.allocate(frames * (2 + frameBytes));
    for (int i = 0; i < frames; i++) flood.putShort(i * (2 + frameBytes), (short) frameBytes);

    long startNanos = System.nanoTime();
    socket.getOutputStream().write(flood.array());
    for (int i = 0; i < frames; i++) node.next();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void aHandshakeThatDripsIsCutOff() throws Exception {
    OutputStream out = connect(HERE).getOutputStream();
    out.write(new byte[] {22, 3, 3, 16, 0});
    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int i = 0; i < 300; i++) {
                out.write(1);
                Thread.sleep(100);
              }
            });
  }

  @Test
  void aHandshakeMayTakeLongerThanTheLongestRoundTrip() throws Exception {
    long answerArrivesNanos = System.nanoTime() + Duration.ofSeconds(7).toNanos();
    Socket slow =
        new Socket(HERE, home.port()) {
          @Override
          public InputStream getInputStream() throws IOException {
            return new FilterInputStream(super.getInputStream()) {
              @Override
              public int read(byte[] bytes, int offset, int length) throws IOException {
                while (System.nanoTime() < answerArrivesNanos) LockSupport.parkNanos(50_000_000);
                return super.read(bytes, offset, length);
              }
            };
          }
        };
    sockets.add(slow);
    send(Impostor.honestAs(ana).over(slow), new byte[0]);
    assertThat(node.next()).isEqualTo("0 came");
  }

  @Test
  void beyondTheMostHandshakesAtOnceTheOldestIsCutOff() throws Exception {
    byte[] startOfAHello = {22, 3, 3, 16, 0};
    Socket oldest = connect(HERE);
    oldest.getOutputStream().write(startOfAHello);
    for (int i = 0; i < HomeListener.HANDSHAKES_MAX + 50; i++) {
      connect(HERE).getOutputStream().write(startOfAHello);
      Thread.sleep(HandshakeLimiter.TURN_MILLIS);
    }
    oldest.setSoTimeout(10_000);
    assertHungUp(oldest);
  }

  @Test
  void oneBadgeCannotTakeAllTheStreams() throws Exception {
    for (int i = 0; i < HomeListener.STREAMS_PER_BADGE_MAX; i++) {
      send(dial(Impostor.honestAs(ana), TLS), new byte[0]);
      assertThat(List.of(node.next(), node.next())).containsExactly(i + " came", i + ": ");
    }
    send(dial(Impostor.honestAs(ana), TLS), new byte[0]);

    assertThat(List.of(node.next(), node.next(), node.next())).contains("8 came", "0 left");
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.2", "127.0.0.1"})
  void oneAddressCannotTakeAllTheHandshakes(String strangers) throws Exception {
    Impostor honest = Impostor.honestAs(ana);
    for (int i = 0; i < 128; i++) connect(InetAddress.getByName(strangers));
    Socket oneMore = connect(InetAddress.getByName(strangers));

    send(dial(honest, TLS), new byte[0]);
    assertThat(node.next()).isEqualTo("0 came");
    assertHungUp(oneMore);
  }

  /** A slow machine only makes this take longer, which passes. */
  @Test
  void handshakesBeginAtAHundredASecondAtMost() throws Exception {
    long startNanos = System.nanoTime();
    for (int i = 0; i <= 100; i++) {
      Socket socket = connect(HERE);
      socket.getOutputStream().write("this is no handshake".getBytes(UTF_8));
      assertHungUp(socket);
    }
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(990));
  }

  private Socket dial(Impostor impostor, String protocol) throws IOException {
    Socket socket = impostor.dial(home.port(), protocol);
    sockets.add(socket);
    return socket;
  }

  private Socket connect(InetAddress from) throws IOException {
    Socket socket = new Socket(HERE, home.port(), from, 0);
    socket.setSoTimeout(30_000);
    sockets.add(socket);
    return socket;
  }

  private static void send(Socket socket, byte[] frame) throws IOException {
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeShort(frame.length);
    out.write(frame);
  }

  private static void assertHungUp(Socket socket) {
    try {
      socket.getInputStream().readAllBytes();
    } catch (IOException e) {
      assertThat(e).as("a reset or an alert").isNotInstanceOf(SocketTimeoutException.class);
    }
  }
}
