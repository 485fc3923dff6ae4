package harbor.matrix;

import static harbor.matrix.RawHttp.request;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.HttpLimits;
import harbor.matrix.http.HttpServer;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.RateLimit;
import harbor.matrix.http.Routes;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpLimitsTest {
  private static final int HUGE_BYTES = 32 << 20;
  private static final int BACKLOG_BYTES = 150_000;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final CompletableFuture<Call> waiting = new CompletableFuture<>();
  private final CompletableFuture<JsonNode> late = new CompletableFuture<>();
  private final List<AutoCloseable> opened = new ArrayList<>();

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : opened) each.close();
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private InetSocketAddress serve(int connections, long patienceMillis) throws IOException {
    return serve(new HttpLimits(100, connections, BACKLOG_BYTES, patienceMillis, 1_000, false));
  }

  private InetSocketAddress serve(HttpLimits limits) throws IOException {
    Routes routes = new Routes();
    routes.add(
        "PUT", "/echo", call -> completedFuture(Json.object().put("bytes", call.content().length)));
    routes.add(
        "GET",
        "/huge",
        call -> {
          waiting.complete(call);
          return completedFuture(Json.object().put("text", "x".repeat(HUGE_BYTES)));
        });
    for (String path : List.of("/page", "/sync"))
      routes.add(
          "GET", path, call -> completedFuture(Json.object().put("text", "x".repeat(2_000))));
    routes.add(
        "GET",
        "/late",
        call -> {
          waiting.complete(call);
          return late;
        });
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer server = new HttpServer(loopback, null, routes, limits, loops);
    opened.add(server);
    return server.address();
  }

  private RawHttp connect(InetSocketAddress address) throws IOException {
    RawHttp connection = new RawHttp(address);
    opened.add(connection);
    return connection;
  }

  @Test
  void aBodyThatIsTooLargeIsRefusedAndTheConnectionGoesOn() throws IOException {
    RawHttp client = connect(serve(1, 60_000));

    assertThat(client.exchange(request("PUT", "/echo", "x".repeat(65_537))).body())
        .contains("M_TOO_LARGE");
    assertThat(client.exchange(request("PUT", "/echo", "x".repeat(65_536))).body())
        .contains("65536");
  }

  @Test
  void aBodyInEndlessChunksIsRefusedToo() throws IOException {
    String chunk = "8000\r\n" + "x".repeat(0x8000) + "\r\n";
    String request = "PUT /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk.repeat(3);

    assertThat(connect(serve(1, 60_000)).exchange(request).status()).isEqualTo(413);
  }

  @Test
  void headersAndTrailersAreBoundedInNumber() throws IOException {
    InetSocketAddress address = serve(9, 60_000);
    String start = "PUT /echo HTTP/1.1\r\n";
    String chunked = start + "Transfer-Encoding: chunked\r\n\r\n0\r\n";
    for (String before : List.of(start, chunked)) {
      assertThat(connect(address).exchange(before + "a:\r\n".repeat(64) + "\r\n").status())
          .isEqualTo(200);
      assertThat(connect(address).exchange(before + "a:\r\n".repeat(65) + "\r\n").status())
          .isEqualTo(400);
    }
  }

  @Test
  void aClientThatAsksFirstIsToldWhetherToSendItsBody() throws IOException {
    RawHttp client = connect(serve(1, 60_000));
    String head = "PUT /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n";
    assertThat(client.exchange(head.formatted(3)).status()).isEqualTo(100);
    assertThat(client.exchange("abc").body()).contains("3");
    assertThat(client.exchange(head.formatted(65_537)).status()).isEqualTo(413);
    assertThat(client.drain()).isZero();
  }

  @Test
  void oneConnectionTooManyIsTurnedAway() throws IOException {
    InetSocketAddress address = serve(2, 60_000);
    RawHttp first = connect(address);
    first.exchange(request("PUT", "/echo", ""));
    connect(address).exchange(request("PUT", "/echo", ""));

    RawHttp third = connect(address);
    RawHttp.Response refusal = third.exchange(request("GET", "/late", ""));
    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.body()).contains("CHAT.HARBOR_OVERLOADED", "retry_after_ms");
    assertThat(third.drain()).isZero();
    assertThat(waiting).isNotDone();

    first.write("GET /echo HTTP/1.0\r\n\r\n");
    first.drain();
    assertThat(connect(address).exchange(request("PUT", "/echo", "")).status()).isEqualTo(200);
    assertThat(closes()).isEqualTo(Map.of("turned_away", 1L, "last_request", 1L));
  }

  /** The counts that are not zero. They are taken on the server's thread, after its last close. */
  private Map<String, Long> closes() {
    HttpServer server = (HttpServer) opened.get(0);
    Map<String, Long> counts = loops.submit(server::closesByReason).syncUninterruptibly().getNow();
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  @Test
  void anIdleConnectionMakesRoomButOneThatIsBeingServedDoesNot() throws Exception {
    InetSocketAddress address = serve(new HttpLimits(100, 2, BACKLOG_BYTES, 60_000, 1_000, true));
    RawHttp polling = connect(address);
    polling.write(request("GET", "/late", ""));
    waiting.get();
    RawHttp idle = connect(address);
    idle.exchange(request("PUT", "/echo", ""));

    assertThat(connect(address).exchange(request("PUT", "/echo", "")).status()).isEqualTo(200);

    assertThat(idle.drain()).isZero();
    late.complete(Json.object());
    assertThat(polling.exchange("").status()).isEqualTo(200);
    assertThat(closes()).isEqualTo(Map.of("evicted", 1L));
  }

  @Test
  void aWholeVenueFitsBehindOneAddressAndSilentConnectionsDoNotShutItOut() {
    HttpLimits limits = HttpLimits.forHeap(1_000_000_000);
    assertThat(limits.connectionsPerAddress()).isGreaterThan(2 * 3_000);
    assertThat(limits.evictsIdle()).isTrue();
  }

  @Test
  void thoseWhoAreTurnedAwayCannotPileUp() throws IOException {
    InetSocketAddress address = serve(1, 600_000);
    connect(address).exchange(request("PUT", "/echo", ""));
    List<RawHttp> silent = new ArrayList<>();
    for (int i = 0; i < 128; i++) silent.add(connect(address));

    assertThatThrownBy(() -> connect(address).exchange(request("PUT", "/echo", "")))
        .isInstanceOf(IOException.class);

    for (RawHttp each : silent) assertThat(each.drain()).isZero();
    assertThat(connect(address).exchange(request("PUT", "/echo", "")).status()).isEqualTo(503);
    assertThat(closes()).containsOnlyKeys("refused", "turned_away");
  }

  @Test
  void aRequestThatTricklesIsCutOff() throws IOException {
    RawHttp slow = connect(serve(1, 200));
    slow.write("PUT /echo HTTP/1.1\r\nContent-Length: 60000\r\n\r\n");

    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 2_000; i++) {
                slow.write("x");
                Thread.sleep(10);
              }
            })
        .isInstanceOf(SocketException.class);
    assertThat(closes()).isEqualTo(Map.of("idle", 1L));
  }

  @Test
  void aClientThatReadsNothingHoldsUpNobody() throws IOException {
    InetSocketAddress address = serve(2, 600_000);
    connect(address).write(request("GET", "/huge", ""));
    waiting.join();

    assertThat(connect(address).exchange(request("PUT", "/echo", "")).status()).isEqualTo(200);
    assertThat(closes()).isEmpty();
  }

  @Test
  void aClientThatReadsNothingIsCutOff() throws Exception {
    RawHttp deaf = connect(serve(1, 1_000));
    deaf.write(request("GET", "/huge", ""));

    waiting.get(1, TimeUnit.MINUTES).hungUp().get(1, TimeUnit.MINUTES);
    assertThat(deaf.drain()).isLessThan(HUGE_BYTES);
    assertThat(closes()).isEqualTo(Map.of("slow_reader", 1L));
  }

  /** It takes at least twice as long as the server would wait for one that reads nothing. */
  @Test
  void aClientThatKeepsReadingIsNot() throws Exception {
    RawHttp slow = connect(serve(1, 3_000));
    slow.write(request("GET", "/huge", ""));

    for (int taken = 0; taken < HUGE_BYTES; taken += HUGE_BYTES / 64) {
      assertThat(slow.take(HUGE_BYTES / 64)).hasSize(HUGE_BYTES / 64);
      Thread.sleep(120);
    }
  }

  @Test
  void aLargeAnswerIsCompressedForAClientThatTakesThat() throws Exception {
    URL url = URI.create("http://localhost:" + serve(1, 60_000).getPort() + "/huge").toURL();
    URLConnection asked = url.openConnection();
    asked.setRequestProperty("Accept-Encoding", "gzip");

    assertThat(asked.getContentEncoding()).isEqualTo("gzip");
    assertThat(asked.getContentLength()).isLessThan(HUGE_BYTES / 10);
    try (InputStream in = new GZIPInputStream(asked.getInputStream())) {
      assertThat(in.readAllBytes().length).isEqualTo(HUGE_BYTES + "{'text':''}".length());
    }
  }

  @ParameterizedTest
  @CsvSource({"/page, gzip", "/sync,"})
  void soIsOneOfTwoPacketsUnlessItIsASync(String path, String encoding) throws Exception {
    URL url = URI.create("http://localhost:" + serve(1, 60_000).getPort() + path).toURL();
    URLConnection asked = url.openConnection();
    asked.setRequestProperty("Accept-Encoding", "gzip");

    assertThat(asked.getContentEncoding()).isEqualTo(encoding);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip;q=0", "br, gzip ; Q=0.000, identity"})
  void butNotForOneThatRulesItOut(String accepted) throws Exception {
    URL url = URI.create("http://localhost:" + serve(1, 60_000).getPort() + "/huge").toURL();
    URLConnection asked = url.openConnection();
    asked.setRequestProperty("Accept-Encoding", accepted);

    assertThat(asked.getContentEncoding()).isNull();
    assertThat(asked.getContentLength()).isGreaterThan(HUGE_BYTES);
  }

  @Test
  void whenTooMuchIsWaitingTheSlowestReaderIsCutOff() throws Exception {
    InetSocketAddress address = serve(2, 600_000);
    RawHttp deaf = connect(address);
    deaf.write(request("GET", "/huge", ""));
    Call first = waiting.get(1, TimeUnit.MINUTES);

    assertThat(connect(address).exchange(request("GET", "/huge", "")).status()).isEqualTo(200);
    first.hungUp().get(1, TimeUnit.MINUTES);
    assertThat(deaf.drain()).isLessThan(HUGE_BYTES);
    assertThat(closes()).isEqualTo(Map.of("backlog", 1L));
  }

  @Test
  void halfSentBodiesCountTooButNotALongPollOrWhatWasAnswered() throws Exception {
    InetSocketAddress address = serve(9, 600_000);
    connect(address).write(request("GET", "/late", ""));
    Call poll = waiting.get(1, TimeUnit.MINUTES);
    String large = request("PUT", "/echo", "x".repeat(60_000));
    RawHttp honest = connect(address);
    honest.exchange(large);
    RawHttp first = connect(address);
    first.exchange(request("PUT", "/echo", "") + large.substring(0, 59_000));
    for (int i = 0; i < 5; i++) connect(address).write(large.substring(0, 59_000));

    assertThat(first.drain()).isZero();
    assertThat(poll.hungUp()).isNotDone();
    assertThat(honest.exchange(request("PUT", "/echo", "")).status()).isEqualTo(200);
  }

  @Test
  void aServersHeapHasRoomForAWholeConference() {
    HttpLimits limits = HttpLimits.forHeap(1_000_000_000);

    assertThat(limits.connections()).isGreaterThan(3 * 3_000);
    assertThat(limits.connectionsPerAddress()).isGreaterThan(6 * 750);
  }

  @Test
  void aLongPollHearsThatItsClientHasGone() throws Exception {
    RawHttp client = connect(serve(1, 600_000));
    client.write(request("GET", "/late", ""));
    Call call = waiting.get(1, TimeUnit.MINUTES);
    assertThat(call.hungUp()).isNotDone();
    assertThat(call.toString()).doesNotContain(Phone.PASSWORD);

    client.close();
    call.hungUp().get(1, TimeUnit.MINUTES);
  }

  @Test
  void hangingUpFreesNoPlaceUntilTheWorkIsDone() throws Exception {
    InetSocketAddress address = serve(1, 600_000);
    RawHttp impatient = connect(address);
    impatient.write(request("GET", "/late", ""));
    Call call = waiting.get(1, TimeUnit.MINUTES);
    impatient.close();
    call.hungUp().get(1, TimeUnit.MINUTES);

    assertThat(connect(address).exchange(request("PUT", "/echo", "")).body())
        .contains("CHAT.HARBOR_OVERLOADED");
    late.complete(Json.object());
    assertThat(connect(address).exchange(request("PUT", "/echo", "")).status()).isEqualTo(200);
  }

  @Test
  void anAddressGetsItsBurstAndThenItsRate() {
    AtomicLong now = new AtomicLong(-5_000);
    RateLimit limit = new RateLimit(3, 100, Clocks.reading(now::get));
    InetAddress greedy = InetAddress.getLoopbackAddress();

    for (int i = 0; i < 3; i++) limit.spend(greedy);
    assertThatThrownBy(() -> limit.spend(greedy)).isInstanceOf(MatrixError.class);
    limit.spend(new InetSocketAddress(0).getAddress());
    now.addAndGet(100);
    limit.spend(greedy);
    assertThatThrownBy(() -> limit.spend(greedy)).isInstanceOf(MatrixError.class);
  }
}
